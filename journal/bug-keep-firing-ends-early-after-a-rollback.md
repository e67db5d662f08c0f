# After the store goes back, a key can stop being across before its `keep_firing_for` is over

**Open.** The plan `keep-firing-ends-early-after-a-rollback` is a known failure for a wrong answer. It is seed 922001923, which fails at `928f132` too.

**How it shows.** The store loses its last two writes, the lone coordinator restarts, and the only site is then down for 3.6 s. A key of a rule with `keep_firing_for = "12s"` is UNCERTAIN and across, and 0.7 s later
it is UNCERTAIN and not across, with no value. It fires again when the site is back, 1.5 s later. It is never SAFE meanwhile.

**The cause.** Not traced. It looks as if the old store's time for the key's recovery is taken as it stands, and runs out on a cut that covers no site.

**What was tried.** The plan was shrunk. No fix has been tried yet.
