# Review of the tests that changed after b222729a

[Five redesigns](five-redesigns.md) replaced or removed many tests between b222729a and 85a93405. About 280 names of Rust tests are gone, renamings included.
Reviewers who wrote none of the product asked two things of each that was read: did the old test contradict a design, and is the new one as strict?
The first review was by reading only. The second mended what it had found, read on, and was second reader of later changes. It is still partial: see the last section.

## Loosenings that were not justified

| What was loosened | Today |
|---|---|
| Keys were UNCERTAIN, and not FIRING, while the store lacked an edit of a table | Mended in bd90e58c. They fire by the restored rows, and only their pages wait. A key whose limit the lost edit had loosened now fires too, where b222729a said UNCERTAIN. That is a stated bias |
| `checks/unseen.py` accepted a hold until a window after its site's return, looked back a lease and 3 s, and never asked for the phase | Mended. Rules 3 and 6 end with the site's first batch, the 3 s run from its departure, and a page beside SAFE must be held within a lease and its deadline. One case is new: see below |
| A page that never reached on-call was only late | Mended. It is wrong once it is a lease late |
| `refused_input_delays_no_status_…` excused every mean after the first refusal, and added up all earlier last words | Mended. It works out rule 1 for each word that the leader may have. Only a keyed mean may be explained, and only while it has stayed across since a refusal began |
| The pager's random test played 30 runs, where there had been 300 | Mended in bd90e58c |
| A healthy key stayed UNCERTAIN after a restore until `store confirm` | Mended in 1ac72727, by its author's report. That change was not read |
| `still.rs` stopped judging a lease early | Mended. The rules' own checker also dated an absence from the site's last report, and now dates it from when the site left |
| `allowed.rs` let a wait go on by the seen value alone | Mended, for `for` and for `keep_firing_for` |
| The story of the dead witness took a page at any time from 60 s to 620 s | It now demands silence until 450 s. The review had expected 600 s, but the page comes at 457 s: the site's last word is a floor, which vouches for only some of its records |
| `many_pages_that_are_refused_…` took 3 s, and a source's hole 45 to 49 s | Mended in bd90e58c and f7825a26: 1 s, and exactly 45 s on a disk that is really full |
| The import's `comparisons_keep_their_meaning_at_the_limit` has no case of a counter at its limit | Not looked at again |

**The new case in `unseen.py`.** `promises.py --short` failed once in four runs. A key was recovering at both of its sites, and one was killed while the other was at 0.286, against a limit of 0.25.
The first cut without it came 0.3 s later and was back, so the page was held until the site returned. The old check would have failed that too, by reading.
The leader has no earlier sums of most keys, and the design allows the first cut. The check now accepts that cut, but only for a site that was failing itself.

## How much the checker's "may" admits

The checker calls a turn wrong if the rules give it under no timing, and owed if they give it under all. In between, either answer passes. We counted how often that is,
at every twentieth tick at which some site lacked something. These are the 84 first seeds of `--never-whole`, `--dense` and `--gaps`, with the stricter checker.

| Either answer passes | Plain rules | Keys |
|---|--:|--:|
| No page is open, and the seen value is across | 12 of 39 | **73 of 75** |
| A page is open, and the seen value is back | 35 of 220 | **431 of 751** |

**So for keys the checker hardly holds the product to rules 1, 3 and 4.** It is not told whether the leader has a key's sums, its floor or nothing, and so it allows no word, or the sums of any earlier tick.
What does hold keys is `still.rs`, which needs no word. With every key's word taken away, 4 of 6 `--still` seeds failed, and none of 36 others. With every word halved it was 4 of 6, and 3 of 36.
The cure is to record the kind and the tick of each key's word in `Hearing`. That was not built.

| It also admits | |
|---|---|
| Either answer for a site that left before its rule was added or redefined, or before a restore | This hid [a late page](outside-check-of-the-redesigns.md) |
| No word at all after a takeover | As rule 3 allows. An edit that leaves the sums alone no longer counts |
| Anything while a rule's window is unfilled, or a key has no room | The paragraph on new rules rests on stories alone |

Two excuses had no ground in the rules, and are gone: that any site with a hole may explain a low total, and that no ticket is judged after a restore.
A held page must now name each site that surely took its failure, and no site that cannot be what holds it. Naming every absent site fails 5 of 42 seeds, and naming only the first fails 5.
None of these changes failed any saved plan, or about 700 seeds of eleven kinds, so the product had been stricter than its checker.

**Wrong guesses.**

- That the filled value must be back without the sites that a page is held for. An entropy need not be, and no rule asks it.
- That a planted bug's share of changed pages would measure the checker. After the first difference the two runs throw other dice, and most changed pages were chance.

## Later changes, each with a second reader

| Change | Verdict |
|---|---|
| 92c332d6, [heavy loss](heavy-loss.md) | Accepted. The old test judged one draw, which b222729a fails too. One run may now be silent for its last 120 s, where it was 40 s, but the rate over six runs catches a fault that the old test mostly missed |
| 4e641205, `rules test` | Accepted. The case now says what the fleet says, and a story pins the fleet's side. The key is SAFE between its limits with its page open |
| bd90e58c, the two tests of a thousand pages | Accepted. They set aside one summary, which is owed when the machine is slow. That none is needless now rests on the pure tests |
| The sources' `a_backlog_fills_its_hole_…` and `two_logs_with_the_very_same_lines_…` | Accepted. The first needs its healthy server to have records. The old input of the second is byte for byte a copy, which has a test of its own |
| 23bd37af, a page's end waits for its status | Accepted, since the manual now says so. It widens what the checker admits |
| 23bd37af, two expected failures of `absences.rs` | Accepted. One story's dead site had been answering. The other now lacks its whole window, and its old input, which lacks half, ends the page as a stated bias. So that bug is only partly mended |
| b04aae5d, the checker dates a change by when it was made | Accepted. A replica may serve a change after the store has lost it |
| 8a1f3814, `a_leader_with_no_pause_…` | Accepted. At its old pace the leader now gets a pause, so two slower paces have the old assertions |
| 25d5b8c0, queries | Accepted. The stories of the group lookup went with it. No test now asks that a first look brings the last minute, since it no longer does |

## Changes that are justified

| Change | Why |
|---|---|
| `docs/guarantees.md` | The text of promises 1 to 5 is unchanged. Promise 7 is the nine rules, as designed |
| The script `restore_resolves_a_firing_page` | The design names it. It allows one successor, only after a cold restore, and no moment with nothing open. It would not notice the old page firing and resolving once more while its successor is open |
| Fleet `pages::whole_day`, 1,400 good requests for 2,000 | With 2,000 the filled value is 200 of 6,280, which is back, so rule 5 ends the page. With 1,400 the seen value is 150 of 4,410 and the filled one 200 of 4,480. The assertions are the same |
| The two tests of `sim/tests/excuses.rs` | Each gets its premise back, and keeps its assertions. That the pager makes up for an unpaged incident was inferred by the author, and not traced |
| The plan `lone-coordinator-borrows-a-fast-sites-time` lists `no_false_page` | It was a known failure, and the false page is a stated bias. That b222729a sends the same page is the author's word. No other plan changed |
| Restores' set-ups that keep `served.json` | The design adds that file. All three were expected failures. The old histories, with that file lost too, are a stated bias, and these tests no longer play them |
| No page by a restored row, and none over a backup's sites | The design says so |
| The stories in which the stage reports a site's downtime | A real site now reports that hole, and the assertions are the same |
| The stories of hovering values, new rules, dead sources, a full site and returns from maintenance | The old answers contradict rules 2 to 8, or the paragraph on new rules |
| `assert_fall_pages_in_a_gap` has a gap of a tenth, where it was whole (unlisted) | A whole gap would be filled by rule 1. But a site reports no lagging source as small as that under the default tolerance |
| The invariant "SAFE during an incident needs maintenance" | The status and the page now run apart, and the checker holds the page to rules 5 to 8 |
| `a_rule_that_stops_answering_…` for keys | Rule 3. Without a record of what the leader heard, a keyed page among sites that come and go is no longer shown to be owed |
| The allowance of 1,000 ids | Withdrawn by design. A repeat after a later page of its own is still caught |
| `checks/`: `dated_tick`, and counting only pages of the kind `crossing` | As designed. The site's date is checked against when the batch was written |
| The import's `verdicts.rs` and `drawn.rs` | Stricter on the whole: four expected failures became ordinary assertions, and more shapes are drawn. A log's lines need `--log-metric` by design. The expected failure for a comparison with no past is removed, and a story now bars its page |
| The running upgrade from 1a9b12ab is removed, and that from ff81bee6 is now from b222729a (unlisted) | Only b222729a counts as released, and the stored data of both earlier builds is still opened. The changelog's steps from those have no test now |
| Fleet tests of sources, `scrape` and `tail` | No signal retires a source at once. Their assertions are otherwise as strict |
| `regions.rs` and `listed_values.rs` gave way to `edit_checks.rs` | Stricter. The edit is refused or ends the page, under four shapes of rule and at each instant around its commit |
| The restores of `lost_memory.rs` gave way to `generations.rs` | As designed: an old page now waits for every site. In its last story a steady site holds the page if the others were back without it, which is rule 6 |
| `sim/tests/parted.rs` gave way to `paging.rs` | Withheld and Kept are gone. But five of its seven tests were about refused input, and `paging.rs` has no story with a refusal |
| The coordinator's `unpaged.rs`, and the fleet's `security.rs` and `site/input.rs` | The room for unpaged changes is gone, a node now waits for its clock, and a batch has one date. Each is asserted exactly |

## Tests that show less than they seem to

- The model in `monitor/pages/tests` shares no code with the machine, but follows it clause by clause. It had the same mistake about [a second failure](outside-check-of-the-redesigns.md).
- The pager's random test lets the store take notes before each edit of labels, and so steps around a known issue.
- `scripts/plant-bugs.py` had three entries that did not compile, which stopped all 43. [Three bugs about keys](planted-bugs.md#after-the-five-redesigns) now pass their tests.

## Not read

- The checker's `score.rs` and `oracle/`, and the deleted `guesses`.
- The pager's deleted tests and most of `world.rs`. Of `tests/delivery.rs`, only the changed assertions were read.
- The tests of the connectors and of the site's sources, dating, windows and rejected lines. Only their names were compared.
- The import's snapshots and `objectives.rs`.
- The later changes to the tests of the dashboard and of a page's wording, which their author reports as new words and fields.
