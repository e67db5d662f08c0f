# A step back of a lone coordinator's clock set back its only site, which was then missing

**Fixed.**

Found by a sweep of the simulator.

**How it showed.** In a plan cut down from seed 978000389, the only site restarted while it was cut off. The coordinator restarted too, and its clock then stepped back by 10 s.
When the cut healed, the site stayed missing for 8 s too long, and an alert was as late.

**The cause.** Neither node had kept the fleet's time, so the coordinator's wall clock won, step and all. The site was set back by 10 s, and had nothing new to report until its clock had passed the ticks that it had already sealed.

**The fix.** The coordinator remembers its wall clock as it was at its start. If that clock has since stepped back by up to a minute, and the site's time and wall clock both agree with the earlier reading, the site's time is taken.

**The test.** The plan `clock-steps-back-as-a-lone-coordinator-starts`. Of 40 variants with other sizes, times and lengths of the step, 11 failed before the fix, and none does now.

**The cost.** If both clocks were fast by the same amount and only the coordinator's has been corrected, the fleet's time is fast by that much, as it would be had they met before the correction.

**What is left.** The seed itself still fails, because there the clock is already slow when the coordinator starts. That bug [is open](slow-coordinator-sets-back-restarted-sites.md).
