# An old store resolved a later incident in Alertmanager

**Fixed.**

Found by the outside check in `checks/`.

**How it showed.** In the trial `lone-short` of `checks/promises.py`, with seed 4101, an incident ended, the store was copied, and a second incident paged. When the copy was put back, Alertmanager was told that the alert had resolved, while it still failed.

**The cause.** The old note had the alert as resolved. Alertmanager listed it as firing, which the leader took for a stale request of the first incident, so it sent that one's end again.

**The fix.** An alert that Alertmanager lists with a start after the known end is another incident. It is treated as any that the store has forgotten: resolved only once it is known to be SAFE, and kept from lapsing while the store is behind.

**The test.** `an_incident_that_an_old_store_never_heard_of_is_not_resolved_as_the_one_before`.

**What it cost.** Nothing.

**What is left.** A copy that was taken in the moment between a recovery and the note of it still makes the leader send that recovery once.
