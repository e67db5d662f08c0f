# After the first site was renamed, a table's limits stopped counting

**Fixed.**

**Found by** the outside review of a8ed07c0.

**How it showed.** Customers at three times their own limits were SAFE, until the leader changed.

**Cause.** The ids of keys were hashed with the name of the fleet's first site. The rename gave the table's limits new ids, while the running monitor kept the old ones.

**Fix.** A member keeps the names that it has had, and the hash takes the one that the first site joined under. A constant would have done too, but would change every id at the upgrade, and with them the standbys' copies and the stored last words.

**Test.** `rows_count_after_any_site_has_been_renamed`.

**Cost.** A member's record has a new field, with at most eight former names.
