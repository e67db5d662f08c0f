# A restart pages a customer under an error budget

**Fixed.** The outside review of ff81bee6 found it, with the script `site_restart_pages_a_customer_under_a_difference`.

**How it showed.** A customer far within its budget paged while its large, healthy site restarted.

**Cause.** A lent floor was disregarded whenever an empty window had a margin, since it might only hand back the site's share of the limit.

**Fix.** The share is taken off the floor, and the rest counts under every rule.

**Test.** `neither_an_absence_nor_a_takeover_during_it_pages`, with a keyed total.
