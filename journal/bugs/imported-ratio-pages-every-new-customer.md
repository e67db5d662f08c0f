# An imported ratio paged for every new customer

**Fixed.** Found by a tester of the connectors' fixes, and caused by 4dac07eb. Its script is `imported_ratio_pages_every_new_customer`.

A divisor with an offset is 0 for every new key, and division by zero had been made to fire. Such a divisor is now taken for absent series. The cost is that a series which had stood still does not fire either, as at ff81bee6: `a_series_that_stood_still_is_a_surge_against_its_past` is expected to fail, and the drawn alerts no longer have such divisors. It needs [sites that know of still series](imported-alert-misses-a-counter-that-stands-still.md). A divisor without an offset fires at 0 even if its series are absent.

**The test** is `a_new_series_is_no_surge_against_its_past`.
