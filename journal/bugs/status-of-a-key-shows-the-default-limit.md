# The status of a key showed the rule's default limit

**Fixed.**

**Found by** the outside review of ff81bee6, with `status_of_a_key_shows_the_default_limit`.

**How it showed.** `safezone status RULE customer=acme` printed "FIRING 50 above 100".

**Cause.** The command took the limit from the rule.

**Fix.** It takes the one in the answer about that group, which comes from [the key's own rule](key-with-a-row-is-never-pending.md).

**Test.** `a_key_with_a_row_has_the_statuses_waits_and_warnings_of_a_fixed_limit`.

**Cost.** None.
