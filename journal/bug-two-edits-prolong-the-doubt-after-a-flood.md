# After a flood and two quick edits, a rule is UNCERTAIN for too long

**Open.** The plan `two-edits-prolong-the-doubt-after-a-flood` is a known failure. It is seed 923001065, which fails at `928f132` too.

**How it shows.** A site with a tiny table turns some made-up keys away. Some 25 s later the rules are edited twice, 1.5 s apart. The rule then stays UNCERTAIN with `too_many_groups` for 7.8 s after the checker sees no more cause for it.
The checker calls that wrong, because it outlasts its cause by over a lease. Nothing is SAFE that should not be.

**The cause.** Not traced.

**What was tried.** The plan was shrunk. No fix has been tried yet.
