# A check of the tests that changed after 93567dac

Someone who wrote none of these changes read each existing test, plan, snapshot, planted bug, judge and guarantee that changed between 93567dac and 7accca41.
The verdicts come from reading, and no test was run. No existing plan has another seed or workload, or fewer timings, and no planted bug is gone.

## Weaker

The rows on `invariants.rs`, `pages.rs` and `owed.rs` have since been [narrowed](judges-that-excuse-less.md#pages-that-part-from-their-status).

The first five come from one decision: [a page may part from its status](absent-sites.md#input-that-no-status-counts). That mends pages which were known to be false,
so the old checks cannot simply come back. But their replacements allow more than the decision needs.

| What changed | Why it is weaker | What to put back |
|---|---|---|
| The guarantees: a low total allows for records that were turned away | This is a new exception to a page's deadline. A real fall at such a site can wait two minutes and more, and then its `for` again, which the guarantees do not say | The old deadline would bring the false page back. List the delay as a cost and a known issue, and name the second `for` |
| `refused_input_delays_no_page`, renamed | It excuses a page by the most that a site ever had, and the guarantees only by what it had before. Its check of the status is new | Use each site's load from before its refusal |
| `sim/invariants.rs` | Any incident that was held may stay so under SAFE, with no maintenance at all. The checker still catches that | Require that the hold began under a leave |
| The checker's `pages.rs` | "Nobody was paged" and "its page stayed open" are off once a page is withheld or kept, and stay off when the cause ends. Only the looser `incidents/owed.rs` is left | End `is_withheld` after its cause, `for` and the deadline. End `is_kept` likewise, unless a site is still absent |
| `incidents/owed.rs`, through `guesses/uncounted.rs` | A site that was only cut off, paused or slow counts as having missed records. Records without keys count at every site, for as long as they come. Any formula of totals is excused | Count only restarts, and only for low totals and offsets. End the excuse for keys after two minutes and a window |
| `a_customer_whose_only_site_dies_pages` | It lost its mark with the site also cut off. Its other changes are stricter | Run it without `cut_off` too |
| The rate of late changes under loss | Each miss now joins the divisor, which moves the limit from 1% to 1.01% at most | Nothing. The old rate could pass 100% |

## The rest

| What changed | Verdict |
|---|---|
| The guarantees on over three sites in doubt, edits of the window, last sums on maintenance, and keys whose sites have died | Stricter |
| [The excuses that were taken out](judges-that-excuse-less.md) of the checker and `judge_every_key.py`, with the rewritten `swallowed` | Stricter |
| The checker lets an incident end when its last site is retired | As strict. That was promised, and it needs the fault on record |
| The simulator's clocks, starts and generators, and the oracle's count of lines | As strict. The old kinds of seed draw as before |
| Five plans, a story in `checks/` and the other expected failures lost their marks | Stricter. Four of the plans pass with no fix aimed at them |
| The test of a stopped `scrape` expects FIRING with no incident, where it expected `source_down` | As strict on pages. The guide to Prometheus must say the same |
| The test of a slewed clock moved to the steady clock | As strict. It allows 40 ms for 300, but tests only the arithmetic |
| `drawn_alerts_give_the_verdict_of_promtool` was rewritten, and an absent divisor must now not fire | Stricter. It fills fewer sums with 0, and runs `scrape`'s code |
| The import's two snapshots, its spellings and its tests' records | As strict |
| The site's oracle ends a span at its offset, and leaves out records that are too old for a rule | As strict |
| The tests of a partial cut, an audit after a restart, restores, a backup's tables and another log's rotation | Stricter |
| The test of an upgrade shares its body with a new one | As strict |
| Renamed types and fields in many tests and one planted bug, and one renamed expected failure | As strict. Each edit of all 32 planted bugs still matches its file once |
| The check of reach for `--dense` was taken out, and put back after this review | As strict, but for the one state that it cannot draw |
| `batches_keep_their_distance_after_a_guess_that_was_ahead` lost its mark with another setup | As strict. After this review its old body is back under another name, and is still expected to fail |
| The plan `7704016222-successions` has 48 timings for one | Stricter |
| `a_small_site_goes_on_pushing_its_keys_...` is unchanged | As strict. But its author says that the new traffic for names now comes too late for it to see |
