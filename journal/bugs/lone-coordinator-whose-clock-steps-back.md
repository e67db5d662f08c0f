# A lone coordinator that heard no site stopped serving when its clock stepped back

**Fixed.**

Found by a sweep of the simulator.

**How it showed.** In seed 880010161, a lone coordinator restarted while it was cut off from its only site, and its clock then stepped back by 24 s. The UNCERTAIN that was due came only when the cut healed.

**The cause.** Having heard nobody, it had begun a term on its wall clock, and it followed that clock's step. The time was then behind that term, so it no longer trusted it, and answered 503.

**The fix.** Once it goes by its wall clock, it keeps that time by its steady clock until it hears a site. It goes on serving while sites correct it.

**The test.** The plan `lone-coordinator-whose-clock-steps-back-is-late`.

**The cost.** If the step was a correction, the times in its statuses stay wrong until it hears a site.
