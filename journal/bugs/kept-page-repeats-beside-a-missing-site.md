# A kept page repeats beside a missing site

**Fixed.** A tester of the core's fixes found it, with the script `kept_page_repeats_beside_a_missing_site`. It came with 525ecaec.

**How it showed.** A failing site returns from maintenance with an empty window while a bystander is down, and its first records page anew.

**Cause.** The bystander was by then the only holder, so the failure seemed to be elsewhere.

**Fix.** A crossing within a lease of a holder's return is the same incident, and a site that left before the incident is not named as a holder.

**Test.** `a_restart_on_maintenance_repeats_no_page_beside_a_missing_bystander`.

**Cost.** A failure elsewhere in that lease shares the open page.
