# A region that was away for maintenance kept its rule from being FIRING

**Fixed.**

Found by a tester of the core, on real processes. `010f926` has it too.

**How it showed.** A rule had `by = ["site.name"]`. One site was stopped for maintenance, and another failed. That group fired and paged, but the rule's own status stayed UNCERTAIN,
with "all of its sites are away for maintenance", although no site was missing.

**The cause.** When a group fires, the rule passes over the reasons that only keep it from being SAFE. It knew those by their findings being whole, and a group with no site at hand has no whole finding.

**The fix.** While a group fires, the rule leaves out the groups whose sites are all away for maintenance. They stay UNCERTAIN themselves. It costs nothing.

**The test.** `a_rule_fires_while_another_of_its_regions_is_away_for_maintenance` fails without the fix.
The simulator's checker excused this. It now requires a rule to fire while another of its groups is away for maintenance.
