# The outside check of every promise

**The problem.** Random kills, pauses and partitions had stopped finding bugs, while many were known. Those came from edits, restarts, floods, lost stores and receivers
that misbehave, which `checks/` barely tried. So someone who wrote none of the product listed [every promise](../checks/promises.md), added
[`operations.py`](../checks/README.md#edits-restarts-and-the-runbooks-procedures), and ran the old and the new checks before and after the fixes.

The list has the 83 promises that were gathered at 010f926, word for word, and 13 more (N1 to N13) from a second reading of the requirements and the documents.
Most runs had four or six cores of a busy machine. All are listed here, and none was repeated to make it pass. Someone else, who also wrote none of the product, made the runs from 74d5caf on and reviewed the new judges.

## At b7264784, after the last fixes

Someone who wrote none of the product ran all 40 trials of `promises.py` and `operations.py` and eight runs of the other checks, once each and at their default lengths: 249 million records and 7.1 million checks in the 40.
**Five of the 48 failed.** Four were only late. In `groups.py`, **Alertmanager never heard that one incident of 8 s had fired**, and the webhook fell over three minutes behind.
None of the 48 found a lost record, an untrue cut or an epoch out of order. No judge, limit or seed was changed.

They shared 25 cores, which were over 90% busy for nearly six minutes, and syncs took up to 0.23 s. So lateness may be starvation, but each failure counts.

| Command | Seed | Result |
|---|---|---|
| `promises.py --trial options-failovers` | 9012 | **Late near failovers** (B1, D1, D2, N1): 2 of 324,965 checks of each alert's deadline, by 94 and 237 ms. It is [open](bugs/late-on-saturated-cores.md) |
| `promises.py --trial options-stragglers` | 9013 | **Partial findings were late** (D1, D2): 7 of 30,028 checks. The two that the judge lists were 458 and 30 ms late, each across the loss of a coordinator and a member of etcd. It is [open](bugs/late-on-saturated-cores.md) |
| `promises.py`, the other 18 trials | 9000 to 9019 | Held |
| The mutations, on those records | | All 72 were caught |
| `operations.py --older` 010f926, all 20 trials | 9020 to 9039 | Held, `floods`, both upgrades and the rollback too. Every falsehood that applied was caught |
| `groups.py` | 9040 | **Five judges failed**, nearly all around a restart of every coordinator in a flood. They are below |
| `storm.py` | | **Late at Alertmanager across a kill of the leader** (B1, P1): 155 of 6,075 checks, the first by under 1 ms. The stream was in time. It is [open](bugs/storm-across-a-failover-is-late.md) |
| `silent_flood.py --rule silent` | | **No status for 4.1 s** (O1), as is expected of it. It is [open](bugs/mass-change-is-slow-to-store.md) |
| `firing_flood.py`, `flood_failovers.py`, `silent_flood.py`, `cold_start.py`, `slow_store.py` | | Held. Their worst times were 2.2, 1.8, 0.1, 2.0 and 1.9 s |

Then the reproductions of the bugs that were known at 010f926 ran once, without their controls, and with fc11f08 for the rollback. **All 87 passed.**

### What broke in `groups.py`

Five of that seed's nine rules fire on silence, so its floods made tens of thousands of pages. All three coordinators were killed after some 41,000 changes.

- **No replica answered for 6.6 s after their return, and six changes were up to 3.4 s late** (O1, B1, D1, D2). It is [open](bugs/cold-start-with-a-long-history-is-late.md).
- **A watched key was UNCERTAIN with `too_many_groups`** in four answers just afterward (W4). It is [open](bugs/cold-start-in-a-flood-doubts-watched-keys.md).
- **Alertmanager got only the resolution of one incident** (P1, N2). The key fired on the stream 0.1 s before the kill, and was SAFE 8 s later, just as the new leader began to page. The webhook got both pages, some 160 s late.
  Alertmanager is sent each alert's latest state, so an incident that ends before it has been sent notifies nobody. That cause comes from reading the code. It was no known issue, and [now is one](bugs/short-incident-misses-alertmanager.md).
- **Alertmanager was late in 15 more of 29,007 checks** (P1). Eleven were changes from just before the kill, which took up to 10.3 s. Four were resolutions among a flood's thousands: three took 3.0 to 3.2 s, and one 8.8 s, across a pause of the leader.
  The known issues have the late cold start, but not resolutions that wait behind a flood.
- **The webhook fell up to 194 s behind** (P1, P3, W5), for real keys of the flooded rules too, and up to 24 s for the other rules. It took 50 to 250 pages a second. [The known issue](bugs/late-on-saturated-cores.md) had only 14 s.
  That failed 7,416 of 55,294 checks. Each was a single repeat of an alert that was open at the cold start, which P4 allows, but it came after the 60 s that the judge allows for one.
  What came was otherwise true and in order. But 25,644 pages had yet to come when the run ended, so the record cannot show that none of those was lost.

To tell whether the latest fixes were to blame, that seed was run once more at e27d5a00 and once at b7264784, side by side on two cores each. The first result stands, and both of these failed too.

| | e27d5a00 | b7264784 |
|---|---|---|
| Late changes on the stream | 3, one of them by 0.8 s long after the cold start | None |
| No answer after the cold start | 5.2 s | Under 3 s |
| Failed checks of the webhook | 7,120 | 7,095 |
| Failed checks of Alertmanager | 8 | 7 |

A third pair of runs, on three free cores each, failed too. Both builds delivered some 64,000 pages at the same pace, and failed 714 and 386 of the webhook's checks. No replica answered for 3.2 and 3.4 s.
b7264784 also had one late resolution at Alertmanager, and [a moment of needless `filling`](bugs/edit-of-a-setting-doubts-firing-keys.md).

So the backlog, the late resolutions and the slow cold start are older than those fixes. Neither run was searched for an incident that Alertmanager missed, but the code that picks what it is sent has not changed in that respect since e27d5a00.
The other four failures were all seen at da4692e5, and were no smaller there. One run cannot rule out that a later change to the leader's orders or rounds adds to a delay.

`fleet_failovers.py --loss 1 --apart 70 --customers 10000 --rate 1000` ran afterward, once, with the machine to itself. None of 906 cuts was wrong, but **2 of 20 failovers were late**, both while the run had saturated the cores.
A plain alert was 1.4 s late after the leader was cut off, and 1.9 s late after it was killed with a member of etcd. The run before it had none, and one run cannot say whether a later fix is to blame.
Its other forms, `odd_input.py`, the reproduction of a storm that deposes the leader, and the checks by hand were not run.

## At e27d5a00

A ninth person, who wrote none of the product, ran all 40 trials of `promises.py` and `operations.py` and eight runs of the other checks, and wrote a recorder and an exact oracle of their own.
Their six cores were full for much of the time. No judge in `checks/` was changed. The mutations of `promises.py`, and `fleet_failovers.py`, were not run.

| Run | Seed | Result |
|---|---|---|
| The 40 trials, `groups.py`, `storm.py` and six more | 8000 to 8047 | 47 of 48 held. `silent_flood.py --rule silent` had **no status for 5.3 s** (W5, O1), as is expected of it. It is [open](bugs/mass-change-is-slow-to-store.md) |
| Their own recorder, with four sites and 200 to 2,500 records a second | 8100 to 8122 | **Six new bugs**, which are below. Seed 8108 failed in its set-up |
| The reproductions of the bugs that were known at 010f926 | | 84 passed. One of those first failed in its set-up, on full cores, where the coordinator did not start again in time, and passed when it was run again. Three were not run: two of a lying site, and one of a rollback |
| 55 reproductions by [the first testers](testers.md) | | 42 passed. **13 still showed bugs that were known to be open** (B3, E1, L4, T1, R2, P2, P6, I5, O1, O2, N9) |
| By hand: five administrators who made 1,079 edits through failovers, the replacement of a member of etcd, and the encodings | 8200 | Held |

The recorder had 23 formulas, and made random edits of rules, fields and the fleet during kills, pauses, cuts, cold starts, power losses, full, old, wiped and damaged disks, steps of clocks and 2% loss.
It used wire versions 3 to 6, sites of 010f926, a webhook that refused, and a real Alertmanager. Two runs lasted 32 minutes, with windows of over 10 minutes.
It is not part of the project. Its judge was mended along the way, allows 0.5 s of slack and was not tested with mutations, and only a sample of its other complaints was read. Those were its own mistakes, or [leads](testers.md#leads-that-nobody-followed).

| Bug | Promises | Now |
|---|---|---|
| [One more decimal place paged for a short burst](bugs/more-decimals-page-falsely.md) | B5, C1, D4, P1, P9 | Open in part |
| [A rule's SAFE named a cut on which a key was across](bugs/rule-is-safe-on-a-cut-with-a-key-across.md) | B5, C1, D4, W1 | Open |
| [A SAFE named another region's cut](bugs/safe-names-another-regions-cut.md) | B5, C1, W1 | Open |
| [A healthy key was paged beside a full site](bugs/flood-pages-a-healthy-key.md) | D4, W4, P1 | Open |
| [A fresh stream left out a rule that had just been edited](bugs/fresh-stream-after-edit-omits-rule.md) | E3 | Fixed |
| [A calm key kept a reason that was over](bugs/calm-key-keeps-a-stale-reason.md) | W1, R1, R4 | Open in part |

No run lost an acknowledged record or a page, but for the reproductions of open bugs. None reached B6, W6, N4 to N6, N8 or N13.

## At da4692e5

An eighth person, who wrote none of the product, ran all 40 trials of `promises.py` and `operations.py` and eight runs of the other checks, once each and at their default lengths: 228 million records, and 6.5 million checks in the 40.
**Six of the 48 failed.** Five were late or in needless doubt, and one failed by its judge's mistake. None of the 48 found a lost record, a lost page, an untrue cut or an epoch out of order. Nothing was run again, and no judge was changed.

All but `long-window-edits` shared 31 cores for six minutes, and shared them with CI for the first three. The cores were mostly over 90% busy for two minutes, the host took away up to 23% of their time, and syncs took up to 0.56 s.
So lateness may be starvation, but each failure counts.

| Command | Seed | Result |
|---|---|---|
| `promises.py --trial options-failovers` | 7012 | **Late across failovers** (B1, D1, D2, D5, W1, N1): 8 of 5,080 checks of the plain rules, the worst after 3,369 ms, and 1,488 of 336,743 checks of each alert's deadline, some by 1.5 s. It is [open](bugs/late-on-saturated-cores.md). That trial was late at 1551cbac too |
| `promises.py --trial options-stragglers` | 7013 | **Late** (D1, D2, P1): 57 of 251,547 checks of alerts, with a recovery after 4,036 ms; two of partial findings, the first after 3,217 ms; and eight pages at the webhook, all of which came within 4.7 s. It is [open](bugs/late-on-saturated-cores.md) |
| `promises.py --trial maintenance` | 7018 | **One of 3,910 checks of pages failed** (P1). Alertmanager had been told in 90 ms, and [the judge confused two alerts](bugs/check-confuses-a-joined-alert-with-the-next.md) |
| `promises.py`, the other 17 trials | 7000 to 7019 | Held |
| The mutations, on those records | | All 72 were caught |
| `operations.py --trial floods` | 7026 | **The webhook fell behind the flood** (P1, P3, W5): 25 of 238 checks, all of the flooded rule, by up to 14.3 s. Every one of those pages came. It is [open](bugs/late-on-saturated-cores.md) |
| `operations.py --older` 010f926, the other 19 trials | 7020 to 7039 | Held, both upgrades and the rollback too. In all 20 records, every falsehood that applied was caught |
| `storm.py` | | **Late across kills of the leader** (B1, D1, P1, O1), which is [open](bugs/storm-across-a-failover-is-late.md). The first late customer fired after 3,381 ms. 6,000 of 6,075 checks of Alertmanager failed, one after 11.5 s, and no replica answered for a customer for 6.8 and 4.7 s. **An edit of a setting also put all 6,025 firing keys in doubt** (D3, R1), which is [new](bugs/edit-of-a-setting-doubts-firing-keys.md). Together those failed 7,025 of 30,100 checks of the stream |
| `silent_flood.py --rule silent` | | **No status for 4.6 s** (O1), as is expected of it. It is [open](bugs/mass-change-is-slow-to-store.md) |
| `groups.py` | 7040 | Held |
| `firing_flood.py`, `flood_failovers.py`, `silent_flood.py`, `cold_start.py`, `slow_store.py` | | Held. Their worst times were 1.8, 2.5, 0.3, 2.2 and 1.0 s |

`odd_input.py` ran afterward, on a core of its own. **All four of its cases failed**, as is expected of them, and all four controls held.

| Case | Result |
|---|---|
| `last-variable` | 100 misses left their rule SAFE (I5, D4). It is [open](bugs/log-format-last-variable-takes-the-rest.md) |
| `split-batch` | The site took 950 of 1,000 lines (I5). It is [open](bugs/tail-dies-on-413.md) |
| `otlp-nan` | The site accepted 100 errors, and their rule was SAFE (I1, D4). It is [open](bugs/otlp-backlog-counts-as-new.md) |
| `rules-test` | `rules test` said SAFE where the fleet said UNCERTAIN (O5). It is [open](bugs/rules-test-passes-blind-rule.md) |

## At 1551cbac

A seventh person, who wrote none of the product, ran all 40 trials of `promises.py` and `operations.py` and eight runs of the other checks, once each and at their default lengths: 240 million records, and 7 million checks in the 40.
They were packed too tightly. Their six cores were full for 16 of the 27 minutes, so lateness may be starvation, but each failure counts. Six of the 48 failed, and one mutation was missed. `fleet_failovers.py` was not run.

| Command | Seed | Result |
|---|---|---|
| `promises.py`, all 20 trials | 6000 to 6019 | **`options-failovers` was late** (B1, D2). One key's SAFE came after 3,123 ms, once every node had been killed, while syncs took up to 0.26 s. It looks like [the cold start on busy cores](bugs/cold-start-with-a-long-history-is-late.md), and was not traced. The other 19 held |
| The mutations, on those records | | **One of 72 was missed**, by a gap in the judge, which is below |
| `operations.py --older` 010f926, all 20 trials | 6020 to 6039 | **`lone-power-losses` failed** by the judge's mistake, which is below. The other 19 held, both upgrades and the rollback too |
| `storm.py` | | **Late across kills of the leader** (B1, D1, P1): 387 of 30,100 checks of the stream, the first after 3,011 ms, and 3,575 of 6,075 of Alertmanager. It is [open](bugs/storm-across-a-failover-is-late.md) |
| `firing_flood.py` | | **Three of another rule's eight pages were late** (W5, P1), the worst after 4.7 s. That was no known issue, and was not traced |
| `slow_store.py` | | **No replica answered for 3.3 s** (O1). It was not traced |
| `silent_flood.py --rule silent` | | **No status for 3.6 s** (O1), as is expected of it. It is [open](bugs/mass-change-is-slow-to-store.md) |
| `groups.py` | 6040 | Held |
| `flood_failovers.py`, `silent_flood.py`, `cold_start.py` | | Held |

Some were run again to tell starvation from bugs. The first results stand. `firing_flood.py` held (2.0 s), as did `slow_store.py` twice (1.5 and 1.4 s), `storm.py`, `options-failovers` (seed 6412) and `groups.py` (6301 and 6302).

### Two checkers that were not kept

The same person wrote two more checkers, which are not part of the project: one judged 23 randomly edited rules from raw records, sent in four encodings through kills, pauses and full, failing or slow disks,
and the other judged four administrators at once, resumed streams and tickets through kills and pauses of the coordinators and etcd. Neither was tested with mutations. Five of their 11 runs held, and two more failed only by their own mistakes.

| Seed | Result |
|---|---|
| 6101, 6103, 6104, 6106, 6202 | Held |
| 6102 | **Three batches that a site had refused were counted** (S2), and so 1,068 cuts, 273 pages and 17 look-ups were untrue (C1, B5, P9, C5, D4). **One fresh stream lacked alerts that were firing** (E3). Short scripts reproduced both |
| 6105, with sites of both releases | **Nine answers were UNCERTAIN for a wrong or doubtful reason**: `filling` where `lacks_field` was right, and `short_log` for over 10 s after an edit, although the log was minutes old. Neither was traced. Three more complaints were the checker's mistakes |
| 6107 | **One answer said `filling` where `lacks_field` was right** |
| 6200 | **A missing site's ticket came after 10.6 s and not 5 s** (P8, N1), across a takeover. That was not reproduced, but the search for it found that [a takeover restarted `uncertain_for`](bugs/takeover-restarts-uncertain-for.md) |
| 6100, 6201 | 38 complaints and one, all by the checkers' mistakes. The first record held once the oracle was mended |

A partial finding with `lacks_field` is taken over the known part of the window, and was across where the whole window was not. That looks intended, but C1 has no such exception.
No run reached B6, D8, W6, W7, P5, I5, K2, X1 to X3, X5, O3 to O5, or N4 to N13.

### Two changes to the judges

They were made by someone other than the person who ran the checks.

- **No judge looked at the pages of the rules that a trial adds.** That is why "nothing is paged after a lost store" was missed in `lost-stores`. Its three standing rules were open before the first loss, and never SAFE for 3 s between two losses,
  so they were owed nothing more. The pages that were owed belonged to added rules. `each_group_and_partial_finding_is_paged` now judges those too, unless an edit may have removed the rule within the 3 s.
  It makes 140 checks in that record, where it made 110. None of 21 records fails it, and it catches the mutation in all six that lose a store. A record in which no page at all is owed after a loss would still be reported as a miss.
- **`one_incident_is_one_page` refused a repeat that P4 promises.** A lone coordinator lost power just after it had stored two keys' FIRING. Once it was back it sent their pages, 1.44 s after the blackout began, and about 0.1 s later a repeat of each with a new `id`.
  pages.md at 010f926 asks for both: each page comes "across any number of failovers", and after a cold start "what still fires is paged again, with a new `id`". The judge took a page for the original only if it came within 1 s of the blackout's start.
  That limit is unchanged. One repeat may now also follow an incident's first page at the webhook if a stream shows that the page's change was made before the blackout.
  Two new falsehoods must be caught: a second repeat after such a page, and a repeat of a first page that was made after the blackout. Both are, in all seven records with a blackout, and none of the 20 records fails that judge.

## At 76a9b6d7

A sixth person, who wrote none of the product, ran all 42 trials once, with fresh seeds and at their default lengths: 270 million records and 8.3 million checks. They shared 14 cores that were up to 96% busy, and syncs took up to 0.26 s.
Forty held, and two broke a promise. No record or page was lost, and no wrong status was served, but one cut was untrue.

- **A grouped rule's own FIRING named a cut on which no key was across** (C1, B5, D4), for 22 ms, in `options-failovers`. A story now shows it, and it has since been [fixed](bugs/rule-fires-on-a-cut-with-no-key-across.md).
- **No replica answered for 3.12 s after every coordinator had restarted, and 13 changes were late** (B1, D1, O1), the first by 0.37 s, in `groups.py`. It is [open](bugs/cold-start-with-a-long-history-is-late.md).

| Commit | Command | Seed | Result |
|---|---|---|---|
| 76a9b6d7 | `operations.py --older` 010f926, all 20 trials, with `long-window-edits` | 5600 | Held, both upgrades and the rollback too. Every falsehood was caught |
| 76a9b6d7 | `promises.py`, all 20 trials | 5600 | **`options-failovers` had one untrue cut.** The other 19 held |
| 76a9b6d7 | `groups.py` | 5601 | **Two judges failed, after one cold start.** Its other judges found nothing, in four floods |
| 76a9b6d7 | `storm.py` | | Held |

The mutations of `promises.py` were tried on five records only: `failovers`, `ambushes`, `lone-groups`, `slow-rules` and `clocks`. All 195 that applied were caught. No judge was changed, and the checks by hand were not repeated.

## From c576ea75 on

A fifth person, who wrote none of the product, ran all 42 trials at c576ea75 with fresh seeds: 265 million records and 8.4 million checks. Each had its default length, on six cores that were often full, beside a disk whose syncs took up to 0.2 s.
No record or page was lost, and no wrong status was served. Three trials missed a deadline. Of 44 later runs, two of `groups.py` broke a promise.

- **One rule's mass change held up every rule** (B1, W5, O1, P1, P2), in `groups.py`. Replicas answered 503 for 9 s, changes were up to 7 s late, and what fired was paged again. That is [fixed](bugs/mass-change-holds-up-other-rules.md) for the other rules, and [open](bugs/mass-change-is-slow-to-store.md) for the flooded one.
  That record also has a resolution that Alertmanager got 2.8 s late, and one 0.4 s late, each near the loss of a coordinator. Those were not traced.
- **A watched key was UNCERTAIN after a cold start in a flood** (W4), in `groups.py` at de9477f5. It is [open](bugs/cold-start-in-a-flood-doubts-watched-keys.md).
- **Calm keys were UNCERTAIN for 0.1 s** (W4) in both of those runs. The first was [as their rule stopped firing](bugs/calm-key-is-doubted-as-its-rule-stops-firing.md), and both came before that fix. The second was in one region while the rule fired on, which that fix should cover too. No run has shown that it does.
- **No replica answered for 3.5 s after a cold start** (O1), in `groups.py` at 7b2f9016. A site was paused, an edit came at once, and the first commit had 10,000 changes, so it was put down to the mass change. Half of it was [the cold start itself](bugs/cold-start-with-a-long-history-is-late.md).
- **A recovery was 136 ms late** (B1, P1) in `leader-without-etcd`, 1.9 s after the leader was cut off, while syncs took 0.15 s. It was not traced further.
- **A key's recovery was 63 ms late on the streams** (D2) in `options-failovers`. It was made 1.2 s before its deadline, among 132 changes at a takeover, and the streams were read at 8 ms a change. The recorder is one process, and is probably to blame.

| Commit | Command | Seed | Result |
|---|---|---|---|
| c576ea75 | `operations.py --older` 010f926, all 20 trials, with `long-window-edits` | 5400 | **`leader-without-etcd` was late once.** The other 19 held. Every falsehood was caught |
| c576ea75 | `promises.py`, all 20 trials | 5400 | **`options-failovers` was late once.** The other 19 held. All 72 mutations were caught |
| c576ea75 | `groups.py` | 5401, 5402 | **The first broke five judges.** The second held |
| c576ea75 | `storm.py` | | Held |
| c576ea75 | `operations.py`: `edits-and-restarts`, `floods`, and four trials of lost stores | 5402 | Held |
| c576ea75 | `promises.py`: `failovers` and `lone-groups`, with 1% of the packets of links and of etcd's members dropped | 5400 | None of 80 crossings took over 1.5 s. **`lone-groups` failed** by the judge's mistake, which is below |
| de9477f5 | `operations.py`, 13 trials; `promises.py`: `ambushes`, `lone-ambushes`, `lost-stores`, `disasters`, `options-stragglers` | 5403 | Held |
| de9477f5 | `groups.py` | 5403 | **23 answers were UNCERTAIN without cause.** Its other judges found nothing |
| de9477f5 | `promises.py`: `ambushes`, `lone-ambushes` | 5405 | Held |
| 7b2f9016 | `operations.py`: both upgrades, `rollback`, `floods`, `edits-and-restarts`, `power-losses`, and four trials of lost stores | 5405 | Held |
| 7b2f9016 | `promises.py`: `lost-stores`; `ambushes` and `lone-ambushes` | 5405; 5406 | Held |
| 7b2f9016 | `groups.py` | 5405 | **No replica answered for 3.5 s after all had restarted.** Its other judges found nothing |

### Changes to the judges

Nobody else has reviewed these yet.

- **No judge asked for the page of a partial finding that lasted under 3 s.** So "a partial finding is not paged" could be missed in a record that had no longer one. `no_page_of_a_partial_finding_is_lost` now asks for each at the webhook, and found all 409 in the whole run. It has a mutation of its own.
- **Three mutations could change a record without making it false**, and were then reported as missed: that one, "a wait is not shown", and "a page comes again after its resolution". Each now picks something that was owed.
  None of them was missed in 30 earlier records. "Keep firing for is a lease short", which was missed once at 74d5caf, was not missed again, and is unchanged. `--short` runs no mutations, so none of this could fail `test.sh`.
- **A race could fail `--short` now and then.** A status lasted 2,994 ms by the leader's clock and 3,012 ms on the stream, so the judge took it to have lasted 3 s. Alertmanager had its resolution 0.3 ms before that deadline, and was blamed.
  Two beats are just 3 s, so this is no rare length. The judges of plain rules' pages now go by the time of the next change, as that of groups' pages did. That drops 2 of 73 checks in `failovers`, and their three mutations are still caught.

### The other promises, by hand

These were tried at c576ea75, on three to six real sites under a light load, by scripts that were not kept. The last row is from de9477f5.

| Promises | What was done | Result |
|---|---|---|
| X1, X2, X5 | 230 pairs of a call and a token; links with no certificate, another name, another role and another authority; a renewal, a revocation and signed webhooks | Held. The revoked link closed in 0.07 s. etcd's TLS was not tried |
| X3, X4 | 1,379 of one site's messages were garbled, cut short or replaced by old ones, in three runs | The other sites' rules were never late or in doubt. One term ended, which the threat model allows |
| O3 | Two members of etcd were replaced, and then etcd was filled and mended | Held. It gave 503 while full, and paged 0.1 s after the mending |
| P5 | 70,000 pages for a webhook that refused, a kill of the leader, and then a new receiver | Each receiver ended with exactly what fired |
| K2 | A site started up to an hour off with no coordinator, on its own disk and on an empty one | Held. A reboot was not tried |
| N3 | Two segments that a checkpoint covered were damaged or removed | Logged and counted, and the sum was exact |
| W6 | 2.7 million keys of 256 bytes | The site peaked at 125 MiB |
| W7, N5 | Messages for each site and second | 0.111 when calm. 1.3 in a storm's first minute, which its burst allows, and then 0.67. Viewers added 0.44 and 0.46 over 40 s, burst included, and 0.400 over 150 s at de9477f5 |
| N7, N8, N9 | A dry run and the warnings; a silence and the watchdog at a real Alertmanager; labels through an edit; blame | Held |
| N12, N13 | Wire versions 3, 5 and 6 in one fleet, and a greeting of version 2; coordinators 80 ms apart with the default setting | Held |
| O4, O5 | The dashboard in Chromium; the same records for a fleet, `rules test` and `backtest` | Held |
| R3, R5, S2, L4, I5, C5, E4, N4, N6, N10, N11 | As [before](#tried-by-hand) | Held |

The first script for W7 and N5 forgot their bursts, and complained. That for X2 hung once, as it did not expect the admin token to be good for reading as a browser's password. B6 needs 800 sites, and was not tried.

### The documents, against 010f926

No row of guarantees.md is weaker, and the 83 promises of the list are word for word as they were. Other documents allow more than they did. Each of these is the cost of a fix.

- A storm under a long `for` may take 0.33 messages a second, where it had 0.16 (W7).
- Pages may overtake one that a webhook refuses, or leave beside one that it hangs on, and a repeat need not follow its original directly (P3, P4).
- A rule with over 1,000 changes waiting may have its pages held for longer (P1). A backlog is also thinned at 64 MiB, and loses whole incidents that are over (P5).
- The 250 ms within which the store must have confirmed a leader that pages grows while the store is slow (P6).
- One site can make what is across UNCERTAIN once in a term, by saying that the store has lost an alert (X3).
- A group with errors and no successes is UNCERTAIN, and no longer SAFE (C3).

api.md still said that a key's cut names batches which its value leaves out, and three documents sent readers to old lists of the open defects. Those are mended.

## From 08046af on

A fourth person, who wrote none of the product, ran 41 trials at 08046af with fresh seeds, and some again after later fixes. Each had its default length, on six cores of a busy machine. No record was lost, and no status was wrong.
At 08046af four failed, one of them by the judge's mistake.

- **A backup's resolution closed a page while its rule was UNCERTAIN** (D4, P2, P4), in `lone-ambushes`. That was known, and is [fixed](bugs/backup-resolves-while-uncertain.md) since da6c5a17.
- **A storm across a kill of the leader reached Alertmanager late** (P1), for 1,250 of 6,075 checks, the first after 3.6 s. Every status was in time. It is [open](bugs/storm-across-a-failover-is-late.md).
- **One customer's resolution reached Alertmanager 4.05 s after its status** (P1), in `groups.py`. It came behind some 4,000 alerts that a flood had fired in the same rule. The stand-in takes about 2,000 a second, so it may be partly to blame.
  It was not traced further, and is probably [the lateness of pages in a flood](bugs/pages-are-late-in-a-flood.md).
- **Keys fired after up to 5.35 s if the leader was cut off from the sites** (B1, D1). No trial showed that this time. A story did, while an earlier failure was being traced, and it is [fixed unless the names are many](bugs/key-is-late-after-an-edit.md).

| Commit | Command | Seed | Result |
|---|---|---|---|
| 08046af | `operations.py --older` 010f926, 19 trials | 5200 | Held, both upgrades and the rollback too. Every falsehood was caught |
| 08046af | `promises.py`, all 20 trials | 5200 | **`lone-ambushes` broke a promise. `duplicates` failed** by the judge's mistake, which is below. The other 18 held |
| 08046af | `groups.py` | 5201 | **One of 37,554 checks of Alertmanager was late.** All else held |
| 08046af | `storm.py` | | **Late at Alertmanager.** Its other 15 judges found nothing |
| 4c3fe7f2 | `operations.py`: both upgrades, `rollback`, `restored-store`, `empty-store`, `floods`, `edits-and-restarts` | 5202 | Held |
| 4c3fe7f2 | `promises.py`: `options-partitions`, after the fix for the late key | 5103 | Held |
| 7cdb0678 | `operations.py`: `upgrade`, `rollback`, `restored-store` | 5203 | Held |
| 7cdb0678 | `promises.py`: `ambushes` and `lone-ambushes`, after the fix for the backup's resolution | 5102, 5200 | Held |
| 2495329b | `operations.py`: both upgrades, `rollback`, `restored-store`, `lone-restored-store`, `empty-store`, `floods` | 5204 | Held |

A seed does not fix the scheduling, so those three repeats may not have met their cases again. `long-window-edits` and most mutations of `promises.py` were not run.

### Two changes to the judge of pages

Both are in `each_group_and_partial_finding_is_paged`, and nobody else has reviewed them yet.

- **It was blind from the first lost store to the end of a trial.** That is why "a partial finding is not paged" was missed, with seed 5101 and probably before. In that record it made 30 checks, and now makes 240.
  It resumes with each alert's next finding. Only the webhook may keep a page from before the loss, since it cannot be asked what it holds. Of 17 records with a lost store, none fails the stricter judge.
  The old judge missed that falsehood in 14 of them, and the new one in one. A finding that lasts under 3 s is still not judged, which probably explains that one. A new falsehood, "nothing is paged after a lost store", is caught in all 17, and by the old judge in none.
- **It wanted a page kept open that must resolve.** A partial finding was across, a new leader restated it while `keep_firing_for` held it, and it then turned back over the same sites. [That ends the incident](../docs/reference/pages.md#one-incident-one-page),
  as `groups.py` has always judged. This judge had forgotten the sites at the restatement. It now demands the resolution. The record of `duplicates` passes, five others are judged as before, and pages that are removed from four of them are still caught.

## From 928f132 on

A third person, who wrote none of the product, ran every trial at its default length, on six cores of a machine whose disk other work shared. Each trial was started and judged by itself.

- **A backup with pages waiting resolves a later incident at the webhook** (D4, P2, P4). `ambushes` showed it at 8976d67, where the alert was firing, which is [fixed](bugs/backup-repeats-a-resolution.md). At 4e9b89a the rule was UNCERTAIN, which is [fixed too](bugs/backup-resolves-while-uncertain.md). The older judges excuse any repeat after a lost store.
- **A grouped rule's own partial finding was untrue for 20 to 200 ms** (C1). No checker judged the side of that cut, so `promises.py` now adds up the batches that it names. In a trial whose every fault is a site that returns on an old disk,
  one of 259 such cuts was untrue at 010f926: the rule said that nothing was across, and the next epoch had a key at ten times its limit on the same cut. No later run of real processes met it, but the simulator, asked for the same contradiction, had it in 2 of 600 seeds at 8976d67.
  The rule's doubt was published while its keys were still open. It has since been [fixed](bugs/own-finding-comes-before-its-keys.md).
- **A site that restarted on a full disk made its rules SAFE for a lease, and resolved their pages** (L4, D4). It was found by hand at 928f132, and the same steps held at 05e9f1e.
- **A storm across a kill of the leader is still late** (B1, D1, P1). At 928f132, 3,730 of 30,100 checks failed, the first by 0.9 s. At 4e9b89a, 1,768 did, the first by 7 ms, and the first that Alertmanager heard was 1.5 s late. Other trials shared the cores both times.
- **`groups.py` was late twice just after an edit of another rule** (D1, R1), at 928f132. A partial finding was published 1.8 s after its cut, and 125 ms late. An alert was 1.1 s late when the leader was then paused. Neither was traced, and the next seed held at 4e9b89a.
- **A key fired 180 ms late while the leader was cut off from sites** (B1, D1), once, in `options-partitions` at 05e9f1e. It too came just after an edit of another rule, and all three are [open](bugs/key-is-late-after-an-edit.md).
- **A slow disk under etcd failed nine trials** at 928f132 and 8976d67, with 503 for seconds on end, and pages seconds late. Since [its fix](bugs/slow-etcd-disk-stops-statuses.md), one has failed, by 0.4 s, and the others held through syncs of up to 0.8 s.
- At 928f132 untouched rules did not fire while the store lacked an edit, and `floods` put old keys in doubt. Both have held since their fixes.

| Commit | Command | Seed | Result |
|---|---|---|---|
| 928f132 | `operations.py --older` 010f926, all 20 trials | 5100 | **7 broke a promise**: `floods`, and on a slow disk `runs-of-edits`, `edits-and-restarts`, `rolling-restart`, `restored-store`, `restored-under-a-leader` and `receivers-refuse`. No record was lost |
| 928f132 | `operations.py --trial leader-without-receivers` | 4110 | Held |
| 928f132 | `promises.py`, all but `lone` and `lone-ambushes` | 5100, 4101, 4102 | **12 of 18 failed.** `lost-stores`, `lone-short`, `disasters` and `ambushes` did not fire while an edit was lost. Eight failed only beside the check's own two faults, which are below |
| 928f132 | `groups.py`; `storm.py` | 5101 | **Both were late** |
| 010f926, 928f132 | The trial of old disks | 5100 | **C1 broke at 010f926.** Both also failed beside the check's own stalls |
| 8976d67 | `promises.py`: `lone-short`, `lost-stores`, `lone` | 4101, 4102, 4103 | Held, through seven lost edits |
| 8976d67 | `promises.py`, eight trials and that of old disks | 5101 | **4 broke a promise**: `ambushes`, and on a slow disk `duplicates`, `options-partitions` and the old disks. `disasters`, `lone-ambushes`, `lone-groups`, `clocks` and `options-failovers` held |
| 8976d67 | `operations.py`, the four trials of an empty or restored store with a cold start | 5101 | Held |
| 4e9b89a | `operations.py --older` 010f926, 16 trials | 5102 | Held, and every falsehood was caught |
| 4e9b89a | `groups.py`; `storm.py` | 5103 | The first held. **The second was late** |
| 4e9b89a | `promises.py`: `ambushes`, `failovers`, `lost-stores`, `maintenance`, `slow-rules` | 5102 | **`ambushes` broke a promise.** So did `maintenance`, on a slow disk: a recovery was 0.4 s late, and once no replica answered for 3 s. The other three held |
| 05e9f1e | `operations.py`: `edits-and-restarts`, `floods`, `upgrade`, `rollback`, `lone-power-losses` | 5103 | Held |
| 05e9f1e | `promises.py`: `duplicates`, `options-partitions`, `long-window`, and `--short` | 5103 | **`options-partitions` was late once.** The others held (`--short` with its own seed) |
| 8ac7868 | `promises.py`: `ambushes`, after the fix for the backup's resolution | 5101, 5102 | The first held. **The second failed again** in the same judge |

### What was changed in the check

- **A lost edit.** The judges demanded SAFE while the store lacked an edit, which the product must not say. Now, while the edits, backups and losses in a record prove such a lack, `store_behind` is required in place of SAFE, and is refused at any other time.
  FIRING and its pages are owed as before, no page may resolve, and a ticket must be open. A rule that is added meanwhile need not be decided, but may not be SAFE. An administrator follows the runbook after 15 s, and draws nothing from the seed.
  These judges fail 928f132, and catch nine falsehoods of their own.
- **A key that returns during a flood** may be UNCERTAIN in `operations.py`, as W4 has always allowed. One that never left may not, and a falsehood shows that.
- **The recorder stalled itself.** At the default length, Python's search for garbage stopped every client for up to 7 s, and answers were recorded late. It is turned off, and the worst such stall since was 0.4 s.
- **A trial's clock began before its clients.** On busy cores the batches took 4 s to make, and the empty window was held against the product. A trial now begins with its first batch.

The older mutations of `promises.py` were not run on these records. [The second review](review-of-the-stricter-checker.md#a-second-review) covers the earlier changes to the judges.

### Tried by hand

`checks/` judges none of B6, D8, S2, E4, L4, C5, W6, W7, R3, R5, P5, I5, K2, X1 to X3, X5, O3 to O5, or N3 to N13. These were tried on real processes, by scripts that were not kept.

| Promises | What was done | Result |
|---|---|---|
| R3, R2 | Firing rules were removed and regrouped eight times, just before a kill of the leader or of all coordinators, with the webhook refusing, or with a site away | Held at 928f132 |
| R5 | Five clients made 764 edits with keys and `If-Match`, through 12 kills and pauses of the leader | Held at 928f132: each took effect and was logged once |
| S2, L4, N4 | A site's disk filled under an open page, and the leader and then the site restarted. Two sites got only late records | **L4 broke**, as above. All held at 05e9f1e |
| I5 | 71,000 lines, through some 50 kills of `tail`, 39 rotations of both kinds, gzip, and 22 restarts of the site | Held at 8976d67 and 05e9f1e |
| C5, E4, N6, N10, N11 | A group's count, the gaps between comments, `status --check`, an undeclared field on disk, and the replicas' metrics, once or twice each | Held at 05e9f1e |

Four first attempts complained by the scripts' own mistakes: equal edits that are rightly accepted twice, a stale exact value, good records that ended an incident, and a batch that had become late while the disk was full.

## What the runs from 74d5caf to 0e0628f found

- **A store that loses one edit leaves every rule UNCERTAIN until an operator acts** (B1, D1, D3, D4, D5, R1). The trials of `promises.py` sometimes add a rule and then restore or wipe the store, and no operator comes.
  `lost-stores`, `lone`, `lone-short` and `lone-ambushes` failed at 74d5caf. In the first, nothing fired again, and 1,659 of 2,099 checks of the 3 s failed. 010f926 holds `lost-stores` and `lone-short` on the same seeds,
  so this is new: it is the price of [not wiping the sites' rules](bugs/new-store-wipes-rules.md). The judges ask only what the list promises, so they were not changed, and `promises.py` will often fail on it.
  Since 884b936 untouched rules page as partial findings, and the rest [is still open](bugs/lost-edit-doubts-every-rule.md).
  At 0e0628f the same seed showed those pages, and failed the same judges. It also failed once on `audit` (C2): the sites refused to audit a cut, since they had never run the configuration that it named.
- **An old store resolved a page in Alertmanager during its incident** (D4, P2). The backup remembered an earlier incident of the same rule as resolved, and the pager sent that resolution again.
  It is in the record of `lone-short` at 74d5caf, 0.1 s after the judged part ends, and was found by reading that record. d404644 is the fix, and no run here has met the case since.
- **A slow disk under etcd takes the API down, and delays pages** (B1, P1, O1). For some 20 s of one run, each `fsync` of the machine took 100 to 360 ms. In six trials every replica then answered 503 for up to 12 s,
  and pages were up to 8 s late, though streams kept their deadlines. To isolate it, `strace` added 190 ms to each of etcd's syncs for 25 s. The longest time with no answer was 7.8 and 6.0 s at 010f926,
  and 24.4 and 22.4 s at 5a3b292. So it is an old weakness that has become worse. A read of the store is given 250 ms. Why more of them now miss that was not traced.
- **A resolution reaches Alertmanager 0.3 to 0.6 s late when the leader gives way** (P1). `leader-without-receivers` showed it in both runs at 5a3b292, beside stalls of up to 0.3 s. From reading, the new leader takes the
  resolution for sent until it has listed Alertmanager's alerts.
- **Over 32,768 unwatched keys at one site still put old keys in doubt** (W4, D2, D3), and a slow alert was up to 1.8 s late. The smaller floods at three sites no longer do. This is [a known issue](bugs/flood-at-several-sites-doubts-all.md).
- **The webhook fell behind a flood's 900 pages** (P3). With ten trials at once it took about 40 a second, where it had taken 200 at 4d126f5, and had not caught up when the trial ended. It was late with five trials at once too.
  The stand-in shares its process with the load, and with four trials at once, at 0e0628f, it took up to 400 a second and was in time. So this is probably the check's own slowness.
- One page was 21 ms late after the cold start of `restored-store`, with ten trials at once. It was not traced.

## What was broken at 3369c8e

The first of these was then fixed by a62c41e, and both of its trials held at 4d126f5. The second was still there, and the third was not run again.

- **After an empty store, a failure is SAFE and its page resolves** (D4, P2, N1). The store is wiped while a rule with `for` fires that the coordinators' flags do not have.
  Ten seconds later an operator applies the same rules again. The failing customers are then SAFE for the whole `for`, Alertmanager is told that they have resolved, and they page again.
  The trials `empty-store` and `lone-empty-store` showed this, or a part of it, in all six runs since 7a8d7b9. No record is lost any more.
- **A flood puts every old key in doubt** (W4, W5, D2, D3). Three sites each turn away 12,000 made-up keys. Every customer is then UNCERTAIN until the flood has left the window,
  and an alert with a long `for` is late, by 0.5 s to over 4 s. From reading, the cause is that `KeySet::union` gives up at 32,768 keys for all sites together. The trial `floods` showed it in every run.
- **A storm across a kill of the leader is late** (B1, D1, P1), which is [the earlier finding AL](independent-check.md). In `storm.py`, 1,500 of 30,100 checks of a customer's deadline failed, and 3,000 of 6,075 of Alertmanager's.
  The first of each came after 3.2 and 3.1 s. `groups.py` ran on the same four cores.

Two things were seen and are not judged as failures. When the rules were applied again after an empty store, a firing key once paged again as a partial finding (2647d57), which a cold start allows.
And at 010f926 the partial finding of a rule with `lacks_field` named batches that its value left out.

## The runs

`--binary` is a release build of the commit in each case.

| Commit | Command | Seed | Result |
|---|---|---|---|
| 010f926 | `promises.py --duration 110`, all 20 trials, three at a time | 3201 to 3207 | No promise broke in 3.4 million checks. Two mutations were each missed once: see below |
| 010f926 | `operations.py`, two trials, while it was being written | 1 | The check's own mistake: it sent records before the sites had the rules |
| 010f926 | `operations.py --older` fc11f08, 19 trials | 3211 | 10 broke a promise |
| 010f926 | `operations.py`, four trials that had been sharpened | 3212 | All 4 did |
| 010f926 | `operations.py --trial long-window-edits` | 3213 | It did |
| 2647d57 | `operations.py --older` 010f926, 19 trials | 3221 | 12 did. Few fixes were in yet |
| 627c24a | The same, 8 trials | 3222 | 3 did. Two more failed by the judge's mistake |
| 627c24a | `operations.py --trial long-window-edits` | 3223 | Held |
| 3369c8e | `operations.py --older` 010f926, 19 trials | 3231 | 3 did, as above. 52 million records, 84 power losses and 680,000 checks. All 23 falsehoods were caught in every record that suited them |
| 3369c8e | `promises.py --duration 90`: `options-failovers`, `options-stragglers`, `disasters`, `lone-ambushes` | 3232 | Held |
| 3369c8e | `groups.py --seconds 110` | 3234 | Held. That seed has a lone coordinator |
| 3369c8e | `storm.py` | | **Broken**, as above. Its other 14 judges found nothing |
| 4d126f5 | `operations.py --older` 010f926: `empty-store`, `lone-empty-store`, `floods`, `power-losses`, `upgrade`, `rollback` | 3241 | Only `floods` broke a promise. Its slow alert was under 0.1 s late |
| 74d5caf | `promises.py --duration 110`, all 20 trials, four to six at a time | 4101 to 4104 | **4 broke a promise**, all after a lost edit. The other 16 held, and their slowest crossing took 1.8 s. Three mutations were each missed once |
| 010f926 | The same: `lone-short` and `lost-stores` | 4101, 4102 | Both held. One mutation was missed |
| 74d5caf | `groups.py --seconds 130`, with three coordinators | 4105 | Held |
| 5a3b292 | `operations.py --older` 010f926, 19 trials, ten at a time | 4110 | **8 broke a promise**: `floods`, `restored-store`, and on the slow disk `empty-store`, `restored-under-a-leader`, `power-losses`, `receivers-refuse` and both `leader-without-` trials. All were late or UNCERTAIN, or gave 503. No record was lost |
| 5a3b292 | Five of those again, to tell the disk's part from the rest. The first results stand | 4110 | **`floods` and `leader-without-receivers` broke a promise.** `leader-without-etcd`, `receivers-refuse` and `restored-store` held |
| 0e0628f | `operations.py`: `floods`, `empty-store`, `lone-restored-store` | 4120 | **`floods` broke a promise**, by UNCERTAIN alone. Nothing was late, and every falsehood was caught |
| 0e0628f | `promises.py --duration 100`: `lost-stores`, to see what 884b936 changed | 4102 | **Broken**, as above. One mutation was missed |

## What each new trial found

| Trial | At 010f926 | 2647d57 | 627c24a | 3369c8e |
|---|---|---|---|---|
| `runs-of-edits` | Alerts were up to 16 s late, healthy sites were called missing, and no replica answered | broken | | held |
| `edits-and-restarts` | A longer `for` resolved pages. A rule on silence stayed UNCERTAIN after an edit and a restart | broken | held | held |
| `long-window-edits` | A shorter window lost the day's sums | | held | |
| `long-wait` | Held with seed 3211. Once sharpened, a restart left a key SAFE 0.8 s past its deadline | held | held | held |
| `sites-come-and-go` | A failing site that was added again left its region SAFE | broken | | held |
| `floods` | Every old key was UNCERTAIN | broken | broken | **broken** |
| `empty-store`, `lone-empty-store` | Acknowledged records never counted, a site was left out, and pages resolved | broken | broken | **broken** |
| `restored-store`, `lone-restored-store` | A firing key was SAFE. The lone trial showed it only once sharpened | broken | held | held |
| `restored-under-a-leader` | Held with seed 3211. Once sharpened, 37 old pages came again | broken | | held |
| `leader-without-etcd` | Held with seed 3211. Once sharpened, a page was 5 s late | broken | | held |
| `leader-without-receivers` | Nobody was paged for as long as it lasted | broken | | held |
| `receivers-refuse` | One refused page held up all others | broken | | held |
| `rolling-restart`, `power-losses`, `lone-power-losses` | Held | held | | held |
| `upgrade`, `upgrade-sites-first` | Held, from fc11f08 | held | held (the first) | held |
| `rollback` | A leader of fc11f08 resolved the pages of rules with `for` | held | | held |

The last three columns upgrade from 010f926, and roll back to it. With alerts firing and waiting, no record was lost and nobody was paged for it.

## Where the new judges were wrong

Each of these was changed after it had complained, so that it asks what the documents promise. The same person wrote and changed them.

- Streams that moved on at each failure ended up on one replica, and were 0.2 and 0.4 s late when that one was cut off (seeds 3212 and 3221). Now each replica has a stream, and the first counts, since a stream on a lost replica may take 2 s to end.
- The webhook was held to 3 s behind 900 pages of the same rule, which the stand-in takes 6 s to accept (3221). That rule is now excused while they arrive. Other rules and Alertmanager are not.
- A webhook was expected to get the resolution of an alert that a lost store never knew of (3211, 3221). pages.md excepts that, and no design could do it.
- After a cold start an open page may come again. That was allowed for only 10 s, and now also when the alert has waited out its `for` anew (3222).
- The time without an answer was measured for rules that are asked for too seldom (3211).
- Two falsehoods were each missed in one record, because they were put where the truth was open either way (3211, 3221). They were moved.

**Review.** Each of the first five had a sound reason, and each went further than its promise. All were narrowed, and each now has a falsehood of its own that must be caught.

| Allowance | What it also let through | What is asked now |
|---|---|---|
| The first stream counts | A healthy replica whose stream is always late (O1, E4) | Every stream is in time unless its own replica is lost or cut off, and one is in any case |
| The webhook behind a flood | Any delay, so long as one made-up page came each second | At most 10 ms for each page of the flood, which is the figure in pages.md |
| A lost store need not resolve | Every alert from before the loss, even one that the backup knew or that still fired | Only one that opened after the backup, or within 3 s before it, and ended before it could fire anew, and only if every coordinator was lost |
| A repeat after the wait | Any number of repeats in that time | One for each blackout. It may still come after the wait, since the alert is UNCERTAIN until then |
| Gaps only for rules that are often asked for | A rule that every replica refuses for good | The other rules are judged too, from the first refusal to the last |

Twelve earlier records (3231 and 3241) were judged again, and no trial that had held failed. With seed 4110 two falsehoods were each missed once. One was a second repeat, so that judge was narrowed again, and now catches it in all five records.
The other repeats a page after its resolution, which the webhook of `floods` never got.

`promises.py` reported "a wait is not shown" as missed with seed 3201, and "a partial finding is not paged" with 3202. Each was caught in other runs. It tries a mutation on the first record that seems to suit it.
The first was a record with no wait to hide, and the second probably one whose partial findings came after a lost store, where they are not judged. Neither judge was changed.
The second was missed again with seeds 4101 and 4102 (010f926 and 0e0628f), "keep firing for is a lease short" with 4103, and "a page comes again after its resolution" with 4104. The last repeated the final page of an alert that had come
just before a coordinator's loss, which P4 allows. The others were not traced.

## One more run at c576ea75

At `c576ea75`, `operations.py` ran its 19 usual trials with seed 5300, with the upgrades from `010f926` and the rollback. Eighteen held, and no falsehood was missed.
`edits-and-restarts` had [needless doubt](bugs/rule-is-filling-after-an-edit-and-restarts.md).

## What has not been run

Each row names its commit. The whole check ran at its default length at da4692e5, e27d5a00 and b7264784, but not on an idle machine.
`fleet_failovers.py` ran only at the last, and in one form. Nor were most of the checks by hand, or the two checkers of 1551cbac that were not kept.
[The checks' README](../checks/promises.md#not-checked-from-outside) lists what no trial reaches, such as `tail` and hostile sites.
