# Two edits in a row forget a silent key that had no room

**Fixed.**

Found by the site's randomised test.

**How it showed.** In seed 914 of the site's randomised test, an edit lowered `max_groups` of a rule that fires for silent keys, so some keys were turned away and in doubt. The site restarted, and a second edit came before the first was filled.
One of those keys was then neither watched nor in doubt, so it would have been SAFE although it was silent.

**Cause.** The new table took its older sums from another rule's table, which had a shorter `forget_after` and no longer knew the key. That table had too many keys as well, and its list of those was taken for the whole list.

**Fix.** The list is trusted only if it comes from the rule's own table, and that had a whole one. Otherwise every key that the table lacks stays in doubt, as after a fill from the log.

**Test.** `a_key_that_was_turned_away_is_still_doubted_when_the_sums_come_from_another_rules_table`.

**Cost.** After such edits, the doubt of a table that is over its bound can cover keys that it has never seen.

**Attacked.** By reading. The fix can only keep a doubt that would have been dropped, and that doubt still ends when the keys would have been forgotten. A restart during the fill takes the doubting side.
