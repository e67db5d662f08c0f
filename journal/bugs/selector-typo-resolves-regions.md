# A typo in `sites` resolved every page of a rule by region

**Fixed.**

Found by a tester of the core, on real processes. `010f926` has it too.

**How it showed.** A rule had `site.region` in its `by`. An edit turned `tier == 'prod'` into `tier == 'Prod'`, or took the label off every site. Each firing group was announced as SAFE and its page resolved,
while every request failed. The same rule without `site.region` kept its pages open.

**The cause.** The leader ends the alert of a group that has no monitor with a SAFE over no site. That is meant for one region that is retired, whose page could otherwise never end. It also took the case in which the whole rule is blind.

**The fix.** While a rule has no site at all, the groups that its `by` can name are UNCERTAIN with `no_sites`, and keep their stored states, less any wait. Once it has sites again, each goes on from its state, as under a new leader.
A region that has no site even then is resolved as before.

**The tests.** `a_rule_that_has_lost_every_site_resolves_no_region`, `a_rule_that_has_lost_every_site_resolves_no_key_of_a_region` and `a_region_is_resolved_once_its_rule_has_sites_again_and_none_is_in_it`, which fail without the fix.
On real processes, the pages also stayed open through a restart of the coordinator, and resolved when the value was back.

**What it cost.** If a rule's only region is retired while it fires, its page stays open until the rule is removed, as that of a rule without regions does.
If its only firing site loses its label, recovers, fails again and gets the label back, the old page goes on and on-call gets no new notification. That too is so for a rule without regions.
Each edit and each new leader announces those groups as UNCERTAIN again while the rule has no site.
