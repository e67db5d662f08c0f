# An edit of `where` makes a silent customer SAFE

**Fixed.**

Found by the outside review of `010f926`.

**How it showed.** A customer's last record was inside the edited rule's window, and no longer in the log. The rule said `short_log` until that record would have left the window, and was then SAFE (`edit_forgets_silent_key`).

**Cause.** `inherit_keys` left the keys of the first window to the fill, and trusted it even if it had a gap there.

**Fix.** The new table keeps a list of the old one's keys. A key leaves the list when it has a record that counts, when the log shows that it had none, or when it would have been forgotten. The rule says `short_log` while any is left.
One tick of doubt for all keys would have been less code, but an edit that uses a new field would then leave a fleet of busy customers UNCERTAIN for all of `forget_after`.

**Test.** `a_key_that_is_in_the_new_window_and_not_in_the_log_is_doubted_until_it_comes_or_would_be_forgotten`.

**Cost.** The list holds up to `max_groups` keys for each such edit, in memory and in the checkpoint.
