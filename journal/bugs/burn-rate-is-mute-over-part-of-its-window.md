# A burn rate paged nobody while part of its window was unknown

**Fixed.**

Found by a tester who tried [variants of the fixed bugs](../variants-of-the-fixed-bugs.md) on real processes.

**How it showed.** An edit added a burn rate over a newly declared field, while every request failed. It was UNCERTAIN with no finding until its long window was whole. So was `sum(ok) / count()` with `below`.
One site with `short_log` is enough for that, and the window may be days long. The same share written as `mean(ok)` paged at once.

**The cause.** It came with [the fix for totals that paged falsely](new-field-pages-everyone.md). That let a formula of totals page only if it fires `above` and has one window.
Its test for those multiplied the sums, which leaves 0 as it is. So `1000 - sum(x)` with `above = 0` still paged falsely before its first record.

**The fix.** A formula also pages if it has records, and its value stays the same when the sums of any one of its windows are multiplied. It is then like a mean. In both tests a sum of 0 counts as 1, since the part that is not known may add to it.

**The tests.** The stories `a_share_that_is_written_with_totals_pages_over_part_of_its_window` and `a_total_that_is_0_over_the_part_of_its_window_that_is_known_pages_nobody`.

**What it cost.** Such a formula can page as a partial finding over a few records, as a mean can. `min_records` prevents that.

**Review.** A second reader found no false page. The danger would be a share whose divisor counts old records that its dividend lacks. On two real sites with steady traffic, an edit declared two fields and added nine rules over them,
among them `sum(ok) / count()`, `sum(ok) / sum(x)` with an old `x`, and formulas of two windows. None paged in the next 12 s. Counting a sum of 0 as 1 can withhold a finding over very few records, but cannot raise one, since the true sums must be across too.
