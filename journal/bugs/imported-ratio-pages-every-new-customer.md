# An imported ratio paged for every new customer

**Fixed.** Found by a tester of the connectors' fixes, and caused by 4dac07eb. Its script is `imported_ratio_pages_every_new_customer`.

**The cause.** A divisor with an offset is 0 for every new key, and division by zero had been made to fire. So it did for any divisor whose series were absent.

**What failed.** Taking every 0 in the past for absent series missed a surge from a standstill.

**The fix.** A quotient fires at a divisor of 0 only if [that has lines](../absent-series.md), which also gives the cost.

**The tests** are `a_new_series_is_no_surge_against_its_past`, `a_series_that_stood_still_is_a_surge_against_its_past` and `division_by_zero_fires_as_it_does_in_prometheus`.
