# A gap pages a comparison of two windows

**Partly fixed.** A tester of the connectors found three cases on steady traffic. ff81bee6 has them too.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `two-window-surge-pages-after-a-gap` | `rate()[10s] / rate()[1m]` paged 9 s after `scrape` was back from a stop of 35 s | Only windows that end at different ticks counted as a comparison, so the gap was not filled | So does any formula that more records in one window alone would take back. A burn rate of shares is no such formula, and pages as before |
| `fall-against-the-past-pages-in-a-refusal` | `count() / count() offset` paged as a refusal's gap began to grow | The drained sums became the site's stand-in. Only [a low total's were made up](full-disk-pages-a-low-total.md) | So are those of a comparison with the past |
| `restart-in-the-first-offset-pages` | A restart before the rule had a past paged one offset later | The past window is filled from the stand-in's past sums, which were 0 | **Open.** There was no time to try one |

**What is left.** The third case, and the first if it is the site that restarts and its shipper drops its backlog: [those records count for only a lease](restart-withholds-a-real-fall.md).

**Tests.** `a_gap_takes_no_short_window_above_a_long_one_and_a_surge_still_pages` and `a_refusal_pages_no_fall_against_the_past_as_its_gap_begins_to_grow`. `a_gap_from_before_a_rule_had_a_past_pages_nobody_an_offset_later` is expected to fail.

**Cost.** While a gap is in the long window, a surge pages only if it is across with that gap filled. That is later than is promised, so `a_surge_that_a_gap_could_explain_pages_by_its_deadline` is expected to fail.
