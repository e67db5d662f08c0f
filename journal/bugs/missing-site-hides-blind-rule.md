# A missing site kept a blind rule from getting its ticket

**Fixed.** The leader's view lists every reason of a rule, the API gives them as `reasons`, and the dashboard says CALM only if missing sites are the only one. The test is `the_replicas_learn_that_a_rule_is_blind_beside_a_missing_site`.

The rest of this page is from before that.

Found by a tester of the clients and connectors, on real processes. `010f926` has it too.

**How it showed.** One site of four was down. At the others every request failed, while one rule's key was renamed and another's was too long. Neither rule had a ticket.
Both said only that a site was missing, and the dashboard showed them as CALM.

**The cause.** A rule gives one reason, and a site's trouble outranks `no_keys` and `too_many_groups`. The pager went by that reason, and a missing site rightly opens no ticket for each of its rules.

**The fix.** With its view of the sites, the leader gives its pager the rules that the sites which are present have shown to be blind. Such a rule gets `SafezoneUncertain` whatever hides the reason.
It counts if a site says that a field is renamed, or that it does not watch some keys. Records without a key count only if they began, or the last key left its window, after the last site left, since otherwise the missing site may just have been the one with the keys.
No status, message or stored record has changed, and no page is held back.

**The cost.** Such a ticket opens up to a second later than it would otherwise, and stays open until the site is back, excused or retired, as any hidden ticket does.
It can also open needlessly, [after two short spells](blips-add-up-to-uncertain-for.md) or [for a site that seldom has a key](missing-site-with-the-keys-opens-rule-ticket.md). Both are open.
