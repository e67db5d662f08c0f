# Records of no weight hid that a site was blind

**Fixed.** Found by a tester of the connectors, with `weight-zero-hides-stopped-input` and `weight-zero-dilutes-blindness`.

**How it showed.** With one imported alert that counts lines, a site whose counters froze opened no ticket. A log whose lines were all rejected or late left its rule SAFE.

**Cause.** `scrape` then names idle series with the weight 0, and those records passed for input. It came with [the import's test for absent series](../absent-series.md).

**Fix.** `Batch::input` leaves them out, and idleness, lateness and rejections go by it.

**Test.** `records_of_no_weight_do_not_hide_that_the_others_are_late` and `records_of_no_weight_are_no_input`.

**Cost.** `safezone_site_records_accepted_total` no longer counts them.
