# A page outlives its rule's last site

**Fixed.** Every edit now goes through [the check of edits](../check-of-edits.md), and a rule with no site has no incident.
The test is `an_edit_that_takes_the_last_site_of_an_incident_is_refused_unless_that_is_meant_and_then_ends_it`.

## Before that

The outside review of ff81bee6 found it, with the script `page_outlives_its_rules_last_site`.

**How it showed.** The only site of a rule failed and was retired or relabelled, and its page stayed open.

**Cause.** A rule with no sites kept its incidents, so that a mistaken label resolves nothing.

**Fix.** They end if the fleet's last change retired all the sites that the rule had. A label that takes a rule's last site looks just like a mistyped one, and only the operator can tell them apart.
So while the rule has an open incident, that edit is refused unless it has `--end-incidents`. The fleet's record keeps that word, and the incidents end at once.

**What failed.** Ending them if the rule selects any retired site let [a mistyped label resolve pages](mistyped-label-resolves-pages-once-a-site-was-retired.md). Ending them after two minutes was considered: it is late for a right label, and wrong for a typo that nobody notices.
At first the confirmation lasted until the next relabelling, so a much later edit that gave a rule the site's old labels resolved its pages. A tester of the fixes found that, with the script `old-end-incidents-lets-a-typo-resolve-pages`. A retirement had the same flaw, which ff81bee6 lacks.
Letting the confirmation last for only a lease left the pages open if no coordinator led for that long (`end-incidents-is-lost-in-a-restart`, by a tester of the fixes).
Now time voids neither a confirmation nor a retirement, and any edit from over a lease later voids both. The store does not date each rule's edits, so this goes by the edition in force. The lease lets a script apply rules just after it has retired a site.

**Tests.** `a_retirement_lets_no_later_edit_of_a_rule_resolve_its_page`, `a_confirmed_label_ends_its_page_although_nobody_leads_for_a_lease_after_it`, `a_label_that_was_once_confirmed_lets_no_later_edit_of_a_rule_resolve_its_page`, `a_page_ends_when_its_rules_last_site_is_retired`, `a_page_ends_when_its_rules_last_site_is_relabelled` and `a_label_takes_the_last_site_of_an_incident_only_if_that_is_meant_and_then_ends_it`.

**Cost.** A site that is added again while it still fails pages anew. A script that moves a rule's last site in an incident gets 400.

**What is left.** `sites restore` is never refused, and keeps such pages open, as does an incident that opens while the edit is being stored. `a_page_ends_when_its_rules_last_site_is_relabelled_unconfirmed` is expected to fail.
A page also stays open if its site is retired while the rule's `sites` is mistyped, and that is undone over a lease later: the edit voids the retirement. A tester of the operator's tools found that, with `retirement-under-a-typo-strands-pages`, and `a_page_ends_whose_site_was_retired_while_its_rule_was_mistyped` is expected to fail.
By reading, a mistake in a rule's `sites` still ends its incidents if it selects only the sites that were retired or relabelled under a lease before. Pages also stay open if a new leader stores an edit before it has stored their endings.
