# Labelling a site that was down resolved its ticket

**Fixed.** `010f926` has it too.

Found by a tester of the clients and connectors.

**How it showed.** `sites label` on a site that was down resolved its `SafezoneSiteMissing` with "This is over", and a second ticket opened 2 s later.
The same held for a site's other tickets, and for `SafezoneUncertain` after an edit of the rule's `labels`. A wait for a ticket started again.

**The cause.** A trouble was known by its ticket's labels, which include those of its site or rule.

**The fix.** A trouble that is found with new labels is the known one with the same `alertname` and the same rule or site. An open ticket keeps its labels until it resolves, as a page does. A wait goes on, and its ticket gets the new labels.

**What it cost.** A new label does not route a ticket that is open already.

**The tests.** `labelling_a_missing_site_neither_restarts_its_wait_nor_closes_its_ticket` and `an_edit_of_a_rules_labels_does_not_close_its_ticket`.
