# A restart on maintenance resolves a page, and pages again

**Open.** The outside review of ff81bee6 found it, with the script `restart_on_maintenance_resolves_and_pages_again`.

**How it showed.** A failing site on maintenance restarted for 3 s. Its page resolved and came again, and a low total fired.

**Cause.** An excused site is left out of a cut that still counts as whole, so it has no stand-in.

**What is known.** No fix has been tried. Giving the site a `Lack` in `Monitor::judge` is not enough: a whole cut must then be UNCERTAIN wherever the two values differ, and the checker demands SAFE or FIRING of it. To excuse a site that is already missing must still release its page.

**Test.** `a_page_stays_open_while_its_site_restarts_on_maintenance` is expected to fail.
