# Keeping one more decimal place paged for a short burst

**Fixed.** [Make before break](../edits.md#make-before-break): the old version decides on the old numbers until the new one has its window, and no rule mixes the two.
`a_burst_just_after_an_edit_of_decimals_and_limit_pages_nobody_although_nodes_restart` and `an_edit_of_decimals_gives_steady_numbers_no_spread` show it.

A rule with a new name, or a window of over ten minutes, still pages on the part of its window that it has, and is UNCERTAIN meanwhile. Its unknown past may have been calm or across, and to withhold the page could hide an incident.

## Before that

Found by a tester who checked a record of clients' requests against the promises. `010f926` has it too.

**How it showed.** A mean was steady at 0.28, against a limit of 0.5. After `decimals = 2` became `3`, an ordinary burst of 2 s paged. The cut named 9,700 records, and gave the mean of the last 1,000.

**Cause.** A fill took each logged number as absent, since it could not know the third place. The window was then only the seconds since the edit, and a mean pages as a partial finding under `lacks_field`.

**Fix.** The logged numbers count as they are, if every rule that the fill is for and that reads the field ran on them with the same value, `where`, `by` and limit, and none is grouped by it (`keeps_rough_numbers`).
The edit then does not move the value. A tie, where decimals are dropped, is rounded to even in the same case. The status is still UNCERTAIN with `lacks_field`, and no finding is held back.

**Cost.** For one window the older numbers are off by up to half of their old last place. An incident that only the new places can show may page up to a window later, and a variance can be raised by the square of that error.
A tester of the fix showed that this pages on steady traffic, for a `stddev` or a comparison with an earlier window whose limit lies within the old rounding. That did not page before. The fix stays, since a burst is far likelier.

**What is still open.** For a new rule or limit the numbers are left out as before. Counting them would bring other false pages: a field with no decimals has logged 0.3 as 0, which is across a new `below = 0.1`.
Rules share sums, so one such rule decides for all that read the field. A full fix pages only if the value is across for every possible error, which the leader cannot tell from the sums.
The same short window, under a cut that names all its batches, follows the declaration of a new field. Withholding those findings would lose true pages, as [earlier fixes did](../testers.md#what-the-fixes-broke).
