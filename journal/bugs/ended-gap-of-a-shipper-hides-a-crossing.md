# A shipper's ended gap hid a crossing

**Fixed.** Found by a tester of the core's fixes, and caused by c8ab5343. Its script is `ended_gap_of_a_shipper_hides_a_crossing`.

**How it showed.** After one healthy site's shipper had reported a gap, a failure elsewhere paged 308 s late, and its rule was SAFE meanwhile.

**Cause.** Any ended gap of a source passed for a restart, and the site's healthy records were stretched over it.

**Fix.** That commit is undone. **Cost.** [A stopped `scrape` pages again](stopped-scrape-raises-a-page.md).

**Test.** `a_shippers_gap_that_has_ended_hides_no_crossing`.
