# A short absence pages a failing customer again

**Open.** The outside review of ff81bee6 found it, with the script `short_absence_pages_a_failing_customer_again`.

**How it showed.** A third of the sites paused for 8 s, and 2 to 4% of the failing customers got a second page.

**Cause.** Holders with three quarters of the blame made any relapse a new failure. That blame dated from a key's first few records.

**What failed.** 92d6f255 removed that share, so that a relapse within a lease was always the same incident. Then a real failure elsewhere within that lease
never paged, and the fault test `an_alert_that_cannot_resolve_while_a_site_is_down_does_not_mute_the_next_incident` failed. A missed page is worse than a repeated one, so the share is back.

**A fix to try.** Page anew only if the sites at hand have moved since the incident opened, by their sums in its cut.

**Test.** `hovering_beside_a_missing_culprit_pages_at_most_once_more` has the same cause, and is expected to fail.
