# After a takeover, a recovery reached Alertmanager a second later than it could

**Fixed.**

Found by the outside check in `checks/`.

**How it showed.** In the trial `leader-without-receivers` of `checks/operations.py`, with seed 4110, an alert recovered just after the leader was cut off from Alertmanager. The resolution came 0.3 to 0.6 s late.

**The cause.** A new leader takes its predecessor's resolutions for sent, until Alertmanager lists one as firing. It dated them just after it had asked for its first listing, so that one passed for out of date, and it waited for the next.

**The fix.** They are dated before the first listing is asked for.

**The test.** `a_recovery_that_the_last_leader_could_not_send_is_sent_after_the_first_listing`.

**What it cost.** Nothing.
