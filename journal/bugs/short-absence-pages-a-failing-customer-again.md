# A short absence pages a failing customer again

**Open,** in part: after the fix below, the script's last run paged 1 of 879 such customers again. That is not traced. The outside review of ff81bee6 found it, with the script `short_absence_pages_a_failing_customer_again`.

**How it showed.** A third of the sites paused for 8 s, and 2 to 4% of the failing customers got a second page.

**Cause.** Holders with three quarters of the blame made any relapse a new failure. That blame dated from a key's first few records.

**Fix.** If the records at hand are failing too, and are only too few, the failure is not the holders' alone, whatever their blame.

**What failed.** 92d6f255 removed that share, so that a relapse within a lease was always the same incident. Then a real failure elsewhere within that lease never paged, and `an_alert_that_cannot_resolve_while_a_site_is_down_does_not_mute_the_next_incident` failed.

**Test.** `a_customer_that_fails_everywhere_does_not_page_again_for_a_dip_in_its_records`.

**Cost.** None is known. A dip that lasts over a lease still makes the next crossing a new incident, as the guarantees demand.
