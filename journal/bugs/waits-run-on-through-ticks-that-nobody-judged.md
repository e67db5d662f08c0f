# Waits run on through ticks that nobody judged

**Fixed.** The outside review of ff81bee6 found it, with the script `waits_run_on_through_ticks_that_nobody_judged`.

**How it showed.** After the coordinator had paused for 9.5 s, one rule paged early and another resolved early.

**Cause.** A wait bridged a whole lease with no finding, and sites keep only three beats.

**Fix.** After any pause longer than a failover, a wait goes on only if its next finding skips no judged tick.

**It came back** on starved cores, where a site was missed just after the pause. The cut from before the pause was then judged again without that site. It skipped no tick, so it ended the doubt, and the next cut went on with the old wait.
The doubt now lasts until a finding from the end of the pause.

**Tests.** `a_wait_does_not_run_through_a_pause_of_the_leader` and `a_wait_does_not_run_through_a_pause_after_which_a_site_is_missed`.

**Cost.** Such a wait starts again, and a pending alert is UNCERTAIN meanwhile.
