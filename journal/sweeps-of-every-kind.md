# Sweeps of every kind

These are the sweeps of record. Each seed was fresh, and is counted as it first came out, under [the stricter checker](judges-that-excuse-less.md). None crashed.
Only those at `d254b763` ran after the last changes to incidents. They are far fewer than [the last ones](wrong-seeds.md#the-sweeps-of-record), so a defect of one run in 2,000 could be missed.

At `52c5fd7d` each kind ran five equal ranges, which begin 1,000 apart from its first seed. At `d254b763` it ran one more, which begins 20,000 after that seed.

| Arguments | First seed | Seeds at `52c5fd7d` | Wrong | Only late | Seeds at `d254b763` | Wrong | Only late |
|---|--:|--:|--:|--:|--:|--:|--:|
| none | 6300000000 | 2,000 | 0 | 0 | 400 | 1 | 0 |
| `--dense` | 6300100000 | 1,000 | 4 | 1 | 200 | 1 | 0 |
| `--gaps` | 6300200000 | 1,500 | 1 | 3 | 300 | 0 | 2 |
| `--clocks` | 6300300000 | 1,000 | 3 | 4 | 200 | 0 | 0 |
| `--still` | 6300400000 | 500 | 33 | 0 | 100 | 2 | 0 |
| `--never-whole` | 6300500000 | 500 | 0 | 1 | 100 | 0 | 0 |
| `--rolling` | 6300600000 | 250 | 0 | 0 | 50 | 0 | 0 |
| `--tables` | 6300700000 | 500 | 0 | 0 | 100 | 0 | 0 |
| `--successions` | 6300800000 | 500 | 0 | 0 | 100 | 0 | 0 |
| `--crowded` | 6300900000 | 125 | 0 | 0 | 25 | 0 | 0 |
| `--checkpoints` | 6301000000 | 500 | 1 | 0 | 100 | 0 | 0 |
| `--policy none` | 6301100000 | 500 | 1 | not judged | 100 | 0 | not judged |
| `--policy random` | 6301200000 | 500 | 0 | not judged | 100 | 1 | not judged |
| `--large` | 6301300000 | 10 | 0 | 0 | 0 | | |
| **All** | | **9,385** | **43** | **9** | **1,875** | **5** | **2** |

Under loss, no kind of small fleet had over 0.3% of its changes late. **The fleets of 800 sites had 7 late of 13**, which is far over the 1% that is promised. [It has since been traced](bugs/large-fleets-are-late-under-loss.md).

## The wrong seeds

| Seeds | What they show |
|---|---|
| 35 of `--still` | Of the first 33, 22 pass at `d254b763`. [The rest are open](bugs/pages-still-open-or-end-on-still-data.md) |
| 6300101046, 6300101180, 6301003052, 6301103011 | [The checker's mistake](bugs/checker-takes-a-page-for-its-alerts-state.md) |
| 6300101114, 6300304157, 6300020144, 6300120104, 6301220095 | They have the same complaints, and were not traced |
| 6300200034 | [A key whose limit is lowered is not paged](bugs/lowered-row-is-not-paged-beside-a-missing-site.md) |
| 6300104018 | A key is FIRING for 1.5 s although it is back. It is not traced, and looks like [another](bugs/keep-firing-outlasts-a-takeover.md) |
| 6300300033, 6300303179 | A site is missing for too long. In the first it started on a fast clock, which [the daemon can undo and the simulator's site cannot](bugs/one-fast-coordinator-sets-a-rebooted-fleet.md). The second is not traced |

These are late at `d254b763`, and are not traced: 6300103099, 6300204286, 6300220021, 6300220298, 6300300041, 6300302066, 6300302101, 6300302195 and 6300502091. In the last, a partial finding is 12 s late.

## Whether the new kinds find what was fixed

| Kind | Before the fixes | After |
|---|---|---|
| `--still` | 48 of 200 seeds failed, just before `e110ca23` | 2 of 100 |
| `--clocks` | 3 of 100 at `e110ca23`. One of those was [a new bug](bugs/one-fast-coordinator-sets-a-rebooted-fleet.md) | 7 of 1,200 |
| `--gaps` | ff81bee6's own simulator fails 28 of 200 such plans, all by waiting for a site that it need not. It passes all 522 that were tried without maintenance | 6 of 1,800 |

The last row is under the old checker. The new one was not run on ff81bee6, and no fix was taken out by itself. So nothing shows that fresh seeds would find each of those bugs again.
The simulator has no shipper that catches up, no source that is down and no parser of tables, so it cannot find their bugs at all.

## A later sweep

8,145 seeds of eleven kinds ran from 8800100000 on, two thirds of them at `eda14fda` and the rest amid the fixes after it. 10 were wrong, 12 only late, and 4 broke an invariant.

| Seeds | What they show |
|---|---|
| 8800303006 | [A row that is lowered as its site leaves](bugs/lowered-row-is-not-paged-beside-a-missing-site.md). Fixed |
| 8800206140, 8800206078 | Mistakes in first forms of [two](bugs/no-event-ends-a-displaced-incident.md) [fixes](bugs/pages-still-open-or-end-on-still-data.md). Mended |
| 8800303069, 8800306008, 8800306054 | [The invariant's mistake](review-of-tests-changed-after-f9bd6531.md) |
| 8800207140 | A page resolves 3 s into a site's refusal of late records, before that site has said so. The plan `8800207140-dense` is expected to fail |
| 8800500015, 8800504018 | [Pages on still data](bugs/pages-still-open-or-end-on-still-data.md) |
| 8800403048, 8800405081, 8800407069 | A site is missing for about 10 s too long. In the first two it had rebooted on a fast clock, like 6300300033. The plan `8800403048-clocks` is expected to fail |
| 8800306149 | A key's page waits 6 s too long for a site that was lost with the leader |
| 8800201003, 8800201120, 8800204123, 8800206113, 8800800006 | A low total's page is withheld for longer than the checker allows. In the first, a site turns 60% of its records away and says so late. In the last, a clone passes for a restart. The plan `8800201003-dense` is expected to be late |

The other late seeds and 8800203123 are under 1.5 s late, and were not traced. Seeds 7710003 and 7710134 had failed on a build between f9bd6531 and `eda14fda`. They pass there under 24 timings each, with and without `--dense`, and their cause was not found.
