# An independent check of the tests and promises that changed after ff81bee6

Someone who wrote none of the changes read the difference from ff81bee6 to 172c543e. Nothing was built or run. Rows marked † are the verdicts of
a tester who read the changes up to e8315838. New tests were not judged. The verdicts are of 172c543e, before any mend.

**No judge got a new excuse.** `crates/checker` is unchanged, and `checks/` only lost one mark of an expected failure. No saved plan's faults, seed or
timings changed. Every planted bug's text still matches its file once. Five tests' names are gone, and each has a successor below.

## Tests, plans and workloads

| What | Change | As strict? |
|---|---|---|
| `the_doubt_after_a_new_log_id_is_no_longer_than_it_has_to_be` | It failed, and now searches 300 timings in place of 12 | **Not quite.** It tests the judge, which is unchanged, and one run that is caught proves its point, so a search is fair. But only the first 12 timings are known to pass unfalsified. It should require that of the run that it finds |
| `a_store_whose_members_have_all_been_replaced_is_behind` (new since ff81bee6) | It no longer wipes the retired site | **No.** That case is a wrong SAFE again. It is a known issue, and the old form should stay as an expected failure |
| `strangers_show_that_the_store_has_lost_them…` (new since ff81bee6) | Two strangers must now prove nothing | The old expectation was [a bug](bugs/two-strangers-stop-every-page-of-a-rule-with-a-table.md). It also runs with three coordinators |
| `a_backup_and_a_copy_of_the_store_have_its_tables` | Waits for `store_behind`, and confirms | **Not wholly.** Stricter about the lost row, but keys whose rows never changed need no longer fire before the confirmation |
| Five plans: `7701004259-tables`, `7701005756-tables`, `7701008330-tables`, `refusal-leaves-a-ratio-with-no-value`, `total-falls-with-a-site-that-has-left` | No longer expected to fail | Stricter. But the marks came off by hand after one timing, where `--unmark` tries 300, so the fixes are not shown by that |
| `maintenance_moves_on_to_the_next_site` | No longer expected to fail | Stricter |
| `a_wait_ends_once_no_finding_has_been_across_for_a_lease` | Its backup has the last sums cleared | Yes. That keeps its stated premise, and a new test has the other case |
| `a_silent_source_is_a_growing_gap_until_it_is_retired` | The gap no longer ends by itself | Stricter |
| The simulator's operator and generator | A second maintenance of a site is applied. `--rolling` is new | Yes. Existing seeds draw the same plans |
| The planted bug `a-finished-cut-is-pruned` | Follows a changed call | The same |
| `otlp_in_any_order…` | Its oracle takes each field from the last source that has it | Yes. That is what records.md says. The seed, cases and equality are the same |
| The import's snapshots and expected formulas | Follow the new translations | Yes, still exact. Tested labels are no longer required, so a renamed one goes unnoticed, as in Prometheus. The journal has that cost |
| `scrape`'s tests | A repeated series no longer refuses the page. Records of no weight are left out of comparisons | Yes, for what is promised. A new test has the repeat |
| `a_short_incident_pages_although_the_first_alertmanager…` | Adds a receiver that hangs, and drops an intermediate wait | Stricter. It still requires exactly firing and resolved |
| The pager's test world, and `an_alert_of_ours_whose_rule_is_gone…` | The first term has skipped epochs, as a real one does. The same three cases | Yes |
| `each_box_searches_its_own_key…` | Clicks the row, where it pressed Enter on part of a name | Yes. It expected the bug, and a new test has Enter |
| `tail`'s random and released tests; `a_secured_fleet_alerts…`; `nothing_looks_calm…`; the rules of `rules test`'s cases; the greeting's round trip; `lost_input` † | More assertions or cases | Stricter |
| `a_storm_runs_ahead_of_the_store…` † | Drops the order of different groups' repeats | Yes. That order is not promised |
| `one_alert` in `stores.rs` † | Waits for the cuts before the wipe | Yes. Cuts may go with the store |
| `after_a_cold_start…` †; the test of advertised addresses † | One id; no token at all | Stricter |
| Tests of late records, weights, credit, limits, row edits, batch keys, audits, last sums, clocks, and the stories' stage; Alertmanager's restarts, the lost store and released data † | Signatures, moves and names | The same |

## Promises

| Where | Change | Verdict |
|---|---|---|
| runbook.md | A rule with limits from a table neither fires nor resolves while the store may have lost rows of any table | **A new exception.** It ends a wrong SAFE, but keys whose rows were never lost now miss their pages. It belongs in the known issues |
| guarantees.md | An incident may stay open if labels leave its rule with no site | **A new exception on that page.** The behaviour is old, and editing.md had it. It belongs in the known issues |
| guarantees.md | A page stays open while nothing is known of a site that left during the incident | Not weaker. The leader already waited "for any site that may be at fault" |
| guarantees.md | Last sums are stored for all rules. The exception for silent keys is narrower | Stronger |
| protocol.md | After an overload, probes take one route for up to 40 s | **An exception** to "reachable if any live coordinator reaches it". Only the journal says so |
| README, known issues | "Up to 12 s" without a status became "seconds", and the stalls of 4 s at a cold start are gone | **Not supported.** The stalls were not run again, and no new run is cited for the 12 s |
| records.md | A body of over 16 million cells gets 413 | Narrower than ff81bee6. It bounds memory, and is a known issue |
| webhooks.md | The last 1,000 ids suffice only while some coordinator keeps running | A new condition, and a known issue. Those receivers got a repeat before too |
| site.md | The gap of a source that restarts or is back can delay a page | A new exception, which the promise that a stopped scraper raises no page needs. The journal has its cost |
| prometheus.md | Some `or vector(0)` and `$value` are skipped and listed. A large metric that first appears does not count from 0 | Narrower, where the answer was wrong before |
| rules.md | `forget_after` counts from the end of `for` and two leases, if that is later | Later, so that the silence pages at all |
| tables.md, ingest.md, api.md, namespaces.md | Ambiguous or huge files, overflowing weights, unknown parameters and others' settings are refused | Refusals in place of wrong answers. The cap of ten million rows is a new limit |
| alertmanager.md | Repeats in a cluster; a bound on the resolutions that are sent after a restart | Limits that were not written before. The repeats are a known issue |
| time.md | A fast guess piles records up. A clock before a certificate's start stops a node | Exceptions to "any one clock may be wrong". Both are known issues |
| safety.md, ledger.md | A cut leaves out sites that return after its tick. A rule waits for its large table | No promise changes |
| Elsewhere | `tail`'s omissions, sources, restored tables, `audit`'s pass, ports, renewal, open pages, a shortened rate | Stronger |

## Afterward

- The search over 300 timings now also requires that the run passes when it is not falsified, as the review asked.
- The five plans that lost their marks pass under timings 1 to 20 at 8aa033d4. `--unmark` would try 300.
- b0266c93 changed the test of a wrong clock's charts. Someone else read it, and found it as strict.
- **Nobody else has checked these:** a site's OpenAPI document has six paths, not five; the drawn imported alerts have no divisor with an offset; and the tests of three fixes that were undone are expected failures.
