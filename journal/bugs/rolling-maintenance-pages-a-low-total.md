# A rolling restart on maintenance paged a healthy low total

**Fixed.** Found by a tester of the operator's tools, with `rolling-maintenance-pages-a-low-total`. ff81bee6 pages at the first absence.

**How it showed.** Two sites that `scrape` feeds restarted on maintenance, one after the other. A `below` total paged as the second returned.

**Cause.** For a second after such a return, the page was judged with that site's earlier sums in place of the records that any other site had missed.

**Fix.** It is judged with both.

**Test.** `restarts_on_maintenance_in_a_row_page_no_low_total`.

**Cost.** A true page may wait for that second.
