# Review of the tests that changed after b222729a

[Five redesigns](five-redesigns.md) replaced or removed many tests between b222729a and 85a93405. About 280 names of Rust tests are gone, renamings included.
A reviewer who wrote none of the changes asked two things of each that was read: did the old test contradict a design, and is the new one as strict?

**The review was by reading only.** Nothing was built or run, so "would pass" below is an inference from the code. It is partial: see the last section.
"Unlisted" means that the authors' own lists of replaced tests do not have the change.

## Loosenings that are not justified

The worst come first. None has been mended.

### 1. A key that is across is no longer FIRING while the store lacks an edit of a table

| Test | Demanded | Demands |
|---|---|---|
| `rows::a_store_that_has_lost_rows_…` | FIRING for the keys whose row is the same, tighter or absent | UNCERTAIN for all six keys |
| Fleet `a_backup_and_a_copy_of_the_store_have_its_tables`, changed after it had failed | FIRING before `store confirm` | `store_behind`, and no incident |
| `rows::a_limit_that_was_tightened_while_its_site_was_down_…` | FIRING within 3 s | Removed |

The design makes such a crossing *unconfirmed*, which justifies the missing page. But it also says that FIRING goes by the acknowledged input alone, and that only its page may wait.
Every site is reachable in these tests, so promise 1 is weaker than it was. `docs/guarantees.md` names this neither as a bias nor as allowed lateness.
The gain is real: no key fires by a row that was lost. So either FIRING comes back, or the owner accepts the exception and the guarantees state it.

### 2. `checks/unseen.py` excuses pages that the rules forbid

`was_theirs` in `explain_the_page` accepts a page that parts from its status, whatever the filled value is.

- **It does not ask that the site is still unseen.** `lacks` gives a restart or a pause until a window and 3 s after the site's return. Rules 3 and 6 end with that return, and only rule 1 goes on. So a page that is stuck or withheld for that long passes.
- **It looks back a lease and 3 s, where its author reports 3 s.** `then` begins a lease before the site left, and `lately` 3 s before that. So a page passes that is held for a healthy site, if the failure ended elsewhere within that time before it left.
  5cbfada6 added the 3 s. A page that is held for such a site is also the open failure of `checks/promises.py --short`.
- `excused.py` excused a page beside SAFE only if it was held. The test of the phase is gone altogether, where rule 7 waives it for a lease.

Counting a restart or a pause as a hole is justified. To mend it, apply `was_theirs` only while the site is away or its hole grows, and count the 3 s from the departure.

### 3. A page that never reaches on-call is now only late (unlisted)

The old checker judged the pages themselves, and one that was a lease late was wrong. The new one judges incidents so, but `promises/pages.rs` calls a missing page late, however long it is missing.
`a_total_that_lacks_two_sites_…` wanted `Wrong` with every page removed, and `a_wait_goes_on_…` for a page that was 30 s late. `a_pager_that_does_not_follow_the_incidents_is_caught` wants `Late` with every page removed.

The guarantees still call that wrong. An ordinary sweep fails on lateness too, but one under bad advice does not, and no count of wrong seeds has these.

### 4. The property `refused_input_delays_no_status_and_only_a_page_that_it_explains`

`may_be_diluted` waives the assertion about pages for `mean(x)` once any site has a gap, and the test never clears a gap. So a mean that never pages after the first refusal passes.
Rule 1 fills a mean exactly, so the oracle could work it out. For totals, `before[site] +=` adds up the last words of all earlier refusals, where rule 1 has one. That second change is unlisted.

### 5. The pager's random test runs a tenth as often

Five tests played about 300 runs by default, with seeds that had each shown a bug. One test now plays 30. The old model had to go with the queue, but the number of runs did not, and the fall is unlisted.

### 6. A healthy key may stay UNCERTAIN for good after a restore

`answers_for_forgotten_keys` demanded that the healthy `other-0` became SAFE by itself. With over 64 keys at a site it now demands UNCERTAIN, and calls `confirm_store`. `unknown_past::of_every_alert` excuses that with no end.
The design withholds SAFE only until an alert has been back for `keep_firing_for`, and so do the guarantees. The change does mend a wrong SAFE, and the changelog states it, but the guarantees do not.

### 7. Smaller ones

| Where | What |
|---|---|
| `promises/still.rs`, `first_death_ms` (unlisted) | It stops judging a lease sooner. With the defaults, an absence of over 100 s ends the judging early, where it took 110 s. The guarantee is for any absence under 120 s |
| `promises/incidents/allowed.rs` (not among the journal's looser places) | A wait of `for` may go on while *either* value is across, and one of `keep_firing_for` while only the seen value is back. Rules 2 and 5 ask for the filled value. This is looser than the rules, and was not seen to be looser than b222729a |
| `a_witness_that_is_away_for_a_minute_…` | Rule 4 justifies the new story, and its page at about 10 minutes. But any time from 60 s to 620 s passes. It should assert silence until shortly before |
| `many_pages_that_are_refused_…` | 99 refusals in 1 s became 90 in 3 s. An answer now takes 10 ms where it took 1 ms, which explains 0.9 s. Nothing explains the rest, or the fewer keys |
| The import's `comparisons_keep_their_meaning_at_the_limit` (unlisted) | Every case moved from a counter to a histogram's count. Counters now keep fractions, so the old texts had to go, but `>=`, `<=` and `==` of a counter have no such case in their place. The drawn alerts keep away from their limits, but for 0 |
| `a_sources_hole_outlasts_a_kill_…` | Exactly 45 s became 45 to 49 s, and the full disk became a skipped save |

Two new tests are weaker than they look, by their author's own report. `the_statements_that_a_new_leader_decodes_…` passes without the change that it is for, and the model check misses the planted bug `a-silence-is-inherited`.

## Changes that are justified

| Change | Why |
|---|---|
| `docs/guarantees.md` | The text of promises 1 to 5 is unchanged. Promise 7 is the nine rules, as designed. But see 1 and 6 |
| The script `restore_resolves_a_firing_page` | The design names it. It allows one successor, only after a cold restore, and no moment with nothing open. It would not notice the old page firing and resolving once more while its successor is open |
| Fleet `pages::whole_day`, 1,400 good requests for 2,000 | With 2,000 the filled value is 200 of 6,280, which is back, so rule 5 ends the page. With 1,400 the seen value is 150 of 4,410 and the filled one 200 of 4,480. The assertions are the same |
| The two tests of `sim/tests/excuses.rs` | Each gets its premise back, and keeps its assertions. That the pager makes up for an unpaged incident was inferred by the author, and not traced |
| The plan `lone-coordinator-borrows-a-fast-sites-time` lists `no_false_page` | It was a known failure, and the false page is a stated bias. That b222729a sends the same page is the author's word. No other plan changed |
| Restores' set-ups that keep `served.json` | The design adds that file. All three were expected failures. The old histories, with that file lost too, are a stated bias, and these tests no longer play them |
| No page by a restored row, and none over a backup's sites | The design says so. See 1 for the status |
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

`docs/paging.md` has clauses that the design's rules lack, such as the end of rule 6 and the last two sentences of rule 3. The checker follows the manual. The design asks that such changes be scored in its model first, and the review did not check that.

## Not read

- The checker's `unseen/` (but for `took_the_failure`), `incidents/ticket.rs`, `score.rs`, `hearing.rs` and `oracle/`, and the deleted `guesses`. **How much the filled value's "may" admits is therefore unchecked.**
- `sim/tests/paging.rs` against the deleted `parted.rs`, and the model of the search in `monitor/pages/tests`.
- The pager's tests, but for `pace.rs`, `random.rs` and the one above. That leaves its deleted files, most of `world.rs`, `tests/delivery.rs` and the coordinator's `unpaged.rs`.
- The stories `edit_checks.rs`, `generations.rs`, `lost_memory.rs`, `regions.rs` and `listed_values.rs`. So the tests of a rule's last site were seen to go, and their replacements were not read.
- The connectors' tests, but for the change to `tail`'s random test. That now begins beside an old rotation and declares its names. Whether b222729a could prove what the old set-up asked was not established.
- The site's tests of sources, dating, windows and rejected lines, and the tests of `ingest` and `rules`.
- The import's snapshots and `objectives.rs`, and the fleet's `security.rs` and `site/input.rs`.
