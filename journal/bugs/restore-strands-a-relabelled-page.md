# After a restore, a page whose labels had since been edited was not resolved

**Partly fixed.** Found by a tester of the operator's tools, with the scene `owner`.

**How it showed.** A key paged with its row's owner as a label, and the row then got another owner. The store was restored from before the incident, and mended. When the key was SAFE, the page stayed open at Alertmanager and at the webhook.

**Cause.** Two fleets can have one name, so a forgotten alert counted as ours only with exactly the labels that it would get now. But an open page keeps those that it began with.

**Fix.** One with our name, our rule and an id that the store has lost is ours too, once nobody has repeated it for 30 s.

The same tester's scene `confirmed_away` removed the rule, by confirming a backup that lacked it. Its page ended at Alertmanager after 15 minutes, as one that nobody repeats, and never at the webhook. Webhooks are now told then too.

**Tests.** `a_forgotten_page_whose_labels_have_since_been_edited_is_resolved_unless_a_namesake_repeats_it` and `the_forgotten_pages_of_a_rule_that_is_gone_are_resolved_at_the_webhook_too`.

**Cost.** A fleet of the same name with a rule of the same name can have a page resolved, if it is down or has over 15,000 alerts.

**What is left.** If the incident goes on, it cannot adopt a page with other labels, and so pages its new owner. Both pages resolve at its end.
`an_incident_that_goes_on_through_a_loss_of_the_store_is_one_page_although_its_labels_were_edited` is expected to fail.
