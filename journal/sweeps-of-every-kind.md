# Sweeps of every kind

These are the sweeps of record. Each seed was fresh, and is counted as it first came out, under [the stricter checker](judges-that-excuse-less.md). None crashed.
Later sweeps follow below. Of the first two, only the one at `d254b763` ran after the changes to incidents of that time. Its seeds are far fewer than [the last ones](wrong-seeds.md#the-sweeps-of-record), so a defect of one run in 2,000 could be missed.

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

## The sweep at `408d672c`

Each kind ran equal ranges that begin 1,000 apart from its first seed: nine of them, or eight for the last three kinds. No SAFE was wrong.

| Arguments | First seed | Seeds | Wrong | Only late | Broke an invariant |
|---|--:|--:|--:|--:|--:|
| none | 9910000000 | 2,700 | 3 | 2 | 0 |
| `--dense` | 9910100000 | 1,800 | 5 | 9 | 2 |
| `--gaps` | 9910200000 | 1,800 | 0 | 1 | 0 |
| `--clocks` | 9910300000 | 1,350 | 1 | 10 | 1 |
| `--still` | 9910400000 | 900 | 3 | 0 | 0 |
| `--never-whole` | 9910500000 | 540 | 1 | 0 | 0 |
| `--rolling` | 9910600000 | 270 | 0 | 0 | 0 |
| `--tables` | 9910700000 | 900 | 0 | 0 | 0 |
| `--successions` | 9910800000 | 540 | 0 | 0 | 0 |
| `--crowded` | 9910900000 | 135 | 0 | 0 | 0 |
| `--checkpoints` | 9911000000 | 540 | 0 | 0 | 0 |
| `--policy none` | 9911100000 | 480 | 0 | not judged | 0 |
| `--policy random` | 9911200000 | 480 | 0 | not judged | 0 |
| `--large` | 9911300000 | 8 | 1 | 0 | 0 |
| **All** | | **12,443** | **14** | **22** | **3** |

These were sorted by their stories. Only the first was traced in the code, and none was run on an earlier build.

| Seeds | What they show |
|---|---|
| 9910000049, late | [A site that restarts on a slow disk is called missing](bugs/restart-on-a-slow-disk-is-missing-unasked.md). Fixed |
| 9910002273 | The page of a correlation resolves 0.1 s after one of its three sites goes missing, although that site's last sums keep it across. The plan `page-resolves-as-its-site-goes-missing` is expected to fail |
| 9910002174, 9910008017, 9910501034 | A new failure comes just as the site that holds the last incident returns, or its gap ends. That page stays open, and the failure gets none of its own. The plan `failure-as-a-holders-gap-ends-has-no-page-of-its-own` is expected to fail |
| 9910102070 | Pages resolve 3 s into a site's refusal, like 8800207140 |
| 9910101144, 9910103042, and late 9910103191 and 9910105001 | A low total's page is withheld beside a refusal, like 8800201003. In the last three the key is across for 15 to 35 s, and **nobody is paged** meanwhile |
| 9910302023, and late 9910302134 and 9910308068 | [A lone coordinator hears one site, and one of the two clocks is wrong](bugs/lone-coordinator-and-one-site-disagree-on-the-time.md) |
| 9910403098, 9910405082, 9910406023 | [Pages on still data](bugs/pages-still-open-or-end-on-still-data.md) |
| 9911306000 | 800 sites return from an outage, and their rule is SAFE only after 4.7 s |
| 9910108023, 9910108058 | They pass at `d94fb880`, and were not traced |
| 9910100076, 9910103018, 9910307072 | The invariant takes a held incident under SAFE for wrong unless one of the alert's sites was away on maintenance. In each, that site has since been given another region, and the page waits out its `keep_firing_for`. With that assertion off, all three pass the checker. It was left as it is |

Five other late seeds of `--clocks` have the complaint of [a maintenance that a fast clock ends](bugs/presumed-time-ends-maintenance.md), for up to 5 s. The rest were not traced.

## The sweeps at `d94fb880` and `f294c2e6`

Both ran the same kinds in the same way, from 9920000000 and 9930000000 on. None crashed, and no SAFE was wrong. One more fleet of 800 sites was stopped before its end.
**Each seed that failed also fails at `408d672c`**, and as badly, so none is from the fixes between them.

| Arguments | Seeds at `d94fb880` | Wrong | Only late | Seeds at `f294c2e6` | Wrong | Only late |
|---|--:|--:|--:|--:|--:|--:|
| none | 1,500 | 1 | 0 | 900 | 0 | 0 |
| `--dense` | 1,000 | 1 | 2 | 400 | 1 | 3 |
| `--gaps` | 1,000 | 0 | 0 | 400 | 0 | 0 |
| `--clocks` | 750 | 3 | 4 | 300 | 0 | 0 |
| `--still` | 500 | 3 | 0 | 200 | 0 | 0 |
| `--never-whole` | 300 | 0 | 0 | 120 | 0 | 0 |
| `--rolling` | 150 | 0 | 0 | 60 | 0 | 0 |
| `--tables` | 500 | 0 | 0 | 200 | 0 | 0 |
| `--successions` | 300 | 0 | 0 | 120 | 0 | 0 |
| `--crowded` | 75 | 0 | 0 | 30 | 0 | 0 |
| `--checkpoints` | 300 | 0 | 0 | 120 | 0 | 0 |
| `--policy none` | 300 | 0 | not judged | 120 | 0 | not judged |
| `--policy random` | 240 | 0 | not judged | 120 | 0 | not judged |
| `--large` | 4 | 0 | 0 | 1 | 0 | 0 |
| **All** | **6,919** | **8** | **6** | **3,091** | **1** | **3** |

| Seeds | What they show |
|---|---|
| 9920000007 | A missing site holds a page for at least 18 s longer than the checker allows. The plan `9920000007` is expected to fail |
| 9920100019, 9920301078, 9930100148 | A page resolves 2 to 5 s into a site's refusal, like 8800207140 |
| 9920400054, 9920401073 | On still data, a page is replaced by a new one while two sites are briefly away on maintenance. The plan `9920401073-still` is expected to fail |
| 9920401052 | A key [pages on still data](bugs/pages-still-open-or-end-on-still-data.md) |
| 9920304049, 9920304058 | A site is missing for 11 and 30 s too long, after its coordinators have started on wrong clocks. They look like 8800403048 |

None was traced in the code. Among the late ones, a page comes 43 s late or never in 9930100042, and 11 s in 9930100137.

About 3,200 further seeds, on builds amid those fixes, had two failures that `408d672c` has too. `--clocks --seed 5724005` breaks the same invariant, also with a site that is given another region during its maintenance. `--clocks --seed 5724179` is UNCERTAIN for 14.8 s with no cause, and was not traced.
