# Listing one more value of a category pages on steady traffic

**Fixed.** A site leaves out whole ticks, and never a selection of records. And by [make before break](../edits.md#make-before-break), the old list decides until the new one has its window.
`listing_a_value_pages_nobody_and_a_flood_from_it_pages_once_through_the_switch` shows it on real processes.

## Before that

Found by a tester of the core, on real processes. `010f926` has it too.

**How it showed.** The traffic was a third each of east, west and images, which is 1.585 bits whether or not "images" is listed. An edit listed it.
Within 0.3 s a partial finding paged with "entropy(origin) = 1, below 1.2", and so did a rule on `herfindahl`.

**Cause.** A site cannot tell which of its older "other" records had the new value, so it said `lacks_field` and left those records out, and only those.
That is a skewed sample and not a shorter window. The leader [withholds only totals](new-field-pages-everyone.md) under `lacks_field`.

**What was tried.** In `f0942051`, `entropy` with `below` and `herfindahl` with `above` went on counting those records as "other", so that the edit did not move their values.

**Why it was undone.** A tester who tried to break it found three regressions, on real processes.

- Listing the origin that is flooding split its records between "other" and its own count, which adds up to a bit of entropy. A flood at 0.11 bits was not under a limit of 0.8 for two thirds of a window.
  Its page resolved, or under a `for` did not come.
- A rule that was added with a longer list paged at once on even traffic, since all the older "other" records counted as one value.
- A keyed `entropy` with `above` paged falsely, since it shared its table with a rule that had `below`, and so got the split sums.

**What is left to try.** Page only if the value is across however the unknown records are shared out, and turn back only if it is back however they are. The leader needs their number for that, which changes the wire format.
To withhold these findings would lose true pages for a window, as [earlier fixes did](../testers.md#what-the-fixes-broke).
