# What a site said of its sums was lost if the report came late

**Fixed.** It was seed 950050572.

Found by a sweep of the simulator.

**How it showed.** A site was paused for 2 s, just as the input that it had lost left its window. The rule stayed UNCERTAIN with `lost_input` until the site's next heartbeat, and a FIRING was 2 s late.
By the same cause, news that a site's input is blocked or its keys are too many could wait for a heartbeat.

**The cause.** A report that comes over 700 ms late renews no lease, and sets no caveats. But it is acknowledged, so the site did not say its news again.

**The fix.** If such a report has other caveats than the leader holds, the site is probed until it has reported in time. That costs one exchange.

**The tests.** `a_site_whose_late_report_has_other_caveats_is_asked_again_at_once`, and the plan `late-report-loses-its-caveats`.

**Review.** The code was read for a site that stays late. It is probed no oftener than any overdue site, and as an absent one once its lease ends. Nothing was found.
