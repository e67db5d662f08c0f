# Grafana showed no rule firing or pending while a site was missing

**Fixed.** Its reproduction is `grafana_green_while_site_is_missing`.

Found by the outside review of `010f926`.

**How it showed.** One region was FIRING and another rule was waiting out its `for`, while a site elsewhere was missing. Both panels were a green 0.

**Cause.** A grouped rule is UNCERTAIN while any of its sites is missing, and the panels looked only at the rule's own status. `safezone_rule_pending` left out the wait of a partial finding.

**Fix.** The panels "Rules firing" and "Status" also look at the groups that fire, as the dashboard does. The metric includes the waits of partial findings.

**Test.** `readers::grafana_counts_a_region_that_fires_and_a_wait_that_goes_on_while_a_site_is_missing` gives a real scrape and the panels' queries to `promtool`.

**Cost.** None.
