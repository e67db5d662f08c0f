# A short absence pages a failing customer again

**Fixed.** The outside review of ff81bee6 found it, with the script `short_absence_pages_a_failing_customer_again`.

**How it showed.** A third of the sites paused for 8 s, and 2 to 4% of the failing customers got a second page.

**Cause.** Holders with three quarters of the blame made any relapse a new failure. That blame dated from a key's first few records.

**Fix.** A failure is the holders' alone only if records at hand are seen to be well, whatever the blame.

**What failed.** Asking only that the records at hand were not failing still paged 1 of 879 again. By reading, that key had none at hand. One run since has paged 0 of 870 again, which is too few to prove that.
92d6f255 removed that share, so that a relapse within a lease was always the same incident. Then a real failure elsewhere within that lease never paged, and `an_alert_that_cannot_resolve_while_a_site_is_down_does_not_mute_the_next_incident` failed.

**Test.** `a_customer_that_fails_everywhere_does_not_page_again_for_a_dip_in_its_records` and `a_failing_customer_does_not_page_again_after_a_moment_with_no_records_at_hand`.

**Cost.** None is known. A dip that lasts over a lease still makes the next crossing a new incident, as the guarantees demand.
