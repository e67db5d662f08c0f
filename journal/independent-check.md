# The independent check

**The problem.** The simulator, the oracle and the tests were written beside the product, and share its blind spots.
So checkers who had not written the product listed its promises, and checked them from outside with
[`checks/`](../checks/README.md). The second and third also reviewed every fault test that its author had changed.

    cargo build --release && python3 checks/promises.py --seed N

## What is promised, and how it is checked

Counts are from seed 205 at 097f4e5. None broke, and all 27 mutated records were caught.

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

**Not checked from outside then** ([now](../checks/promises.md#not-checked-from-outside))**:** that an acknowledgement waits for its fsync (a kill loses no writes), clocks, slow and
full disks, duplicate sites, changes of the fleet, credentials, damping, signatures, OTLP, Arrow, `tail`, statistics other than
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

### Two later changes to the judges of pages

**Judging that the webhook gets every partial finding is stricter**, and loosens no judge. Three falsehoods are now tried only where they are false.

**Going by the time of the next change, and not by when a stream heard of it, is sound.** It drops the deadline only of a status that the leader had replaced before it, and the webhook is still owed that page.
The judge of groups already went by that time.

In a fresh run of `ambushes` (seed 77, 90 s) no promise was broken. No page at all, Alertmanager 3 s late, an unpaged partial finding and one lost page of one were each caught.
An older falsehood, a partial finding that joins an open alert, was missed. Every partial finding of that run followed a lost store, after which that alert is not judged until it is SAFE, and the falsehood does not allow for that.

## After the kernel was rebuilt

Groups, `sites`, waits, `recover_at`, maintenance and fleet time came with a new leader and a new election. Another checker, who had
written none of it, [listed the promises afresh](../checks/promises.md) from the documents, and added eight trials, 15 judges and
29 mutations. The old twelve trials keep their rules, faults and timing: with 38 more rules beside them, most cuts would be made anyway, and a wrong
floor could hide. Clock steps are no outage in the record, so they excuse nothing.

| Build | Seed | Trials | Load | Outages; clock steps | Crossings | Worst delay | Broken |
|---|---|---|---|---|---|---|---|
| Before the fixes below | 1 | the short one | 88 to 116 | 9; 2 | 9 | 1.67 s | K, L |
| The same | 1101 | 8 new × 130 s | 76 to 164 | 146; 15 | 115 | 1.54 s | L, M, N |
| With K and L fixed | 1102 | 12 old × 150 s | 114 to 173 | 287; 0 | 189 | 1.86 s | nothing |
| With M fixed | 1103 | 8 new × 170 s | 96 to 165 | 198; 22 | 146 | 1.57 s | N, O; L twice, in the moment after a change |
| The same, held to two cores: release, then debug | 1 | the short one, twice | 58 to 165 | 18; 4 | 18 | 1.53 s | nothing. It took 150 and 140 s |
| ceb14c7, after all the fixes below | 1104 | all 20 × 160 s | 24 to **432** | 455; 19 | 300 | **4.03 s** | P in six trials; Q once; and UNCERTAIN for an empty window as four trials began |
| The same, on eight of them, among which are the six that were late | 1104 | 8 × 160 s | 59 to 157 | 202; 3 | 158 | 1.89 s | Q once; N in 4 of 325 polls |

Crossings and delays are those of the three plain rules. All 56 mutations were caught in the run of seed 1103. One had been missed at first, as it chose a
record in which its judge had nothing to check.

| | Found | Then |
|---|---|---|
| K | A site on an old disk acknowledged batches under its old log id for 1.6 s, while it waited to be believed. A whole cut then named them by the new id, so no client could match it. The value was right | 677dd77: they count as lost. The site still gives out positions a second time under the old id for those 1.6 s |
| L | With `by = ["customer", "site.region"]`, a calm key was served as UNCERTAIN when a site of another region was missing | c3412b4 and ceb14c7 |
| M | Such a key took its `checked_through_tick` from another region's cut, and so claimed evidence that a silent site had not given | c3412b4. A grouped rule's own *event* still carries one region's cut tick and excluded sites |
| N | A key with a long `for` showed as pending up to 16 s after the heartbeat that saw it across, or never | Fixed in 4a9dfeb for up to 500 keys. With more, it is [bounded](../docs/reference/api.md) |
| O | For a moment after a change, a regional rule left out a site that was away for maintenance in another region | ceb14c7 |
| P | At a load of 432, with stalls of up to 5.6 s, alerts and pages were late, and no status was served for 3 s at a time. No old status was served, and no epoch went back. Two of the six trials had no stall over 0.6 s. In one gap there, round trips of 68 ms between the coordinators changed the beat, which began a new term, and the standbys then claimed too. Those two trials logged 50 such changes, and 2 at seed 1102 | **Open.** The other gaps were not traced. The second run shows only that less load avoids it |
| Q | Twice, just after a failover, a rule with `for`, `keep_firing_for` and `recover_at = 0.125` turned SAFE on a cut where its value was 0.126. In the case that was traced, it had been back for long enough at an earlier tick, so the status was right and the cut does not show why | **Open**, and the judge is unchanged. It can fail the short run too |

The checker wrote the fixes of K, L, M and O, and is not independent of them.

**Judges that were changed after they had failed.** They are [reviewed below](#the-review).

| Change | Why |
|---|---|
| A batch's tick may end 1 ms before it was sent | The fleet's time is in whole milliseconds. The worst was 0.3 ms |
| After an old disk, the log's id may change until 3 s after the return, and the loss counts for a window from then. It was 1 s | **Looser.** A new process with a short log waits 1.4 s, in case it is a duplicate. Another judge already allowed 3 s |
| The partial findings that are skipped over an old disk include the tick in which the site was killed | A site came back within that tick |
| New judges only: a site with no label is no site of a regional rule; a rule with a long `for` may be UNCERTAIN for a lease longer; a page may outrun the stream | The documents say the first two, and the judge was wrong about the third |
| New trials only: the webhook is not held to 3 s behind 20 waiting pages | It took 26 to 39 pages a second here, where [pages.md](../docs/reference/pages.md) says 150. A plain rule's page waited 3.3 s behind a storm. Alertmanager had it in time |

### The reproductions of known faults

The 23 scripts that showed faults at 25d0f9c were run before and after the fixes above. None showed its fault. Five of them speak the old wire format
(large reports, a boot tick in the future, a huge caveat, a flood of terms and a poisoned term), so **they prove nothing**. The one for a quantile that
could never fire cannot start, as its rule is now refused. Its second half, about `below` at a bucket's bound, was therefore not tried.

### Tests that were changed since 25d0f9c

| Change | As strict? |
|---|---|
| The backtest's audit gave way to the shared checker (8e3e697) | Nearly. All seven falsifications are still caught, and exact rules keep the 3 s. An UNCERTAIN with no finding in a replay's first 3 s now passes |
| Seeds draw rule options (3810529) | Yes: each seed's old plan still runs. But a key's FIRING may lapse after *any* fault outside the model and a new term, where only a store that went backward calls for that. **Wider than needed** |
| Polling clients read groups (4b0840a) | **Weaker for a client that only streams**, but it is now what plain rules always had. `checks/` times groups on streams alone |
| No excuse for clock steps, none for holding SAFE back, and a lease for a duplicate instead of a window (5ea888f, 06fb82b) | Stricter. A duplicate is still excused for a window if *any* fault of its site, or one outside the model, comes near it |
| New excuse: an empty disk whose old log held nothing (2713c23) | **Looser**, and right: no report can tell that from a loss |
| New excuse: no site reachable and two coordinators lost (2713c23) | **Looser.** guarantees.md had this exception before. It waives only time: SAFE past a lease and cuts are still checked |
| Planted bugs became edits of a copy (2da2bed) | **Weaker.** The bug of a lost report is caught by no test now, and `test.sh` no longer plants any. Not mended |
| A lone coordinator that reboots on a wrong clock may take its term from it | **Weaker** for that case, which has nobody to ask. The promises are still checked |
| The site's clock tests | Stricter: a lasting step must change nothing. Setting a log aside is still tested |
| A duplicate's test pauses the real site for 0.7 s, not 1.1 s of polling | Easier. It never landed in the old form, and the longer pause is a stated exception |
| A story of a takeover is ignored, as its partial finding is 0.1 s late | It is new, and its limits stand. **It is an open defect** |
| The model leaves out a duplicate with a paused site, and with a wiped store | New. The first is a stated exception. The second **is not in guarantees.md** in so many words |
| The model's lease runs from a report that waited for a paused coordinator (4343abf) | Looser, and right: it takes the time of sending, and only of a report that was read |
| Hedged requests replace the shared backlog (5b05f68) | The mechanism is gone, and the rates of requests are tested. Peers' messages in the stories now take no time, so takeovers there look 20 ms faster |
| `keep_firing_for` across a failover; hover; the ledger's timers (4a074f8) | Yes. The same swings, kill and limits. The wait through UNCERTAIN is now a story of the simulator's |
| The wiped store's fixture (ec7229b); the wire's overhead; Prometheus's deadline follows `for` (f4c2c16); renames | Yes. The assertions are the same, or are not about faults |
| Not listed by their authors: the transcripts were regenerated | Four were read, and three tell the same story. `a_sudden_crossing_is_found_at_the_next_beat` **no longer shows that**: its site now speaks between beats |
| Not listed: a grouped rule's SAFE and a key's status are checked less in `timing.rs` | They are new cases. For a rule without `by` it asks what it did |
| Not listed: guarantees.md | The exceptions for holding SAFE back, for a paused leader and for a clock that ran ahead are gone. New are a site that starts on a wrong clock with nobody to ask, most clocks being wrong, and a window of doubt for a log that lost nothing. Each has no other source of the truth |

The real-process tests of failovers, stragglers, stores and torn references changed only in their names.

## After the last fixes

One more checker, who had written none of the code or the tests, repeated the check on the finished product. **One promise broke, and is open** (R).

| Commit | Seed | Trials | Load | Outages; clock steps | Crossings | Worst delay | Broken |
|---|---|---|---|---|---|---|---|
| dbc2c40 | 1501 | 8 with options × 120 s | 56 to 132 | 143; 15 | 110 | 1.54 s | nothing. One mutation crashed on a site's empty window, and was mended |
| **add7b81, after the last fix** | **2718** | all 20 × 240 s, ten at a time | 17 to 65 | 738; 30 | 471 | 1.86 s | R, in 76 of promise 6's 527,098 checks |

Each was run once. The last took 210 million records, and the other 34 judges all had occasions and no complaint. All 56 mutations were caught.
The command runs all trials at once; here they were started in two halves, to keep the load down, and judged together with `--judge`.

| | Found | Then |
|---|---|---|
| R | After a site returns, a keyed rule with a `for` of a lease or more can stay UNCERTAIN (`filling`) until its next round, which is at a heartbeat. In `slow-rules` that happened at two returns of four, one from a kill and one from a pause. The rule's status was restated at once, on the last round's tick, from before the return. It was decided 3.8 and 3.7 s later, on the next. Rules without keys were decided within 60 ms | **Open.** No SAFE or FIRING was wrong. With a 10 s lease the next round can be 9 s away. It can fail a full run |

| The earlier open findings | In these two runs |
|---|---|
| N, a key's late pending | None in 1,183 checks, with under 500 keys |
| P, elections for a change of distance | None was logged, and some replica always answered. But the load was far below 432, so this does not test the fix (3e9cc75) |
| Q, SAFE on a cut beyond `recover_at` | None. b2d8ae4 and fe7a22a publish the cut that ends a wait. It came only twice in about 650 outages, so its absence is weak evidence. The story `a_status_that_keep_firing_for_ends_names_a_cut_that_shows_why` now sets it up on purpose, and fails if that fix is taken out |

**The webhook's rate** was taken over each backlog of more than 20 pages. It was 62 to 388 pages a second in the last run, where the trials' medians were mostly
120 to 240, and 25 to 203 in the first, where they were 40 to 135. [pages.md](../docs/reference/pages.md) said 150, and now gives the range.

### The review

| Change | As strict? |
|---|---|
| `checks/`: a tick may end 1 ms early; an unreadable field is absent; a site with no label is in no region; a page may outrun the stream | Yes. Each follows the documents or the clock's grain, and a malformed record is still tried |
| `checks/`: an old disk's new log id within 3 s, and the tick of the kill | **Looser**, and justified: the excuse ends a window after the last answer under the old id, and never later than that from 3 s after the return. Since 16cfaab the log is renamed sooner, so the 3 s could be cut |
| `checks/`: with a long `for`, UNCERTAIN for a lease after *any* return of a site (ceb14c7) | **No.** The table above says that the documents allow it, and they do not. It hides R. **Put back** to a trial's start alone, before the last run |
| `checks/`: no deadline for the webhook behind 20 pages | **Looser** than promise 1, and kept. Neither run above needed it. The second run of seed 1104 did, in 1 check |
| `checks/`: a key's late pending fails a run again (fe7a22a) | Stricter. But the trials have 306 keys, and the product now treats up to 500 differently, so **the path that was late is no longer run here** |
| Batches under an old log id count as lost (677dd77) | Sound. The new id and the loss are two writes, and no test kills the site between them |
| A calm key is SAFE while another region is in doubt (c3412b4, ceb14c7) | Sound by reading, and in both runs. That SAFE carries its rule's epoch, whose cut may be another region's, so promise 5 does not hold for it in full |
| The simulator's clients, when a read lease omits a rule (b2d8ae4) | Yes. They read more than before, and no check changed |
| The simulator's store counts elections, and pollers wait for a newer lease (e2b8170) | No check changed. But the simulated store *always* elects when it goes backward, so a member that comes back in the same Raft term is not simulated |
| The simulator: the lease of a site that was cut off and then stopped runs from its stop, once the network heals (16cfaab) | **Looser**, and right: TCP delivers what it had written, and the time before the heal is judged as before. It applies even if the site had written nothing |
| The model's client (9b18e02) | Yes. For a plain rule it asks what it did, and two things more |
| A planted clock bug may break any property (c9da8f0) | **Weaker.** It is still caught, but no longer shows that "no SAFE without cover" would catch it |
| The torn reference behind standbys (1a9814a) | Yes. It still asserts the alert, the tear and the audit, and now the next leader's FIRING too. The tear comes a second or more later, and 40 bytes still tell a reference from any other order |
| A key's wait across a failover has 600 more keys (4a9dfeb); bad advice reaches keyed rules (a712aca) | Yes, and stricter. "No advice" still includes the cut that ends a wait |
| A duplicate's story became a unit test (5ac8ddf); an idle store's story asserts one term (4745b13) | Their authors say that the old ones could not fail. The seed of the first is still run, and the second still checks every promise |
| The flapping row is played at 200 sites, not 100 (4745b13) | **Weaker**, though it is about cost and not a promise. At 100 it gives 0.126 messages against a target of 0.124, which was set for 800 |
| The rolling upgrade, and the freeze of both leaders, have a window of 15 s, not 10 (c7fd2af, 855552e) | Stricter. Every crossing now lasts long enough to be owed an alert |
| A site's groups are read at another path (b15dc6f); transcripts with a query 0.1 to 0.15 s sooner (4a9dfeb, 85a5c54) | Yes |

These were read, and not run against the faults that they guard.

Of what the last review found weaker, **two are mended**: the lost report is planted again, as two bugs with a story each (9b18e02), and the ignored
takeover passes unchanged (e2b8170). The duplicate with a wiped store is a stated exception now, though the model still leaves it out. **Not mended:** a key's
FIRING may lapse after any fault outside the model; the simulator's group polls can hide a slow stream; `test.sh` plants no bugs; and
`a_sudden_crossing_is_found_at_the_next_beat` shows no beat.

### What is still unchecked

The promises were listed again from the documents. None was missing from [the list](../checks/promises.md), but some are checked more narrowly than
it said, and those are now [named there](../checks/promises.md#not-checked-from-outside). The widest gap is "never sooner". It is skipped for partial
findings and near a site's outage, and any chain of ticks under a lease apart satisfies it, so a wait that ignored a short dip would pass.

A clean run here does not outweigh the simulator, in which [some seeds](simulator.md#what-still-fails) still break promises.

## The review of the lab, the pages and the one kernel

A reviewer who had written none of it read every test, rule of the checker and excuse that changed from fc11f08 to de8ccc1. Most changes are stricter, or follow a
promise that was changed on purpose. Those that were looser without good cause are tightened. **Three weaker promises or measures remain:** the webhook's repeats, the weighted rate under loss, and the known failures.

| Change | As strict? | Then |
|---|---|---|
| A run that loses packets is held only to a rate of lateness | **No.** A sweep judged the rate, but no test did. At 5fd12bc, seeds 0..400 had 5.6% late, where 1% is promised. Five saved plans that lose packets only between coordinators were still late, and four of them counted as passing | Those plans are held to every deadline again (d586c88), and the first 200 seeds to the rate, known failures apart |
| That rate counts a run for at most ten changes | **Weaker** for keys, each of which has every promise, and changed while sweeps were over the limit. In seeds 8020000..8020600 without bounds, one run had 1,003 of all 2,146 changes late. It now counts as ten. But such a run would outweigh the rest if it were in time, too | Kept. A sweep prints both figures, and both should be quoted |
| Narrower excuses for duplicates, rollbacks, slow standbys and brief hangs of a disk | Stricter | |
| The checker takes a rule apart by its definitions | **No.** SAFE past a lease was not judged from when an edit was asked for until it was stored | Tightened in 8514355. No seed of 0..400 had used the gap |
| A failover may repeat 1,000 pages to a webhook, where it repeated one. Its test allows 250 | **Weaker.** One repeat needs a write to the store between any two pages, and 1,000 writes take 140 s at 70 ms apart. So the old bound and 1,000 pages in 3 s exclude each other. No page is lost, and no repeat undoes a later one | Kept. A receiver must now remember more than the last `id`, and [pages.md](../docs/reference/webhooks.md) says so |
| `checks/`: the excuse for those repeats | **Wider than needed.** Any alert's last page could come again after any outage, however old it was | Tightened in 280df8c to pages from the 3 s before. A new mutation is caught, which the looser judge missed |
| `checks/`: `side_paged_at` and `open_partial_alerts` | Yes. They follow "one incident is one page", and also catch a page too many. Cases that could not be judged were counted as kept | They are no longer counted |
| The tests of paging, for incidents, edits and resolved alerts | Yes, by the new promises. One lost its check that the watchdog is renewed | Put back in c048b3f |
| The small fleet's traffic test, after push got a better code | Yes. Each of 24 runs may send 1.05 times what push sent on it at fc11f08. The suite's target stays, and is missed at 1.10. The reviewer wrote this one (5710299) | |
| Saved plans and first seeds as known failures | **Weaker.** A mark excuses a promise for a whole run, and stays when the plan passes. At 1206719, 37 of the first 200 seeds had one, and so did nine plans that had guarded a fix. They come from a harsher checker, generator and network | Kept. Each mark is an open defect |
| The first 200 seeds no longer run without options too | Yes. One seed in six draws no options, customers or edits. None of the old 200 had 800 sites, and every seed that found a bug is a saved plan | |
| The end of a simulated run | Stricter: a lease and 4 s after healing, where it was 6 s. The limit of 60 s touches only the new long windows | |
| A clone's short cut is accepted until both processes are heard | A new case of the exception for duplicates. The cut must end where the disk was copied, and its value is checked | |
| A cut that splits a tick at a clone, and the partial value of a key that may be unwatched, are not judged | New cases that the ledger cannot work out. The first is not even counted as unjudged | Kept |
| Two leases to notice lost input under loss | Looser, and right: under loss a report may be up to a lease late | |
| Lost input is doubted for `forget_after` longer, for a rule that fires on silence (f174118) | Looser, and right: the lost records may have held a key that must now fire. By default that is an hour of UNCERTAIN | guarantees.md now says so |
| A group whose last site has retired resolves with no value | Looser for that one change. A poll that then answers SAFE is still wrong | |
| Waiting for a site without need is late, and not wrong | It still fails a seed. Under bad advice it no longer does, since only wrong answers count there | |
| Under loss, SAFE that is served for under a lease past its deadline is not wrong | It follows the guarantees. But it is counted only if no other fault excuses lateness then, and SAFE while blind is not counted at all | Kept |
| Under loss, the backtest counts UNCERTAIN with no outage as late, and does not judge that cut's value | A new case. Nothing fails on its rate. Runs without loss are judged as before | Kept |
| A page may have a later epoch of its own batch (d0a00e8) | Yes. It must still leave within a tick of the change | |
| Stories and the model check, for waits while sites are missing and through edits (e28c2e6, 4666133) | Yes, by the new promises, and the model now demands a second wait where it allows one. One story would have passed with no change of status at all | It now asks for the partial finding |
| UNCERTAIN for blindness counts as a recovery (8776fc3) | **No.** It hid a false recovery short of `recover_at`, or within `keep_firing_for` | It now counts only if the ledger shows one |
| The model check's client, for keys that may be unwatched (ef92461) | Nearly. It no longer refused a key's SAFE on a cut that is across | Put back |
| The planted bugs' edits | Yes. A test must now also pass without its bug, and the clock's bug must again show a wrong SAFE | All 18 are caught at 641f424 |
| The upgrade, the wire, the dashboard at full size, the package, security, and the test of maintenance | Yes. They add assertions or follow new wording. The upgrade goes from wire version 3 to 5, so 4 to 5 is tested only in the codec | |

## Grouped rules, attacked after the kernels were merged

A checker who had written none of the product attacked groups on real processes for 70 minutes, with an oracle of their own that shares nothing with `checks/`.
Its scripts were not kept. At 5c04668 one wrong answer was open (T), and `checks/` did not pass (AB, AD, AF). The table says what has been fixed since.

### What was checked

A **random trial** has 5 sites in 3 regions, 1 or 3 coordinators, and 14 rules drawn from six statistics, four ways to group, and all the options. For 150 to 240 s
it kills and pauses nodes, edits rules, labels, retires and adds sites, begins maintenance, and floods `max_groups`, up to three at a time. The truth is added up from the
acknowledgements, at every tick. On fc11f08 one such trial found early recoveries, untrue SAFEs and pages that resolved in their incidents, so the oracle can fail.

| Promise | Held against |
|---|---|
| Each group's deadline, both ways, with `for`, `keep_firing_for` and `recover_at`; and its partial finding's | polls of any key, listed or not, and what a client that only streams holds |
| No wait is cut short, also for a partial finding and near an outage or an edit | the true side at each tick of the wait |
| A change is true at its cut, which is over the group's own sites | the cut's sites and tick |
| Epochs rise; a site past its lease means UNCERTAIN; a healthy group is never UNCERTAIN | the stream, the polls and the faults' times |
| The list of groups and a fresh stream agree with the changes | both, throughout the later trials |
| No page is false, lost, left open, or resolved in its incident | a webhook |
| A flood leaves older keys whole; a silent key fires, and is forgotten in time | the same checks, on those keys |
| A wait and a page survive edits; a blind rule is not SAFE | directed runs: 18 kinds of repeated edit or fault under 25 waits, and 19 blind spells over an open page |
| A storm pages every customer; a default zone hides no key | 10,000 customers at once, through failovers, restarts and edits; 69,000 verdicts of 24 formulas, with negative sums and odd bytes in keys |

Not checked: Alertmanager, lost disks, partitions and clocks (`checks/` has those), lying sites, packet loss, windows over 10 minutes, and load. A trial takes 1,000 to 7,000 records a second.

| Commit | Random trials | Found, there or in directed runs |
|---|--:|---|
| 5fd12bc | 32 | S |
| ef92461 | 7 | T, U, V, W, X |
| c88d6ef | 9 | nothing new |
| 9729ff3 | 22 | Y, Z, AA; and by `checks/` (the short trial with seed 4101, and six trials with seed 4102) AB and AC |
| **5c04668, after the last fix** | 14 | T again, AD, AE. The reproductions of S, V, W, X and Y pass |

### What was found

| | Kind | Found | Then |
|---|---|---|---|
| S | wrong | With `keep_firing_for`, a silent key was never forgotten, so its page stayed open for good. It needed no fault | Fixed in 9729ff3 |
| T | wrong | An edit that only changes the order of `by` resolves the open pages, and starts `for` again | Fixed in 1271307 |
| U | wrong | An edit of `where` starts a pending wait again | Not changed. `where` now counts as part of the value |
| V | wrong | A shorter lease dropped the waits of a rule with a long `for`. A page that was due in 50 s took 74 | Fixed in dbf1e1c |
| W | wrong | After a flood of 2 s, a customer who began to fail 8 s later was unwatched for two minutes | Gone at c88d6ef, probably through de8ccc1 |
| X | wrong | With 700 keys and repeated edits of `max_groups`, pages that were due in 24 s took up to 34 | **Not traced.** It came in the one run at ef92461, and in neither of two at 5c04668 |
| Y | wrong | When a blind spell ended during an incident, the page resolved and fired again: after `for`, or at once in a race | Fixed in 33dd650 |
| Z | wrong | api.md told a streaming client to forget its groups at `filling`. One that did so lost five firing groups for up to 30 s | The document is mended (5372611) |
| AA | wrong | The partial finding of a key that a site had turned away names that site in its cut, and leaves out its records | Not changed. It is a stated exception now (5372611) |
| AB | wrong age | A keyed rule's `checked_through_tick` ran up to 0.9 s past the loss of one of its sites | dbf1e1c did not end it. It came just after an edit of the fleet, and is fixed in 24b6244 |
| AC | late | When a site returned within its maintenance, keyed rules with a short `for` were UNCERTAIN for 0.8 s | It came once, at 9729ff3. Fixed in 24b6244 |
| AD | late | About 3 s after a site's restart, a keyed rule with a long `for` is UNCERTAIN (`filling`) again for about a second. In the random trial, another rule was edited at that moment | Fixed in 24b6244 |
| AE | late | Made-up keys that fire fill the webhook's queue. Other rules' pages then waited 8 s and more, behind a receiver that took 80 to 180 pages a second | **Open**. pages.md says that pages come one at a time |

One storm at 5c04668 also failed: its pages took 69 s and came twice, and most resolutions had not come 50 s later. It shared two cores with seven other clusters and a judge.
With four cores, shared only with judges, the same storm took 23.5 s, as at ef92461. No status was wrong in either.

The oracle was mended where it asked for more than the documents do. A wait starts only on a whole finding, and may start again for a key that was unwatched. Made-up keys
hold their room for `forget_after`. A partial finding over no site at all, after a lone coordinator's pause, is not held to `keep_firing_for`. A repeated page after a cold start is allowed.

### The outside check at 5c04668

| Seed | Trials | Load | Outages | Crossings | Worst delay | Broken |
|---|---|---|---|---|---|---|
| 5219 | all 20 × 130 s, seven at a time | 11 to 84 | 368 | 288 | 1.64 s, but for `lone-naps` | AB in `maintenance` and `options-partitions`; AD in `slow-rules`; `lone-naps` lost its coordinator |
| 5219 | `lone-naps` again | 5 to 11 | 17 | 3 | 1.27 s | AF |

In `lone-naps` the coordinator vanished while it was paused, in the second in which the shell that had started the run ended. Three paused sites went the same way in the random trials,
and the one whose exit was recorded had been sent SIGHUP. So that trial was run again, with its shell kept.

**AF, open:** 7 of 52,034 checks of acknowledgements failed, all at one site. Each batch's tick had ended about 2 ms before it was sent, and the judge allows 1 ms. The judge is unchanged.

**One mutation was missed**, `for_is_a_lease_short`, and 58 were caught. It was not traced, so this run does not show that `checks/` would see an early `for`. The random trials check that more strictly.

**One judge was changed after it had failed** (de529e5). After a lost disk, a rule that silence fires is now UNCERTAIN for `forget_after` more, and the judge allowed one window.
It now holds that rule's partial findings to the same deadline instead, and a new judge refuses SAFE. Both caught a falsehood that was planted by hand in a record. Neither has a mutation.

## Grouped rules under random faults, for an hour

A checker who had written none of the product kept its scripts this time. [`groups.py`](../checks/groups.py) runs 6 sites in 2 regions, 1 or 3 coordinators, and 4 or 9 keyed rules
with random options, over 74 or 2,074 customers. Four lanes overlap at random for 240 s. They kill, pause and cut off coordinators; do the same to sites, with and without
maintenance; edit rules; and flood with short, long and too long keys. [`judge_groups.py`](../checks/judge_groups.py) adds up the truth from the acknowledgements.

    python3 checks/groups.py NEW_FOLDER --seed N      # 10 to 23 at f6a0d66, 24 to 31 at 5fe7e6b
    python3 checks/storm.py NEW_FOLDER                # once, at 5fe7e6b

The 22 trials ran two at a time for 66 minutes, on four cores that builds and tests also used. They had 56 million records, 1.3 million changes, 584,000 pages,
197 outages of coordinators, 103 of sites, 252 edits and 84 floods.

| Promise | Result |
|---|---|
| No SAFE or FIRING is served after its deadline, also for a key that is flooded, too long or silent | Kept |
| A change is true at its cut; `for` is never cut short; epochs rise on the stream and the webhook | Kept, but seed 23 could not be judged in full |
| A site past its lease means UNCERTAIN, and its partial finding comes in time | Kept |
| `keep_firing_for` is never cut short | AG |
| A client that streams holds each group's status in time, through edits and failovers | AI, AL |
| A group that was watched before a flood is never UNCERTAIN for it | AM |
| One incident is one page, none is lost, and Alertmanager is told within 3 s | AH, AJ, AK |

Not checked: lost disks, clocks, packet loss, narrow lines, liars, a real Alertmanager, and edits of anything but the limit, `max_groups` and the order of `by`.
The judge has no mutations. It has failed on real defects only for the stream, the waits and the pages.

| | Kind | Found | Then |
|---|---|---|---|
| AG | wrong | Partial findings that were back kept the alert's own `keep_firing_for` going, though the missing site was the one that failed. With a wait of 10 s, a page resolved 1.2 s after a crossing of 10 s | Fixed in 70c025d. At 600b333 the same experiment resolves after 11.1 s |
| AH | stuck | A new leader that took over 2 s to load its pages took that for an outage, and began again. With 25,000 made-up keys firing it did so four times, and no rule paged for 11 s after the last fault (seed 11) | Fixed in b9dbc65. It needs a starved machine, and was not reproduced on purpose |
| AI | late | A stream stayed for 2.3 s on a leader that was cut off, so changes reached its client up to 0.7 s late (seeds 10 and 26) | Fixed in 7de1eae, and not run again |
| AJ | lost page | While a site is missing, a failover restates a partial finding that only `keep_firing_for` holds across. Its turn is then not seen, and a second failure pages nobody (seed 25, twice). The first page is still open | Mended in be516c5 and c1d7a00. [The last check](#the-repeat-after-the-last-fixes) shows it before and after |
| AK | late | Tens of thousands of made-up keys that fire delay other pages. With four waves of 25,000, a plain rule's page took 16 s to reach a webhook, and two terms began with no fault. Waves of 10,000 were in time. In the flooded rule, real customers' recoveries reached Alertmanager 7 to 38 s late, behind a stand-in that takes 2,000 alerts a second (seeds 27 and 31) | **Open**. At 600b333, on two cores, the plain rule's page took 6.5 s to Alertmanager and 8.7 s to the webhook |
| AL | late | In `storm.py`, on two cores, 1,035 of 3,000 customers that failed across a kill of the leader were up to 0.05 s late on the stream, and 1,750 up to 0.23 s at Alertmanager. Its other 14 promises held. After a cold start, changes were 0.2 s late (seed 13) and no replica answered for 3.3 s (seed 19). Seed 11 was 0.14 s late during AH | **Open**, and not told apart from the machine's load |
| AM | late | Customers that were older than a flood were UNCERTAIN after a site had restarted in it: for about 2 s in seed 29, which was not traced, and in one poll of seed 27. groups.md allows that for a restarted site, and guarantees.md does not | **Open** |

A failure that comes back without a change of status, after a turn, pages only when a failover restates it (seeds 16 and 19). The alert's own page is open throughout.

**The judge was changed after it had failed**, each time where it asked for more than the documents do. A partial finding covers the sites of its cut, which need not be all but `missing_sites`.
A finding that only `keep_firing_for` holds across neither begins an incident nor can be turned back from. A key may stay UNCERTAIN for its `for` after a flood, and is
in doubt in every region. A slow rule forgets a key up to a lease late. A page may come again for a minute after a cold start. Webhook pages are not matched one by one once the
product has dropped outdated ones, and a flood's own keys are not timed at Alertmanager. Seed 17 is void in part: healing a coordinator also healed a site's link. Seeds 10 and 11
fetched no cuts, and seeds 10, 11, 13, 15, 17, 19 and 27 were judged only by earlier versions of the judge. Some complaints remain that were not traced. In seed 23, 185 partial
findings do not match: the one that was looked at had lost its cut to retention, as had 28,791 in all. One resolution there was 3.6 s late at Alertmanager. In seed 21, pages came twice behind a backlog of over a minute.

At 5fe7e6b, `promises.py --short --seed 7301` broke nothing. At 600b333, after the fixes, there was time only for `groups.py --seed 40 --seconds 130`, which broke nothing.

### The reproductions, and the checker

All 20 scripts that showed faults at fc11f08 pass at f6a0d66. The four about liars needed one new field in their proxy.

f6a0d66 only takes excuses away. By reading, the simulator's checker was then still looser than guarantees.md in five places:

- After any rollback of the store, an alert's next change is not held to `for`, however much later it comes.
- Its pages are not checked at all over the same span.
- A slow rule has two leases, and not 3 s, after a silent site is heard again.
- It allowed AG.
- Cuts that split a tick at a clone, or whose log has forked, are neither judged nor counted.

### Tests that waited for what is not promised

With a window of 10 s, the traffic of the fleet's tests crosses for 5.0 and 4.4 s, and then for only 2.8 and 1.9 s. Six tests needed a third alert, and
four more would have on a slow machine. They now have a window of 15 s, with which every crossing lasts 5 s, and the harness refuses to time a fault by a shorter one.
The same change made the test of a changing fleet fail, since seven of its eight sites then never cross. It was changed to read the cut that clients hold 3 s after each edit. That was wrong, since a status that does not change keeps its old cut, and it failed in the suite. The test is as it was before, so it still waits for a change that nothing promises.

| Failed now and then | Whose fault | Evidence |
|---|---|---|
| `a_region_fires_waits_and_pages…` | The test's. It asked for a region's status within 100 ms of its label, when a replica's read lease may be older than the label. The guarantees allow that doubt | 4 of 120 runs failed, all there, with SAFE already stored. It now allows 3 s before it sends, and 120 of 120 pass |
| `a_bad_day_with_800_sites…` | The test's. Its 797 stand-ins need up to 0.4 cores on one thread. When that starves, the leader rightly calls them missing | With that thread on a core beside six busy loops, 2 of 2 runs fail. With the whole coordinator there instead, 2 of 2 pass. They now have eight threads. **That is not shown to be a cure**: beside 24 busy loops on four cores one run passed, and one failed for a reason that was not kept |

## A review of the changes to tests and to the checker since f6a0d66

A reviewer who had written none of them read each change to a test, the checker, the simulator's excuses, `checks/`, the plans' marks and guarantees.md.
The question for each was what real failure it would now let through. Seven had an answer, and were narrowed.

| The change | What it let through | Now |
|---|---|---|
| A lost majority excuses lateness | It also kept waits from being judged, so an alert that fired or resolved too soon within 3 s of it passed | It makes no finding, and so ends no wait sooner |
| The same | A whole cut over a duplicate's input, and a window of doubt where a lease is allowed | It hides no site from the coordinators |
| A lone coordinator that has heard no site is excused | One that had heard its sites for up to 2 s, and then lost them for any time | Only if it had heard none, or for under 0.5 s |
| A group's lookup may wait for the leader's view | A 503 that never ended, since no refusal was judged | 3 s of them beside answers for the rule are late |
| A blind recovery before an edit is not judged by the new limit | A false one, which no limit judged | It is judged by the limit of its time |
| A blind recovery may be of the tick that is just ending | A blind status of any age, in place of an alert that was due for one tick | It must have been made in that tick or later |
| A cut is not judged where a clone's log has forked | One that names the only log which has that batch | It is judged |

The first and the fourth have a test that falsifies a record. The other five have none.

**One excuse is new, and stays.** A lone coordinator that starts and hears no site now answers 503, where the checker used to hold it to UNCERTAIN. "What is not promised" already
allowed that, but the table of lateness did not. It is a second exception beside the lost majority, and it is the price of epochs that rise on an emptied store and a slow clock.

**Accepted**, because the old check asked for what the documents do not:

- The page of a removed rule may resolve after the rule is added again. A recovery that nobody could read in an outage may be paged under a later epoch, or be overtaken by the next incident.
- A wait may begin on a duplicate that passes for a site. A region's blind spell counts for its rule. A doubt about lost input runs from when a majority is back.
- A cut of a clone that has been given a log id of its own is not judged if the site has reused its position. An untrue value there would pass, as at any fork.
- The tests that wanted a status from a minority now want none, and the right one within 3 s of the majority's return.
- The model of TCP starts slowly after a timeout, as Linux does. A surge is bounded. No plan gained a mark.

The new judge in `checks/` replaces none. It matches no webhook page in a run in which any was dropped, which is more than the documents excuse.

**The tests that waited for a short crossing** are as strict as before. Added up again from the traffic, every crossing with the window of 15 s lasts 4.9 to 5.1 s, with 2, 3, 4, 6 or 8 sites.
Without the paused site, the other seven are across for 5.9 s or more and back for 4.1 s, and the other 799 are across for 5 s. The tests that keep the window of 10 s wait only for its first two
crossings, unless the machine is over 5 s behind.

## The repeat after the last fixes

A checker who had written none of the product ran this at 72d823e, once each, with no judge, seed or limit changed. **It did not pass**: AN, AO and AP are open.
No SAFE or FIRING was found to be untrue, and no page was lost.

    python3 checks/promises.py --seed 8261 --duration 130       # but its trials in three batches, and then --judge
    python3 checks/groups.py NEW_FOLDER --seed N --seconds 180   # 81, 82 and 83; and 25 for the default 240 s

| Check | Size | Result |
|---|---|---|
| `promises.py`, all 20 trials, on 7 cores (load up to 53) | 106 million records, 419 outages, 279 crossings. The worst delay of a status was 1.87 s | 8 checks failed, all in `partitions` and at one instant (AN). All 59 mutations were caught |
| `groups.py`, four trials | 9.3 million records, 325,000 changes, 113,000 pages, 43 outages, 37 edits, 8 floods | Seeds 81 and 25 broke nothing. 14 checks failed in seed 82 (AO), and 81 in seed 83 (AP) |
| The 20 scripts that showed faults at fc11f08 | | All pass. As they stand, the four about liars exit with 2, because their proxy does not compile. They pass once it sets the field `pieces` |
| AJ, on purpose: a site is killed, `keep_firing_for` holds the partial finding, the leader is killed, the finding turns, and the key fails again | Once on each commit | The second failure pages nobody at 600b333, and pages at 72d823e |

| | Kind | Found |
|---|---|---|
| AN | late page | The leader was cut off from etcd 6 ms after it had published two alerts. Streams had them at once, but it did not page them. The next term began after 3.7 s, and the webhook and Alertmanager heard after **3.9 s**. The machine's worst stall near it was 149 ms. Why the first leader's request failed, and why the takeover took so long, was not traced |
| AO | the judge's, by reading | Twice, as a lone coordinator's links healed, it published partial findings that were across, over the few sites that had reconnected, at a tick up to 1.5 s old. The one that was traced paged, and resolved 0.2 s later. The judge calls them too soon. But the rule of both that were looked at has no `for`, and every value is true at its cut, and the judge lets a site be missing only near its own outage, not when its coordinator is cut off. The judge is unchanged. Still, on-call gets a page for a fleet that was not across |
| AP | late | After a site's restart that overlapped a failover, groups of a rule that silence fires were UNCERTAIN (`too_many_groups`) for about 5 s, though no flood was near. A FIRING came 4.0 s late on the stream. The key that was traced stayed across, and its page stayed open. It looks like AM, but the reason names a site that had not restarted |

Not checked: `storm.py`, floods of AK's size, and all that [`checks/` leaves out](../checks/promises.md#not-checked-from-outside). Trials of 130 s are about half the default.

### The last changes to the checker and the tests

**The checker at 72d823e is looser in one case.** It is right that a blind recovery must not be judged by a later `keep_firing_for`, which is what the old checker did to seed 52442577.
But the later definition now takes every earlier blind recovery on trust, and the earlier one judges it only if the last finding was across and no site is missing.
A falsified record shows the gap: FIRING, UNCERTAIN for another reason, a blind recovery 8 s or so before `keep_firing_for` is over, an edit of `for` alone, and SAFE.
The old checker calls that too soon, and the new one finds nothing. Without the UNCERTAIN between, both catch it. To close the gap, `is_false_blind_recovery` should
judge every blind recovery of an alert that was firing. The change has no test of its own.

**Removing `ReportTooLarge` lets no wrong answer through**, since it was a state that a sweep had to reach, and not a judge. But "no report can be that large" is asserted nowhere:
the simulator now hangs up on such a report without counting it. It should fail the run if the site is honest.

**The test that a flood is ranked once (f04bb1d) is sound**, and changes no earlier assertion. It fails if every request ranks anew (21 rankings), and if a change does not
interrupt the backlog. It still passes if a backlog is never ranked again after a second. Its bound grows by one each second, so it is weak on a starved machine, and it would pass with no lookups at all.
