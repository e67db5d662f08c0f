# A gap pages a comparison of two windows

**Fixed.** A tester of the connectors found three cases on steady traffic. ff81bee6 has them too.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `two-window-surge-pages-after-a-gap` | `rate()[10s] / rate()[1m]` paged 9 s after `scrape` was back from a stop of 35 s | Only windows that end at different ticks counted as a comparison, so the gap was not filled | **Open.** See below |
| `fall-against-the-past-pages-in-a-refusal` | `count() / count() offset` paged as a refusal's gap began to grow | The drained sums became the site's stand-in. Only [a low total's were made up](full-disk-pages-a-low-total.md) | So are those of a comparison with the past |
| `restart-in-the-first-offset-pages` | A restart before the rule had a past paged one offset later | The past window is filled from the stand-in's past sums, which were 0 | **Open.** There was no time to try one |

**What failed.** Filling the gap for any formula that more records in one window would take back mended the first case. It was undone, since it lost a true page (`dead-source-loses-a-two-window-fall`, by a tester of the fixes).
A growing gap gives its site back all that it has lost, however small the dead source was. A comparison is across for only a window or an offset, so it is back before that guess runs out.

**A regression, mended for a dead source.** A comparison with an `offset` lost a true page in that same way, which ff81bee6 does not. Now a down source's growing gap is filled only for a rule that fires on silence.
A refusal, a source that was stopped with SIGTERM, and a gap that has ended are filled as before.

**What that left.** The first and third cases. A true fall can still be lost at a site that is refusing records, or has a stopped source. Taking that filling out would bring back the second case.

**Tests.** `a_refusal_pages_no_fall_against_the_past_as_its_gap_begins_to_grow` and `a_fall_against_the_past_pages_although_a_source_of_its_site_is_down`. These were expected to fail: `a_gap_takes_no_short_window_above_a_long_one`, `a_gap_from_before_a_rule_had_a_past_pages_nobody_an_offset_later` and `a_fall_against_the_past_pages_although_its_site_refuses_some_records`.

**Cost.** A large source that dies pages as a fall against the past, although its service may be well. The leader cannot tell the two apart, and a lost page is worse. `a_dead_source_pages_no_fall_against_the_past` was expected to fail.

**The later fix.** [Sources now say what they cover](../sources.md). A gap has a size, so the leader stands in for no more than the site lacks, and a backlog fills the hole of a restart.
That left a hole that no backlog fills, from before the rule had a past. A last word that has nothing of the window which the hole has reached now counts as none, so the site's own sums are stretched over the hole.
See `a_gap_from_before_a_rule_had_a_past_pages_nobody_an_offset_later`, and for the opposite input `a_true_surge_over_a_past_with_such_a_gap_pages`.
