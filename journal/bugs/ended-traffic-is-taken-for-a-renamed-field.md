# A pause in one kind of log is taken for a renamed field

**Fixed.**

Found by a sweep of the simulator.

**How it showed.** Most of a site's records stopped while another kind went on, and rules about the first kind were UNCERTAIN with `no_keys`. Such runs were 3 seeds in 5,000. It came with [the fix for renamed fields](renamed-field-is-safe.md), and was never released.

**Cause.** Two fields were taken to be of one kind of log if each had been in most records, even at different times.

**Fix.** They must have been in one record, which a site knows when together they outnumber the records of a tick.

**Tests.** The plans `ended-traffic-is-taken-for-a-renamed-field` and `ended-traffic-is-doubted-within-its-window`, and `a_pause_in_one_of_two_kinds_of_log_is_no_field_that_has_gone`.

**Cost.** 16 bytes for each field. A kind of log that has no declared field of its own still cannot be told from a renaming.
