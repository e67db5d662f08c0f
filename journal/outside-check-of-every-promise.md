# The outside check of every promise

**The problem.** Random kills, pauses and partitions had stopped finding bugs, while many were known. Those came from edits, restarts, floods, lost stores and receivers
that misbehave, which `checks/` barely tried. So someone who wrote none of the product listed [every promise](../checks/promises.md), added
[`operations.py`](../checks/README.md#edits-restarts-and-the-runbooks-procedures), and ran the old and the new checks before and after the fixes.

The list has the 83 promises that were gathered at 010f926, word for word, and 13 more (N1 to N13) from a second reading of the brief and the documents.
Every run had four cores of a busy machine. All are listed here, and none was repeated to make it pass.

## Still broken at 3369c8e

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

`promises.py` reported "a wait is not shown" as missed with seed 3201, and "a partial finding is not paged" with 3202. Each was caught in other runs. It tries a mutation on the first record that seems to suit it.
The first was a record with no wait to hide, and the second probably one whose partial findings came after a lost store, where they are not judged. Neither judge was changed.

## What has not been run

The other 16 trials of `promises.py` have not run since the fixes, and no older check ran at its default length but `storm.py`. Only the six trials of the last row ran on a commit after 3369c8e.
[The checks' README](../checks/README.md#what-is-promised-and-not-checked-here) lists what no trial reaches, such as `tail` and hostile sites.
