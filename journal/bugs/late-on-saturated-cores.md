# On saturated cores with a slow disk, alerts and pages are late

**Open.** They are late, and not wrong. The causes have not been traced, and no fix has been tried.

Found by the outside check in `checks/`.

**How it showed.** At da4692e5, some 30 clusters shared one machine whose cores were mostly over 90% busy for two minutes, and whose syncs took up to 0.56 s. The guarantees do not excuse that.

- In `promises.py --trial options-failovers --seed 7012`, a plain rule fired after 3.4 s, and keys were 1.5 s late. That was near the loss of a coordinator together with a member of etcd, and once after all sites had restarted.
- In `promises.py --trial options-stragglers --seed 7013`, a recovery took 4.0 s and a partial finding 3.2 s. Eight pages reached the webhook 3.1 to 4.6 s after the stream, each just after a coordinator had been paused or stopped. Alertmanager had those in time.
- In `operations.py --trial floods --seed 7026`, the webhook took some 55 pages a second, where the judge allows for 100. Real keys of the flooded rule waited behind 900 made-up ones, and were up to 14 s late. The streams and Alertmanager were in time.

**The cause.** The checks' clients and receivers were starved along with the product, and the records do not tell the two apart. [A slow store](leader-loses-a-slow-store.md) is known to delay a takeover.

To tell load from a new bug, two of the checks were run once more on cores of their own. That does not cancel the failures. `floods` held with the same seed. `storm.py` was late only at Alertmanager, across a kill of the leader:
904 of 6,075 changes at da4692e5, the first by 0.14 s, and 250 at 1551cbac, the first by 0.01 s. That is [a known issue](storm-across-a-failover-is-late.md), and one run of each cannot say whether it has grown.

**The test.** Those three commands showed it. They depend on the machine's load, and no test shows it every time. All three held at `e27d5a00`, with other seeds, on cores that were often full.
At `b7264784` the first two were late again, and in `groups.py --seed 9040` a webhook fell 194 s behind. [That run's account](../outside-check-of-every-promise.md#at-b7264784-after-the-last-fixes) has the figures.
CI has no test of it: the nodes of a story or a plan take no time to compute, and with no traced cause there is nothing smaller to test.

**Since then.** One cause is now traced and mended: [a busy leader lost its majority](../storms.md), and so did each successor. These trials were not run again.
