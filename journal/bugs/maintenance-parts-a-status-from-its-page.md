# Maintenance parts a status from its page

**Open.** A tester of the operator's tools found the first two cases, with the scenes `maint_restart` and `maint_key`, and a tester of the core the third, with `shared`. There was no time to try a fix.

| How it shows | Cause | Expected failure |
|---|---|---|
| A failing site restarts on maintenance. Its page rightly stays open, but once it is back its rule is SAFE for a whole `for` | The status leaves the site out, so the alert recovers, and must wait again | `a_rule_fires_as_soon_as_its_failing_site_is_back_from_maintenance` |
| A key whose only site is away on maintenance pages for silence only once that has ended. The same total without `by` pages after two minutes | No site that counts knows the key, and only a missing site's keys are cut | `a_customer_pages_once_its_only_site_has_been_away_on_maintenance_for_two_minutes` |
| A key of two sites does not page when one is on maintenance and the other dies | By reading, the leader notes one site for such a key, and cuts it only if that one is missing | `a_customer_pages_whose_one_site_dies_while_its_other_is_on_maintenance` |
