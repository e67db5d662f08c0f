# A key that had left put every customer in doubt after a failover, a restart or an edit

**Fixed.** Found by a tester of a8ed07c0.

**How it showed.** A rule had two fields in `by`, and a table of limits for one of them. One key left the window. After the next failover, every calm key was UNCERTAIN with `too_many_groups` for two to four minutes.

**Cause.** Sites push a row of zeros for a key that has left, in case it comes back. Such a rule needs the name of every key to find its limit, and the new monitor asked for that one's too. No site had it any more, and a key without a name may be any key.

**Fix.** A row of zeros is no key, unless the rule remembers silent keys. Sites keep no such row for a rule that does.

**Test.** `a_key_that_has_left_puts_no_other_in_doubt_after_an_edit_or_a_restart`.
