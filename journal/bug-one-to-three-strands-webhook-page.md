# Going from one coordinator to three during an incident leaves its page open at a webhook

**Open.** `010f926` has it too.

Found by a tester of the operator's tools, on real processes.

**How it showed.** The runbook's steps were followed while a rule fired. The incident paged again as `SafezonePartialFinding`. At SAFE that resolved, and so did the rule's alert with `paged_as`, but not the page that the webhook held from before.
Alertmanager is paged twice too, but its listing lets the leader resolve the first alert. A restore from a backup that lacks the incident does the same, if a site is missing at first.

**The cause.** The new store does not know what was paged. The sites return one by one, so the first finding is partial, and the rule's own alert then has a label that the first page lacked.

**Why it is not fixed.** A remedy was weighed, and none was built. The leader could also resolve the plain labels whenever the past is unknown. But the pager is told that only after a lost edit, and this needs none.
What it can see, a cold start or empty notes, is also true of every restart of a lone coordinator and of every new fleet, whose webhooks would get resolutions of pages that never fired.
The sites' reminders do name the alerts that fired. A fix would store that an alert was recalled from them, for the pager to read. That is a change to the protocol and to what the store holds.

**The test.** `a_page_that_a_new_store_knows_only_as_a_partial_finding_resolves_at_the_webhook`, which is expected to fail.
