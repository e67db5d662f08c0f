# A check of the tests that changed after f9bd6531

A model that wrote none of these changes read each existing test, plan, judge and guarantee that changed between f9bd6531 and 1d86d55d.
The verdicts come from reading, and no test was run. "The promises" are those of ff81bee6.
No existing plan has another seed or workload, or fewer timings, and no planted bug is gone.

## Looser than the promises demand

| What changed | What passes now | What to put back |
|---|---|---|
| The checker's `waits.rs` counts an excused site's last sums toward a status's `for` | They count for two minutes, also once that site's records have left the window. So two blips that are joined into a page would pass. The story `a_wait_ends_once_an_excused_sites_records_have_left_the_window` still catches that | Count the site's true sums at each tick, as the guarantees say |
| The checker's `pages.rs` looks back a `for` and a look for the cause of a withheld page | Beside an excused site that is demanded, since a page must not be early. But it also gives a second `for` after refused records or a restart, even if they no longer mattered at FIRING's cut | Look back only for an excused site |
| `sim/invariants.rs` lets a held incident stay under SAFE if one of its sites had leave during it | The leave may be long over, and the site may never have gone. `pages.rs` still catches that. The rest of the change is stricter | Require that the site was away |

The first two have since been put back as this says. That change has not been reviewed.
The third now needs a fault that kept the site away during its leave, and no earlier than a lease and 3 s before the incident was held. It was also too strict: an open incident is rightly kept on the very cut that has its site back, as in the plan `page-is-kept-as-its-site-returns-from-leave`. There the site must have been away within 6 s.

## Looser, and rightly so

| What changed | Why |
|---|---|
| `checks/excused.py` stops a parted page's deadline between `recover_at` and the limit | Demanded. Nothing may fire or recover there. An excused site's true records must still have parted the page |
| `findings.rs` allows that a held alert has recovered without a site on maintenance | Demanded, since statuses leave that site out. It needs the leave on record, and the whole `keep_firing_for`. A new test takes the leave away |
| `findings.rs` no longer takes a blind spell for the recovery of an alert that fired with no page | Demanded, since a blind rule goes on firing. The checker now accepts either, so it would miss a skipped `for` there. No new test falsifies this case |
| `pages.rs` finds the leave behind a kept page anywhere since the last UNCERTAIN change | Demanded. A page stays open while a site at fault is unseen. It must now also resolve in time |
| Two tests in `http/decoders.rs`, and `an_old_record_counts_for_a_long_window_...`, make their old records over six minutes old | Demanded. Timeouts must count, and only a `max_age` promises that records are late. The old demand is now an expected failure, `a_backlog_of_a_few_minutes_is_late_...` |
| The guarantees: a page's own wait does not run while only an excused site's absence takes the value across | Demanded. Such a page was early |

## The rest

| What changed | Verdict |
|---|---|
| `parted.rs`: a withheld or kept page must follow within its wait and deadline | Stricter. It had no limit there |
| `guesses.rs`, `guesses/uncounted.rs`, `guesses/untaken.rs` and `incidents/owed.rs` | Stricter. Fewer spells and formulas excuse a page, and each excuse runs out. The new condition in `swallowed` replaces a wider one |
| The guarantees: `for` goes on through maintenance, and refused records fall with the others and start no wait again | Stricter. That such records delay a page at all is still an exception which the promises lack |
| `only_an_excused_sites_records_hold_a_page` lost its mark, and `checks/promises.py` its list of marks | Stricter |
| Five plans and three stories lost their marks | Stricter. `6300101046-dense` and `6300101180-dense` pass because of `findings.rs`, and not of a fix to the product |
| The tests of a slow only site and of a storm's pages side by side lost their marks, and have more cases | Stricter. The second now tells the pager that it has room. Tests in `patience.rs` cover when it has |
| The test of a `tail` whose lines are gone | Stricter. It used to require SAFE while the log was missing |
| `a_restarted_site_waits_for_the_same_sources` expects a gap while a source is overdue | Stricter about SAFE. The source is down at the same tick |
| `a_new_scraper_replaces_only_a_stopped_one_...` lets another host's scraper take a stopped one's place | As strict, with one answer reversed. The promises demand neither. It is safe only if the address names one exporter on both hosts. New cases keep dead scrapers and loopback apart |
| The test of the only site with a wrong clock has four cases for two | Stricter |
| The pager's random tests, the simulator's stories and the test of probes in a full queue share their bodies with new ones | As strict. The old seeds draw as before |
