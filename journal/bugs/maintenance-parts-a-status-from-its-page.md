# Maintenance parts a status from its page

**Fixed.** A tester of the operator's tools found the first two cases, with the scenes `maint_restart` and `maint_key`, and a tester of the core the third, with `shared`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A failing site restarted on maintenance. Its page rightly stayed open, but once it was back its rule was SAFE for a whole `for` | The status leaves the site out, so the alert recovered, and had to wait again | An alert whose page is kept for a site fires at once if that site is failing, and the value across, in the first cut that has it again | `a_rule_fires_as_soon_as_its_failing_site_is_back_from_maintenance` |
| A key whose only site was away on maintenance paged for silence only once that had ended. The same total without `by` pages after two minutes | No site that counts knows the key | None: a group whose sites are all away on maintenance is meant to page nobody. See below | `a_customer_pages_nobody_while_its_only_site_is_away_on_maintenance` |
| A key of two sites did not page when one was on maintenance and the other died | The leader notes one site for such a key, and cut it only if that one was missing | While any site is missing, the keys of one that has been away on maintenance for two minutes are cut too | `a_customer_pages_whose_one_site_dies_while_its_other_is_on_maintenance` |

`a_failure_elsewhere_waits_out_its_for_although_a_page_is_kept`, `a_customer_pages_nobody_for_two_minutes_of_its_only_sites_maintenance` and `a_customer_whose_traffic_moves_during_its_sites_maintenance_pages_nobody` show the opposite inputs.

**What failed.** Letting an excused site's last sums keep its keys known after two minutes mended the second case, and was undone. A tester of the fixes showed why, with `maintenance-pages-a-sites-own-keys`.
Every long maintenance paged each key that is tied to its site, such as a host, and excusing a dead site no longer ended those pages. The leader cannot tell such a key from a customer whose traffic should have moved. `excusing_a_dead_site_ends_the_pages_of_its_silent_customers` guards that.

**Cost.** While a site is missing, up to 10,000 keys of excused sites are cut at each round, until those sites would have forgotten them.
A site that comes back with its window drained, and fails only after that, waits out `for` again: its value had truly been back.
