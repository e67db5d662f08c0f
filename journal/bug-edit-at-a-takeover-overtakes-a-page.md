# A FIRING that is stored as the leader loses its majority can go unpaged until after an edit

**Open.** The plan `edit-at-a-takeover-overtakes-a-page` is a known failure for lateness. It is seed 922004706, which fails at `928f132` too.

**How it shows.** One coordinator is paused. The leader stores a FIRING after a stall of the store, just as it stops hearing the third coordinator, and nobody leads for 3 s. An edit that gives the rule groups takes effect
16 ms after the next leader has said FIRING again. The checker finds no page for the rule's own alert. Its groups fire 1.5 s later.

**The cause.** Not traced. It may lie in the simulator's model of the pager and not in the pager itself, and it has not been tried with real processes.

**What was tried.** The plan was shrunk. No fix has been tried yet.
