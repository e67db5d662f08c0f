# A dead bystander holds a page for good

**Fixed.** The outside review of ff81bee6 found it, with the script `dead_bystander_holds_a_page_for_good`.

**How it showed.** A site died, its traffic moved, and a later surge's page never resolved.

**Cause.** No stand-in aged during an incident, even that of a site which had left before it.

**Fix.** Such a stand-in goes on draining, unless its site is a mover.

**Test.** `a_site_that_died_before_an_incident_does_not_hold_it_for_good`.
