# A check of the tests that changed after eda14fda

A model that wrote none of these changes read each existing test, plan, judge and guarantee that changed between eda14fda and 6e9a83e0, and four older changes that had not been reviewed.
The review was by reading, and no test was run. "The promises" are those of ff81bee6.
No existing plan has another seed or workload, fewer timings or a new mark, and no planted bug is gone. With the mends below, none of these changes weakens one of the promises.

## Looser than the promises demand

| What changed | What passed | Since |
|---|---|---|
| The guarantees let refused records withhold the page of a short window over a long one | A late page, by an exception that the promises lack | Taken out. It is a known issue, with an expected failure |
| The guarantees let any site that had been on a key's firing side hold its page (5f958576) | A page that stays open for two minutes after the value is back | The same |
| `findings.rs` remembered that an alert had fired with no page through a redefinition, and not only through a rollback | A skipped `for` after the next blind spell | Mended |
| The story of a relabelled last site confirms the label, and had lost its mark | `sites restore` still keeps such a page open | The old story is an expected failure again |
| `import/tests/drawn.rs` sent a third of its seeds only through recording rules | A mistake in those seeds' plain alerts | A mend that checks both forms was read, and is stricter |
| The simulator's site keeps its newest saved limits when it returns on an old disk | A restored row that such a site could not really dispute | Mended: `swap_disk` drops them. The simulator and the stories still save them at once, and a real site within 2 s |

## Changed, and rightly so

| What changed | Why |
|---|---|
| `checks/week.py` feeds its sites until the last fault has ended | The old check made `sales` truly fall. The judge, seeds and faults are the same |
| `Trial::sight` passes over a status that was replaced before the call | `one_alert` can no longer fail on an epoch that goes back. Its wait would time out, and the checker still judges every sighting |
| The test of a renewal waits for the certificate as well as the token | The token is written first. The 35 days are still asserted |
| Two tests of `scrape` name a failed collector where they had `other_up 0` | That page looks just like a dead exporter's, which must be down. New tests demand that. The cost is that an unrelated `NAME_up 0` can blind a rule whose metric has no series |
| A forgotten page resolves 4 s after its missing site's return, and not at once | The site may be at fault. But a `for` adds up to a lease, so one just under the lease can pass the deadline. No test bounds that |
| `findings.rs` looks for a rollback since an incident's start, if no client saw it open | Nothing on record says what that alert was doing. No new test falsifies this case |
| `sim/invariants.rs` lets an open incident be held under SAFE within 6 s of an excused site's absence | A page stays open while a site at fault is unseen. For a held incident the check is stricter, as the last review asked |
| The guarantees: a label that takes a rule's last site in an incident must be confirmed | The incident still ends once the site leaves. That edit, and other `decimals` for a key in an incident, now get 400 |

## The rest

| What changed | Verdict |
|---|---|
| The checker counts only an excused site's true records toward a wait, and looks back only beside such a site (1f4bea70) | Stricter, as the last review asked |
| The planted bug `last-sums-never-run-out` has a longer anchor (eda14fda) | The same bug in the same place |
| Two stories lost their marks (907aef1f) | Stricter. But `a_page_does_not_resolve_without_a_part_that_its_site_never_named` does not show its bug, which is open with no expected failure |
| The test of repeats past 1,000 ids was dropped (907aef1f) | It showed nothing. An expected failure has since replaced it |
| The mock store of `delivery.rs` counts only the leader's giving way | Stricter. A new test judges the standbys |
| Two plans lost their marks, as did the tests of a restored row, a padded protocol, namesakes and a removed rule | Stricter. `keep-firing-outlasts-a-takeover` passes because of `findings.rs`, and not of a fix to the product |
| The tests of fixes that were undone are expected failures | They still demand the right answer |
| `Stage` spells the keys of a number field, and several tests share their bodies with new ones | As strict. The old cases keep their values |

## A tester's checker

A tester of the core recorded runs of real processes, and loosened its checker after some had failed. That checker is not in the repository.
Three of its excuses are within the promises: an absent site's last sums for two minutes, a wait that starts again after a lost disk's doubt, and a new page for a held incident. These go beyond them:

- Some wrong answers are only listed, and fail no run. Its run of 1,164 s at eda14fda has 4 pages that resolved in their incidents, 8 that were over a lease late, and 2 cuts that name an old log. So that run broke promises.
- So are 503s with every coordinator well, and pages that are across only on acknowledged records. Two more runs had those, and are unsettled.
- Any site's lost disk or refusal excuses every rule's late resolution for a window, whether or not it could hide the failure. Otherwise a resolution may take 23 s, where the promises give 13 s.
- Partial lookups near a lost disk are not judged, which is half of that run's.
- A page of a count is not judged within 4% of its limit, and values need agree only to 1e-8.

## The changes after 6e9a83e0

Another model, which wrote none of them, read the changes from there through 69ff8f64, and ran the tests that it mended.

| What changed | Verdict |
|---|---|
| The test of a label that takes a last site got a lease of a minute in place of 4 s (b32a6a92) | **Weaker.** It hid that a confirmation ran out after a lease. That is fixed, so the 4 s are back |
| Undoing the fill of a short window over a long one dropped both tests of a true surge (5faa0bce) | **Weaker.** Nothing kept that fix from coming back. `a_surge_that_a_gap_could_explain_pages_by_its_deadline` is back, and fails with it |
| Undoing the restart of a wait beside a drained site had no test (b32a6a92) | Added: `a_wait_goes_on_when_its_failure_moves_off_a_site_that_is_drained`, which fails with that restart |
| `7300047-tables` got another seed, under which it is late (c3b2aa3f) | It passes under the old seed's 12 timings, so it showed nothing. But the timing under which it is **wrong** had no expected failure. That is now `7300196-tables` |
| `lone-coordinator-restarts-on-a-narrow-line` lost its mark | Stricter |
| The guarantees: under a comparison with the past, any source that is down counts as an outage (408d672c) | It stays. The promises have a blind rule fire on what its site has, and hold back a page only for a source that was stopped in good order. The sentence narrows an exception, and adds none |
| The guarantees no longer ask that an excused site return for its wait to go on (b32a6a92) | Within the promises. It speaks of records that are truly in the window, so it does not excuse the joining of two short failures |
| `drawn.rs` checks both forms of an alert, and the simulator's old disk loses its limits | Stricter, as asked above |
| The tests of fixes that were undone are expected failures, or went with the code that they tested | Each open bug keeps one that demands the right answer |
| The test of empty records now names every field in its body (244daa76) | As strict. A field that no record has takes no memory, which a new test asserts |
| The test of namesakes gives each `tail` its own log (9e5b732c) | As strict for clones. Two `tail`s of one log are now one source, and their expected failure became a test of real processes |
| The test of a backlog's gap has a window of two minutes in place of one, and restarts (cdaeb69f) | Stricter. It demands the same 35 s, and takes in the expected failure |
| `explain` is tested with a clock that is 390 ms ahead, in place of 50 and 140 | Stricter |
| A series that is no number no longer fails its whole page (d94fb880) | As strict. New tests demand that the source is still down |
| The pager's tests give it cuts without inputs, and several stories lost their marks | Stricter |
| The guarantees had a key page once its only site had been on maintenance for two minutes (255e85b4) | Undone, with that sentence. A group whose sites are all on maintenance pages nobody, so the expected failure that demanded the page now demands none. It asserts nothing of the key's status |
| The key with barely enough records stays paged for 8 s of its site's absence (255e85b4) | Stricter. An absence of over a lease is a new expected failure |
| Two falsehoods of `checks/operations.py` were missed after a restore under a leader | They were no falsehoods there. They took a page that was sent again under its id for the one repeat that is allowed, so they forged only that repeat. They now pass over such a page. No judge changed |

The review did not cover its own mends. Each row of the known issues names only expected failures that exist, and each of those has a row.

## Taking the fixes out

Few of the fixes in eda14fda..408d672c had been seen to fail their tests. So 66 of their conditions were each put back behind a switch, in one build, and the new tests were run with each switch on.
54 failed a test, and two more failed a saved plan. Every commit that was tried failed at least one. These ten parts failed none:

| Commit | What was taken out | Since |
|---|---|---|
| cc5fae40 | A metric is blank by its last reading | Its test had become empty in d863b29e, whose page told of no failure. Mended |
| 5cb28ad3 | A `tail` retires its own entry | The test counted states, and the wrong entry soon has the same. Added `a_tail_retires_its_own_entry_and_not_that_of_a_dead_namesake` |
| 5cb28ad3 | `scrape` says which shipper it is, and gives `reads` only until a batch is taken (two parts) | Added `a_scraper_says_what_it_reads_at_first_and_which_shipper_it_is_unless_it_is_named` |
| 5cb28ad3, d863b29e | After a restart a shipper takes an entry that nobody holds, and is saved with it (two parts) | Added `a_namesake_whose_reboot_its_site_had_not_saved_keeps_the_entry_that_is_left` |
| d863b29e | A namesake that starts prefers a stopped entry to a dead one | Added `a_namesake_that_was_stopped_and_has_rebooted_does_not_stand_for_a_dead_one` |
| c366df5d | A backlog's gap is saved | cdaeb69f rewrote that, and its test restarts the site |
| c366df5d | That gap moves with a guess of the time | **No test** |
| 8fd7bcd3 | A log that replaces its own archive is no copy | **No test** |

Each mended or added test was seen to fail with its switch on. The fixes after 408d672c were not tried in this way.

## The changes after 69ff8f64

A third model, which wrote none of them, read the changes through 5374bf23.

| What changed | Verdict |
|---|---|
| `a_held_incident_hides_no_recovery_unless_a_site_was_on_maintenance` takes its record from a story, since `6300101046-dense` no longer has that case (5374bf23) | As strict, with the same assertion. It was seen to fail with the excuse `may_recover_on_leave` always given, and with it never given. The plan itself is unchanged |
| The test of a chart before its saved points lost its mark, and demands no chart in place of a longer wait (83680f99) | As strict. It also demands a chart once they are read. It does not reach the API's 503 |
| `pages_of` in `checks/falsehoods.py` gives only the first delivery of each id (c2f1094f) | As strict, by reading. It only chooses which page a falsehood forges, and the judges still get every delivery |

cb2ddc53 only adds a test.
