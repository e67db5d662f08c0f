# A restart on maintenance resolves a page, and pages again

**Fixed.** The outside review of ff81bee6 found it, with the script `restart_on_maintenance_resolves_and_pages_again`.

**How it showed.** A failing site on maintenance restarted for 3 s. Its page resolved and came again, and a low total fired.

**Cause.** An excused site is left out of a cut that still counts as whole, and the page followed the status.

**Fix.** [The page may part from the status](../absent-sites.md#input-that-no-status-counts). A site that leaves on maintenance is absent for pages for two minutes. To excuse one that is missing already still releases its pages.

**Test.** `a_failing_site_that_restarts_on_maintenance_has_one_page`, and the others in `stories/uncounted.rs`.

**Cost.** SAFE can have an open page, and FIRING none. A page that rests on a site which stays away changes two minutes later than before.
