# An incident that goes on through a restore gets a second page in Alertmanager

**Fixed.** Shown by `restore_pages_a_continuing_incident_again`. Found by a tester of the operator's tools.

**How it showed.** It did if the backup had the incident as held, or if another term began before the incident was found again.

**Cause.** The successor of a held page never adopted its id, even if only a backup said that it was held. And only the first term after a restore adopted the ids that the store had lost.

**Fix.** Any term adopts while the store's past is unknown. A held page is adopted too, once the sites have proved the restore.

**Test.** `an_incident_keeps_its_page_although_another_term_begins_before_it_is_found_again` and `a_page_that_the_store_has_as_held_is_kept_only_if_that_is_a_backup`.

**Cost.** A failure at another site that begins during the restore joins the page that is open.
