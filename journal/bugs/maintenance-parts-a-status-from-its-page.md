# Maintenance parts a status from its page

**Open.** A tester of the operator's tools found both cases, with the scenes `maint_restart` and `maint_key`. There was no time to try a fix.

| How it shows | Cause | Expected failure |
|---|---|---|
| A failing site restarts on maintenance. Its page rightly stays open, but once it is back its rule is SAFE for a whole `for` | The status leaves the site out, so the alert recovers, and must wait again | `a_rule_fires_as_soon_as_its_failing_site_is_back_from_maintenance` |
| A key whose only site is away on maintenance pages for silence only once that has ended. The same total without `by` pages after two minutes | No site that counts knows the key, and only a missing site's keys are cut | `a_customer_pages_once_its_only_site_has_been_away_on_maintenance_for_two_minutes` |
