# An edit resolves a page while a site is missing

**Fixed.** [Make before break](../edits.md#make-before-break): the old version holds the page until the new one has its window. `an_edit_that_reads_a_new_field_resolves_no_page_while_a_site_is_dead` shows that on real processes, and that the next incident pages.
If a part of the window is still unknown then, the sites at fault hold the incident: see `an_incident_does_not_end_because_the_older_part_of_its_window_is_no_longer_known`.

## Before that

Found by a tester of the core, on real processes. `010f926` has it too.

**How it showed.** One site was dead, so the page for `count() where status >= 500` was a partial finding. An edit made the rule read a new field.
The page resolved 0.4 s later with "count() = 20, not above 500", although the errors had not eased, and paged again once enough of the window was known.

**The cause.** The records from before the edit lack the field, so they counted as none and the value was back. That was a finding over the very same sites as the one that had paged,
and its reason was still `missing_sites`, which hides `lacks_field`. So it passed for a [turn](../../docs/reference/pages.md#one-incident-one-page).
[Blindness](blind-partial-page-resolves.md) and [a site that takes no records](blocked-site-resolves-page.md) do the same.

**What was tried.** In `9837c240`, while a partial finding fired, a cut that was back was no finding if its failures might only be unseen. The status was then UNCERTAIN with no `partial`, which ends no page.
That mended all three bugs. Counting `lost_input` too made partial findings late in the simulator, and was left out.

**Why it was undone.** An incident that really ended during such a hold kept its page open, so the next one notified nobody. Testers showed that [for blocked sites and blind rules](blocked-site-swallows-next-page.md),
and then [for a field that is lacking](takeover-swallows-next-page.md). A page that resolves early and comes again, beside a ticket for the missing site, is the smaller harm.

**What is left to try.** Keep the page open, but let a crossing that follows such a hold page anew. The pager must then be able to tell a held finding from any other status with no `partial`, which changes a format.
