# A new rule for a change either way pages on steady traffic

**Fixed.** A tester of the core found it, with the script `new_two_sided_rule_pages_on_steady_traffic`.

**How it showed.** A new rule on `abs(rate() - rate() offset 1h)` paged at once, since its earlier window lay beyond the log.

**Cause.** The unknown part was tried with no records and with very many. Such a formula is across at both ends.

**Fix.** It must also be across if nothing has changed between the windows. A band around a constant does not page while a few more records would bring it nearer, and very many take it further.

**Test.** `a_rule_for_a_change_either_way_does_not_page_for_a_window_that_the_log_lacks` and `a_band_around_a_constant_pages_nobody_over_part_of_its_window`.
