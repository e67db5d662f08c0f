# Going from one coordinator to three during an incident left its page open at a webhook

**Fixed.** [`safezone store copy`](../store-copy.md) carries the records and the pager's notes into etcd, so the three coordinators know the page.
The test is `a_lone_coordinators_page_resolves_under_three_although_a_site_is_away`, on real processes.

## Before that

**It was open** for an incident that ends while a site is away. It is fixed for one that ends with all of them there. `010f926` has it too.

Found by a tester of the operator's tools, on real processes.

**How it showed.** The runbook's steps were followed while a rule fired. The incident paged again as `SafezonePartialFinding`. At SAFE that resolved, and so did the rule's alert with `paged_as`, but not the page that the webhook held from before.
Alertmanager is paged twice too, but its listing lets the leader resolve the first alert. A restore from a backup that lacks the incident did the same, if a site was missing at first.

**The cause.** The new store does not know what was paged. The sites return one by one, so the first finding is partial, and the rule's own alert then has a label that the first page lacked.

**The fix.** After a cold start, the pager notes which rules have not yet been judged over all their sites. A partial finding that begins an incident of such a rule may be the rest of one that has paged already.
When SAFE resolves that finding, webhooks also get the resolution of the rule's own alert, without `paged_as`. They do not if the value is still across and only waits out a `for`.
Nothing is held back, no page that fires is changed, and Alertmanager is sent nothing new. The resolution waits in the outbox like any other, so one from a backup is withheld in the same way.

**What it cost.** The pager cannot tell a new store from a restart on the old one, or from a new fleet. In those cases too, a partial finding that pages before its rule is first certain ends with one more page: the resolution of an alert that never fired.
A tester of the fix showed that a receiver which answers that with 404 got none of the alert's later pages, since they waited behind it. A second showed the same for 500. That one page is now given up once it is refused, even if the receiver did hold the alert,
as `a_receiver_that_refuses_the_resolution_of_an_alert_that_it_never_had_is_paged_for_the_next_incident` shows.
The pager's notes have two more fields, `unjudged` and `may_have_paged`. They are left out when empty, an earlier release skips them, and no receiver sees them.

**What is left.** The first page stays open if the incident ends while a site is away, so that its partial finding turns back or never fires. The pager then holds nothing to resolve at SAFE.
A tester who tried to break the fix showed that on real processes for an incident that went on until all sites were back, and ended while one was away again.
It may not resolve that page at the turn, since the missing site may be the one that fails. And to remember every such group until SAFE would take unbounded room in a fleet where some site is always away.
The same goes for a rule that the new store gets only from a later edit, for a key that the leader lets go of with no SAFE of its own, and for a key in one region if another region's keys fire before it is back.

**The tests.** `a_page_that_a_new_store_knows_only_as_a_partial_finding_resolves_at_the_webhook` fails without the fix. Its second leader now begins with a cold start, as a real one does.
`a_page_from_before_a_cold_start_resolves_only_at_safe_and_the_next_incidents_page_as_usual` has two failovers and two further incidents.
`a_page_that_a_new_store_lacks_resolves_although_its_incident_ends_before_the_last_site_is_back` and `a_page_that_a_new_store_lacks_resolves_although_a_site_is_away_again_when_its_incident_ends` are expected to fail, and show what is left.
One test of floods waited until a note had a rule's name anywhere in it, which `unjudged` now satisfies too soon. It waits for that rule's alert instead.
