# The independent check

**The problem.** The simulator, the oracle and the tests were written beside the product, and share its blind spots.
So checkers who had not written the product listed its promises, and checked them from outside with
[`checks/`](../checks/README.md). The second and third also reviewed every fault test that its author had changed.

    cargo build --release && python3 checks/promises.py --seed N

## What is promised, and how it is checked

Counts are from seed 205 at 097f4e5. None broke, and all 27 doctored records were caught.

| Promise | Held against | Checks |
|---|---|---|
| 1. An alert or a recovery within 3 s, the loss of a coordinator included | exact values from the acknowledgements, at every tick | 42,176 |
| 1. So is a partial finding | the same, without the missing site | 751 |
| 503, never an old status; and some replica answers | polls of every replica, 40 a second | 216,530; 4,898 |
| Webhooks are told in time; no page is lost or made up; a repeat follows its original | a receiver that sometimes refuses | 566; 2,727 |
| Alertmanager is told of each firing and resolution | a stand-in's last word | 595 |
| 2. Acknowledged input survives; a key counts once; a bad record is rejected alone | each answer, in NDJSON, arrays and gzip; keys repeated after restarts | 1,147,877 |
| A lost disk gets a new log | the answers before and after | 17 |
| 3. Epochs rise, across replicas too | streams and the webhook; polls that roam | 6,896; 299,322 |
| A resumed stream misses nothing; history and cuts are kept | all that any client saw; a replay at the end | 4,083; 1,081 |
| 4. UNCERTAIN past a lease; a status shows its age | polls while a site is dead, paused or cut off | 14,158; 6,868 |
| 5. A change is true at its cut to 1e-9, and `audit` agrees | the cut's batches, added up again to 40 digits | 1,761 |
| 6. A healthy fleet is never UNCERTAIN; a new rule is soon decided, and pages nobody | every status; rules applied mid-run | 189,935; 54 |

**Not checked from outside:** that an acknowledgement waits for its fsync (a kill loses no writes), clocks, slow and
full disks, twins, changes of the fleet, credentials, damping, signatures, OTLP, Arrow, `tail`, statistics other than
entropy, correlation and means, fleets above 12 sites, undefined values, refused settings, and round trips over 160 ms. These rest on the
simulator and the authors' tests. Coordinators are up to 10 ms apart in the simulator, and no further anywhere.

## The runs

All of them, on one 32-core machine that was busy with other work (load 7 to 115). Trials were added along the way.

| Commit | Seed | Trials | Outages | Crossings | Worst delay | Broken |
|---|---|---|---|---|---|---|
| 727e3e1, by the first checker | | 6 × 100 s | 128 | | 1.33 s | A, B, C. The contract and 35 adversarial backtests were clean |
| 5dc21c9 | 201 | 6 × 180 s | 221 | 89 | 1.50 s | D |
| 5dc21c9 | 202 | 4 new × 150 s | 72 | 85 | 2.02 s | nothing |
| 5dc21c9 without the fixes of A and B | 203 | 2 × 150 s | 46 | 37 | 1.48 s | A, B, as hoped |
| e30a25a | 204 | 10 × 240 s | 404 | 239 | 1.84 s | D |
| e30a25a, to try a new trial | 204 | 1 × 240 s | 20 | 33 | 1.31 s | C, D, E, F |
| dcdefdb, the trial that found D | 201 | 1 × 180 s | 14 | 7 | 1.21 s | nothing |
| dcdefdb | 204 | 11 × 240 s | 424 | 278 | 1.65 s | F, and a mistake of the judge's (below) |
| 84432d6 | 205 | 12 × 240 s | 469 | 279 | 2.38 s, and recoveries that G held back | F, G |
| 504b3b2 | 205 | 12 × 240 s | 471 | 280 | 1.85 s | F |
| 4b345bb: `failovers`, `lone-naps`, `lone-short`, `lost-stores` | 205 | 4 × 150 s | 113 | 63 | 1.62 s | nothing, but by luck: the stand-in could not show the fix of F (below) |
| 26adc98, load up to 111 | 205 | 12 × 240 s | 463 | 272 | 2.55 s, and 5.78 s after a site came back | I; and F, through the stand-in's fault |
| 26adc98, load up to 115 | 301 | 12 × 240 s | 457 | 268 | 2.25 s | F, likewise |
| 097f4e5, load up to 40 | 205 | 12 × 240 s | 468 | 277 | 2.14 s | nothing |
| 097f4e5, load up to 65 | 302 | 12 × 240 s | 463 | 273 | 2.37 s | J, once |
| b2ad2f0, load up to 70 | 302 | 12 × 240 s | 487 | 277 | 2.24 s | nothing |
| b2ad2f0, side by side with that | 303 | 12 × 240 s | 499 | 272 | 1.80 s | nothing |
| b2ad2f0, by a fourth checker, who had drafted none of the fixes; load up to 16 | 404 | 12 × 240 s | 465 | 274 | 2.28 s | nothing |
| **a6a0fc7, after the last fix**, by another who had written nothing; load up to 21 | 739 | 12 × 240 s | 486 | 267 | 1.89 s | nothing |

The third checker also ran the [failover benchmarks and 800 site processes](real-process-harness.md#what-it-measured), and
`safezone sim` on seeds 0..20000 at 097f4e5 and 0..10000 at b2ad2f0. None broke a promise.

| | Found | Then |
|---|---|---|
| A | A store back from an old disk sent a page again, so the webhook's epoch went backward | Fixed in 1d83464 by its finder. Verified by the second checker: it returns when that is reverted |
| B | A lone coordinator that woke from a pause served SAFE for 0.4 s over a crossing | Fixed in 3ec79dc, and verified in the same way: 14 old answers without the fix, 0 with it |
| C | Changing only a rule's limit or name made it UNCERTAIN for up to 1.5 s, and paged | No page since 7eedaba. The UNCERTAIN stays, as an exception to promise 6 |
| D | A site's disk was wiped, then the store's. SAFE came back on a cut that lacked acknowledged records | Fixed in 4e5e9ea. Still undetectable if the store is lost before the site is back, which promise 5 now assumes away |
| E | An old store showed a resolved alert as paged, so the next crossing reached no webhook. The fix of A had only documented that | Fixed in 7eedaba, except for a store that is put back within 2 s |
| F | An empty store never resolved an alert that it had not heard of, so Alertmanager kept it firing for 15 minutes | Fixed in b5d8f74. Verified with a real Alertmanager, and seven times in the runs at 097f4e5 |
| G | A lone coordinator that was paused during a cut blamed the sites. After three pauses it held SAFE back for a minute | Fixed in 70b77a6 |
| H | If Alertmanager answered a new leader's one question with an error, that was read as "nothing fires", and F was back. Found by reading, and shown with a real Alertmanager behind a proxy | Fixed in 7446d5d. The same experiment now resolves the alert |
| I | On a starved machine all three replicas answered 503 for 3 to 7 s, six times, with etcd well. One alert was late, and a healthy fleet went UNCERTAIN. A slow read is tried again every 20 ms, and each loser closed its connection, so the new connections kept the check's relay slow | Eased in 8146b84 and 05c358f: see below |
| J | A rule was applied just as the leader was cut off. The new leader called it UNCERTAIN for missing sites, though none was, and so paged for 0.15 s | Fixed in b2ad2f0. Rules applied on purpose at that moment paged 7 times in 100 before, and 0 in 100 after. |

**Finding I did not come again, but the later runs had less load.** Its first fix did less than we then thought.
[The store's journal](store.md#haste-that-kept-etcd-slow) has the experiment, the second fix, and the cost at which that one fails too.

**One judge was changed after it had failed** (84432d6). It skipped partial findings over a wiped site, except when the
cut's tick came just before the wipe. Then it held the new disk's answer against the old disk's batches. It now works all
of them out from the log that the cut names. The third checker put 398 partial findings to both judges. The change was justified: the old one
complained of 7 sound findings, and skipped 66 that the new one checks. But it was **not as strict**: it skipped 37 from just before an
old disk came back. Since 097f4e5 those are checked again, and hold. 60 over an old disk are skipped, as ever.

**The stand-in for Alertmanager was wrong.** It could not list what fires, which the fix of F relies on, so no product could have passed.
It can since b286ff5. No judge, fault or timing changed with it. Someone other than their author reviewed and accepted this
change and 097f4e5.

The fixes of H, I and J began as the third checker's trial patches, so that checker is not independent of those lines. The judges that
they then passed were written before them, by others.

## Tests that their authors changed

| Change | As strict? | Justified? |
|---|---|---|
| `tail`: stalls the fsync instead of pausing the site (29c79ad) | Stricter. With keys that change on each start, the old test passes and the new one fails | Yes |
| Pages, paused leader (24ec91c) | Stricter: never wrong, where it was wrong for under 3 s | Yes, the system was fixed with it |
| `failover*.toml`: window 10 s → 15 s (0f9c520) | Stricter: a backtest fires 50 times, not 8. The fleet tests set their own window | Yes |
| `torn_reference`: `step` traffic, cut earlier (before 6a880ec) | The first set-up was never committed, so it cannot be compared. This one fails unless the reference is torn, and passes on `failover` traffic too | Yes. The pacing that it exposed was fixed in the system |
| 400 sites on each reference: a steeper ramp (dcdefdb) | The same conditions and assertions. The old ramps still keep the promises, but no longer set the trap | Yes |
| Transcripts regenerated in 2d28ea7, 7611e52, 9f80c57, 9d6f3de and acd0e83 | Yes. Each still tells its story, and no alert moved by over 0.1 s. The case that 9f80c57 displaced got a story of its own | Yes |
| `a_broken_floor_costs_one_site_a_report` regenerated (31b12c2) | **No.** It came to show a resync of the whole fleet | No. Mended in 703a45c |
| Two planted bugs about references (cac5269, though 9d6f3de's message tells of it) | No test had used them. The new ones are caught. That the old ones were harmless is plausible, and was not shown: one survives only as part of the other | Yes |
| Prometheus: all crossings that last 3 s (f0ef58f) | More crossings, chosen from the truth alone, and the same for both sides. One that finds the alert firing has no delay, and is counted apart | Yes |
| `--exact-counts` (8554139) | Off by default in `bench`; both sides get the same traffic. It takes noise out, which should favour floors, so messages and bytes measured with it must say so | Yes, for delays |
| Checker: twins, filling, either disk of a site, "flapping" from any sighting, a clock's slack (b998bec, d234af8, f14f41d) | Looser, narrowly. A cut must still match one disk exactly, or be a twin's empty log. b998bec gives no reasons | Yes, but twins are an exception to the promises, and guarantees.md lists it |
| Simulator: a site with only half-open links is excused for a lease after *any* fault; a clock step for its whole offset (d234af8) | **Looser**, and the commit does not say so. It rests on the network's state, not the protocol's | It matches the exception "Only sites dial", which is a real gap in promises 1 and 6 |
| The twin test declares a twin (8604970) | Looser by one case: a partial finding on the twin's empty log | Yes, the same exception |
| Seeds: odd ones are quiet (d234af8); a story that cannot be planned is drawn again (6006620) | Old seed N is now 2N, so a sweep must be twice as long to cover the same | Yes |
| Printed delays (d234af8, 60d6955) | No verdict changes. An alert that comes after its stretch, or rests on an earlier crossing's cut, is left out, so a printed worst can be too low | Yes |
| Zones' room: a quantile on a bucket's bound is exempt (e2490d7); shorter inputs for sums (13d9c07) | The first is looser, about cost and not safety. The second follows a chunk of 64 records, not 512 | Yes |

By the third checker:

| Change | As strict? | Justified? |
|---|---|---|
| Printed delays again (60d6955) | No verdict changes. On 600 seeds it leaves out 1 alert of 907, and the median, p99 and worst stay | Yes |
| The lone rebalance (703a45c) | Yes. A steady drift replaces the step, and the transcript again shows one report and no resync | Yes, though it no longer shows a step being borne alone, as it did before 31b12c2 |
| The lost site's transcript (acd0e83) | Yes. The same messages; UNCERTAIN and SAFE come 30 ms sooner | Yes: a report that was held up renews less |
| The forgotten alert (a77f9fa) | Stricter, with the same timing. It fails if nothing is resolved, and if alerts are matched by name alone: both were tried | Yes. The old one planted an alert that is not ours |
| A thirteenth kill of a site (3689eb5) | The same for the promises, with one more fault. `retries > 0` now holds by design | Yes: it failed on its own luck, and no promise broke. But old and new both pass, 5 times of 5, when a restart forgets every key. Two tests in `fleet/site` catch that |
| Other tests from 84432d6 to b2ad2f0 | They only add seeds, a story and a trial | Yes |
| The run on 200 machines: a power loss ends when the sites serve again, not when they are started. The same records were judged again, and 4 broken promises became 0 | Looser: 9,448 ticks are judged, not 9,850. The end comes from the sites' own logs, so a slow start cannot fail | Yes. A site dials nobody until it has read its log, which took 1.8 to 12.7 s, so it was unreachable. `bench` ends its faults likewise. UNCERTAIN ended 1.15 and 1.01 s after the last site served |

**The torn-reference test failed in CI, and was replaced** (a45f6bf and two commits after it). [It was wrong](real-process-harness.md#wrong-guesses)
in 2 of the 15 places where a beat can fall. Two more checkers, who wrote none of it, reviewed the replacement in turn.

| They found | Then |
|---|---|
| The old test's failures were its own. Ten runs at those two places, carried on to the end, kept every promise | |
| The old test and the new both passed **with no partition**, as they read the far region while the order was on its way | It is read 150 ms later. With no partition, 7 runs of 7 fail |
| The new tests had lost a case: a leader that alerts through standbys, and then tears a reference | A third test, which asserts that alert |
| A takeover that is 1.8 s late, and a new leader that drops FIRING, are both caught | |
| 63 runs of 63 pass on 8 cores, 21 at a time, and 24 of 24 with three on two cores. With nine on two cores, 22 of 54 pass, and 9 of 18 of the old test | Left. The load itself is then up to 2 s late, so the set-up fails. Promises held in the 12 failures that were judged; 20 were not |

One old excuse is wider than the documents. The simulator's checker lets SAFE be held back after two losses of a site
in a whole run, or one spell of a slow disk, where the runbook says three in three minutes. `checks/` asks for three in four.
