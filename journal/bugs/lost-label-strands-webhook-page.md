# A restore that lacked a label left a page open at a webhook

**Fixed.** It is a wider trigger of [the page that a new store strands](one-to-three-strands-webhook-page.md), and was found while that was being fixed.

Found by a tester of the operator's tools, on real processes.

**How it showed.** A backup that lacked an edit of labels was restored during an incident, with every site running. At SAFE, the page from before the restore stayed open at the webhook.

**The cause.** While the store was behind, the incident paged again as a partial finding. The rule's own alert then had the label `paged_as`, so the labels that the webhook held were never resolved.

**The fix, and what it cost,** are that bug's. The tester's script fails before it, and passes with it.

**The test.** `a_page_that_a_new_store_knows_only_as_a_partial_finding_resolves_at_the_webhook`, which has the same changes of status.
