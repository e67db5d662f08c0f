# The only site that was up never paged if its clock was fast

**Fixed.** Found by a tester of the fixes, with the script `only_site_up_with_a_fast_clock_never_pages`.

**How it showed.** A lone coordinator started with a right clock, and its only running site was over a minute ahead. That site stayed missing until a second one came up. Its records then counted as `lost_input`, so their crossing was never paged.

**Cause.** Since [a fix](one-slow-clock-sets-a-new-fleets-time-for-good.md) for a worse bug, one clock does not set another. So the two never shared a tick.

**Fix.** The site takes the leader's presumed time as its guess, which [it can undo](start-on-a-fast-clock-piles-records-into-one-tick.md). Its readings still give its own clock, so a third node decides between the two. It goes only to an earlier time, and never to one before what it had sealed by a time that it knew.

**What was weighed.** The leader could go by the site's time, but its terms, marks and cuts would then lie hours ahead.

**Test.** `the_only_site_that_is_up_is_heard_and_loses_nothing_whichever_of_two_clocks_is_wrong`.

**Cost.** If it is the coordinator that is slow, the cuts from before the third node came cannot be audited, since their batches have moved.

**On a store with a past,** a tester had once seen a site stay missing for 15 s after the second began. That did not repeat in 12 restarts of a real fleet: two hours ahead or behind, in either order, and with nothing, the site or everything wiped. Each paged Alertmanager, and was whole within half a second. No machine was rebooted.
