# After a restore, a failure elsewhere notified nobody

**Fixed** by [generations](../generations.md) and [the pager's cells](../pager-cells.md): no page is adopted, so whatever is across after a restore notifies. That an incident which goes on notifies once more is a stated bias. The test is `what_still_fires_pages_once_more_and_then_its_old_page_resolves_whatever_its_labels_are`.

The rest of this page describes the bug as it stood at `b222729a`.

A tester saw the cause in the code, and a developer of the pager showed it on real processes. ff81bee6 has the same code.

**How it showed.** One site's failure had paged, and the store was wiped or put back from a backup. That site died, before or after the restore. Ten seconds later another site failed.
The API had a new incident, but Alertmanager notified nobody, since that incident had [adopted the id](../lost-memory.md) of the open page. With no restore it notified. That could happen for the rest of the term.

**Cause.** Only an incident that opened soon after its rule's first finding was to adopt an id. A finding counted if its cut had inputs, but the pager is given cuts without them. So none ever counted. The unit tests' cuts had inputs.
Also, once a restore was proved, any held page could be adopted, even one that this leader had itself found across and then held.

**Fix.** An incident adopts nothing if its rule has been judged without the same sites, and by the same rules and fleet, for longer than the incident takes to open. Nor does one that replaces a held page which was found across in this term.

**What failed.** At first that time left out the two minutes for which a missing site puts off a key's `below` total. A tester of the fix saw such a key notify again 122 s after a lost store, with `restore-pages-a-low-key-again`.
`a_low_key_keeps_its_page_although_a_missing_site_puts_off_its_incident_for_two_minutes` shows the mend.
That mend (d1f81536) costs a notification. A low key that recovers as the store is lost, and fails anew 25 or 80 s later beside a missing site, keeps its old page and notifies nobody again. A tester of the fixes saw that in 2 of 2 runs, as at 408d672c. Just before the mend it notified at 125 s.

**Not chosen.** Counting from the rule's first finding, as was meant. An incident would then page again whenever its site returned a few seconds after the others, or its rule was put back later. Neither does today.

**Tests.** `an_incident_that_begins_after_a_loss_of_the_store_adopts_no_page_that_was_left_open`, whose cuts now lack their inputs too, and `a_failure_elsewhere_pages_although_the_held_incident_has_gone_on_through_a_restore`.
`an_incident_keeps_its_page_although_its_site_returns_long_after_a_loss_of_the_store` has the opposite case.

**Cost.** Beside a missing site, an incident that went on through a restore notifies again if it is slow to show, as in a storm whose last keys are found seconds after the first.
A tester of the fix showed the same for an incident that only `recover_at` or `keep_firing_for` holds at the restore, and that crosses again later, with `restore-pages-a-wavering-incident-again`. ff81bee6 notified once there.
That looks just like a failure elsewhere while the site at fault is missing. Exempting such rules would lose their page in that case, which is worse, so the repeat stays.
`an_incident_that_keeps_firing_through_a_restore_beside_a_missing_site_is_one_page` is expected to fail.

**What is left.** Nobody knows which site was at fault for a page that the store has forgotten. So a failure elsewhere still joins it in the first seconds, or just after an edit or a site's return. Under a keyed `below` total that lasts two minutes.
Only the rule's own status dates its findings, so a region's incident joins it at any time while other regions lack sites too.
`a_failure_elsewhere_pages_although_it_begins_during_a_restore` is expected to fail.
