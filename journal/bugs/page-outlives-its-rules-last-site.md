# A page outlives its rule's last site

**Partly fixed.** The outside review of ff81bee6 found it, with the script `page_outlives_its_rules_last_site`.

**How it showed.** The only site of a rule failed and was retired or relabelled, and its page stayed open.

**Cause.** A rule with no sites kept its incidents, so that a mistaken label resolves nothing.

**Fix.** They end if the fleet's last change retired all the sites that the rule had. A label that takes a rule's last site looks just like a mistyped one, and only the operator can tell them apart.
So while the rule has an open incident, that edit is refused unless it has `--end-incidents`. The fleet's record keeps that word, and the incidents end at once.

**What failed.** Ending them if the rule selects any retired site let [a mistyped label resolve pages](mistyped-label-resolves-pages-once-a-site-was-retired.md). Ending them after two minutes was considered: it is late for a right label, and wrong for a typo that nobody notices.
At first the confirmation lasted until the next relabelling, so a much later edit that gave a rule the site's old labels resolved its pages. A tester of the fixes found that, with the script `old-end-incidents-lets-a-typo-resolve-pages`. It now lasts for a lease.

**Tests.** `a_label_that_was_once_confirmed_lets_no_later_edit_of_a_rule_resolve_its_page`, `a_page_ends_when_its_rules_last_site_is_retired`, `a_page_ends_when_its_rules_last_site_is_relabelled` and `a_label_takes_the_last_site_of_an_incident_only_if_that_is_meant_and_then_ends_it`.

**Cost.** A site that is added again while it still fails pages anew. A script that moves a rule's last site in an incident gets 400.

**What is left.** `sites restore` is never refused, and keeps such pages open, as does an incident that opens while the edit is being stored. `a_page_ends_when_its_rules_last_site_is_relabelled_unconfirmed` is expected to fail. The same goes if no coordinator leads for a lease just after the label is stored.
By reading, an edit that makes a rule select only the sites that were retired last still ends its incidents.
