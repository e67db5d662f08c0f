# `rules test` passed a rule that could see nothing

**Open** for a field that is renamed or dropped in the course of a case. It is fixed for a rule with no sites or no keys.

Found by a tester of the operator's tools, on real processes. `010f926` has it too.

**How it showed.** With a misspelt `path` or label, a fleet said UNCERTAIN with `no_keys` or `no_sites` while every record failed. For the same records `rules test` said SAFE, and FIRING for a `count()` with `below`.
So a case such as "an outage in eu fires" passed for a rule that would never page.

**The cause.** The cases dropped each input that had no key, lacked a label or was not at a selected site, and judged what was left as if it were all.

**The fix.** A case's fleet is the sites of its inputs. A rule that selects none of them is UNCERTAIN. So is a rule or a group that would be SAFE, while the window of one set of its sites holds records that lack only the key, and none with it.

**The tests.** `a_rule_that_has_no_sites_is_uncertain` and `a_rule_is_uncertain_while_its_window_holds_only_records_without_a_key`, which fail without the fix.

**What it cost.** A case that left out a rule's sites to show them silent now fails, until it names one in an input with `times = 0`. The failure says so.
The cases still do not follow a field that is renamed or dropped after records have had it, which each site infers from its own traffic.

**What is left.** After a rename the cases say SAFE where a fleet says UNCERTAIN. That is a [known issue](../README.md#known-issues), and `checks/odd_input.py NEW_FOLDER rules-test` shows it.
