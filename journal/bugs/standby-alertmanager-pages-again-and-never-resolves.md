# The second Alertmanager pages an ended incident again, and never resolves it

**Partly fixed.** A repeat that resolves is left, in the second before the leader learns of a stale copy. Found by a tester of the fixes, with the script `standby_alertmanager_pages_again_and_never_resolves`.

**How it showed.** A clustered pair had the example routes. While a rule fired, the lone coordinator was paused for 9 s, and the rule recovered 4 s later. On-call was told firing, resolved, firing, and nothing more.
It came with [the standby's inhibition](alertmanager-replicas-page-again-after-each-resolution.md).

**Causes.** The first replica's 8 s ran on through the leader's own pause, so the second was told to notify for a moment. And a copy that has passed the inhibition is still sent 15 s later, while its resolution is inhibited.

**Fix.** The leader counts the second replica's answers, and not time, so its own pause or partition relieves nobody. And whenever the metrics of a replica that stands by show a delivery, the one that notifies is sent the resolutions of that time again.

**Tests.** `a_pause_of_the_leader_makes_no_second_alertmanager_page` and `an_alertmanager_that_steps_back_or_reloads_pages_no_ended_incident`.

**Cost.** Those resolutions may be notified twice.

**The stale copy itself** still paged, for about 3 s. A tester of the connectors showed that with `reload_of_the_standby_alertmanager_pages_an_ended_incident`: after three reloads, 99 of 100 incidents that ended paged and resolved twice.
Alertmanager has no call that takes a copy back, but a copy notifies nobody if its pages still fire when it is compared. The leader knows when a replica steps back, and its metrics say when it has reloaded.
So the resolutions of the pages that it then held wait until its 15 s are over and it has had 3 s to notify, and no others do. That is a resolution up to 18 s late, against waking on-call for an incident that has ended.
Sending a replica that stands by no alerts at all would leave a reload nothing to copy. It was not built, since each replica is to hold what is open.

**What is left.** A resolution can leave in the second before the leader learns of a copy, and a new leader knows of none. A second reload does not prolong the wait, or a replica that keeps reloading would hold up every resolution.
A first replica that the leader cannot reach, but that still reaches on-call, never hears of a resolution. It pages again until the leader is back, as it would for any sender.
Only an early end on every firing alert could prevent that, and that [resolves live pages](alertmanager-resolves-pages-of-lost-coordinators.md). `an_alertmanager_that_the_leader_cannot_reach_pages_no_ended_incident` is expected to fail.
One that wakes from a pause likewise pages what it last held, for a second: `paused_alertmanager_pages_an_ended_incident`, by a tester of the fixes.

**What failed.** A timer from the moment at which a replica steps back missed the copies that get past the inhibition at a reload.
