# A key with a row was never shown as pending or recovering

**Fixed.**

**Found by** the outside review of ff81bee6 ("A key with a row is never shown as pending").

**How it showed.** Its status had no `pending_since_tick` or `recovering_since_tick`, it was in no list or count of pending groups, and `rules apply` did not warn that its wait would start again.

**Cause.** A stored wait has a digest of its limit. These readers compared that with the rule's default limit, and took the wait for one that an edit had ended.

**Fix.** `Limits::rule_of` gives the rule that a key is judged by. Statuses, lists, warnings, `group/value` and `explain` all use it.

**Test.** `a_key_with_a_row_has_the_statuses_waits_and_warnings_of_a_fixed_limit`.

**Cost.** A rule's own count of pending groups cannot go through every key. With a table it counts the stored waits, so one that an edit has ended counts until the leader has stored that.
