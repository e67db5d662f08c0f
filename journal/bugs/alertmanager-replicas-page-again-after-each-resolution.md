# A cluster of Alertmanagers pages again after each resolution

**Partly fixed.** Shown by `alertmanager_replicas_page_again_after_each_resolution`. Found by the outside review of ff81bee6.

**How it showed.** With two replicas, their defaults and the example routes, on-call was told: firing, resolved, firing again within 15 s, and resolved 15 s later. Nothing had failed.

**Cause.** A replica copies a group's alerts, waits 15 s for each peer whose name sorts before its own, and then compares the copy with the group's last notification. With a `group_interval` of 1 s, the second replica always holds a copy from before the resolution.

**Fix.** Only one replica notifies at a time. The leader reads each one's place from its status, and sends `SafezoneStandby` to those that have an earlier peer at work. The example configuration inhibits the fleet's alerts by it. Inhibition comes before the wait, so no stale copy is held.
A replica is at work while it takes alerts and its own notifications succeed. One that takes over is treated as if it had restarted, and an incident counts as shown only by a replica that notifies. That also covers the seconds in which a freshly started Alertmanager waits for peers.

**Tests.** `pages::replicas` runs real clusters of two and three: an ordinary incident; either replica lost in it, also with the leader; and a short incident while the first replica is dead or cannot reach on-call.

**Cost.** An existing Alertmanager needs the new inhibition and route. Each clustered replica gets two more small requests a second. For a minute after the first replica has left any notification undelivered, both notify, and pages may repeat.
Its metrics cannot tell that from a resolution which a receiver skips, so on a shared Alertmanager this can happen with no fault.

**What failed.** At first a replica was relieved only once its count of failed requests kept rising. A tester of that fix lost a page of 15 s with `standby_alertmanager_loses_a_page_while_the_first_hangs`: a request that hangs fails only after 10 s or more.
Now a replica must show that it has delivered what it began, and a short incident's resolution waits for that.

**Weighed, and not built.**

| Option | Why not |
|---|---|
| A `group_interval` above the wait | A second customer's page would wait over 15 s, and a resolution can still fall inside the wait |
| A short `--cluster.peer-timeout` | It narrows the race and does not close it, and it changes a shared Alertmanager for everyone |
| Resolving at the later replicas first | Each resolution is 15 s late, and a group with several alerts still differs from its copy |
| Sending alerts to the first replica alone | A replica that has to step back cannot be rid of its alerts without resolving them |
