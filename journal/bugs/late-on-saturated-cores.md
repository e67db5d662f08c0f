# On saturated cores with a slow disk, alerts and pages are late

**Open.** They are late, and not wrong. These runs have not been traced. Two likely causes have been mended since.

Found by the outside check in `checks/`. [Its latest runs](../outside-check-of-the-pager-and-the-rounds.md) had late pages in storms and floods too.

**How it showed.** At da4692e5, some 30 clusters shared one machine whose cores were mostly over 90% busy for two minutes, and whose syncs took up to 0.56 s. The guarantees do not excuse that.

- In `promises.py --trial options-failovers --seed 7012`, a plain rule fired after 3.4 s, and keys were 1.5 s late. That was near the loss of a coordinator together with a member of etcd, and once after all sites had restarted.
- In `promises.py --trial options-stragglers --seed 7013`, a recovery took 4.0 s and a partial finding 3.2 s. Eight pages reached the webhook 3.1 to 4.6 s after the stream, each just after a coordinator had been paused or stopped. Alertmanager had those in time.
- In `operations.py --trial floods --seed 7026`, the webhook took some 55 pages a second, where the judge allows for 100. Real keys of the flooded rule waited behind 900 made-up ones, and were up to 14 s late. The streams and Alertmanager were in time.

**The cause.** The checks' clients and receivers were starved along with the product, and the records do not tell the two apart. [A slow store](leader-loses-a-slow-store.md) is known to delay a takeover.

To tell load from a new bug, two of the checks were run once more on cores of their own. That does not cancel the failures. `floods` held with the same seed. `storm.py` was late only at Alertmanager, across a kill of the leader:
904 of 6,075 changes at da4692e5, the first by 0.14 s, and 250 at 1551cbac, the first by 0.01 s. That is [a known issue](storm-across-a-failover-is-late.md), and one run of each cannot say whether it has grown.

**The test.** Those three commands showed it. They depend on the machine's load, and no test shows it every time. All three held at `e27d5a00`, with other seeds, on cores that were often full.
At `b7264784` the first two were late again, and in `groups.py --seed 9040` a webhook fell 194 s behind. [That run's account](../outside-check-of-every-promise.md#at-b7264784-after-the-last-fixes) has the figures.
CI has the plan `starved-leader-is-late-across-a-failover`, in which a message takes a coordinator 48 ms and the store stalls for 0.56 s. At 24 ms its keys are in time.
It models the late alerts, and not the webhook's backlog.

`every_key.py --overloads` stops all coordinators for nine tenths of the time, and [no longer excuses their pages](../judges-that-excuse-less.md). With `--seed 6301 --seconds 130` at `b7c889f2`, on a busy machine,
a failure lacked its page at 19 of 754 looks, and a page had not resolved at 21. Those that it listed were all during such a spell. No page was false.

**Since then.** One cause is now traced and mended: [a busy leader lost its majority](../storms.md), and so did each successor. These trials were not run again.

The webhook's backlog in `groups.py --seed 9040` is a queue: its receiver takes a few hundred pages a second, and the run has over 64,000, of which 8,000 are sent anew after its cold start.
[New incidents now go past any backlog](../pages-in-a-storm.md). In one run just before `ef490e0d`, both judges of pages held, and no replica answered for 3.6 s once.
Of the real keys' 1,291 new incidents that reached the webhook, 18 came over 3 s after the stream, the worst after 10.7 s. Their resolutions came up to 36 s late.
`--seed 7311` shared its three cores with builds. There the stream was late, and 73,365 of 88,831 checks of Alertmanager failed, with resolutions up to 100 s late among those listed.

A second cause is mended, though these trials were not run again: answers that waited in a starved leader's queue [counted against their sites](../overload.md).
