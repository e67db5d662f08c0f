# `rules test` passed a rule that could see nothing

**Fixed**, first for a rule with no sites or no keys, and then for a field that is renamed or dropped in the course of a case.

Found by a tester of the operator's tools, on real processes. `010f926` has it too.

**How it showed.** With a misspelt `path` or label, a fleet said UNCERTAIN with `no_keys` or `no_sites` while every record failed. For the same records `rules test` said SAFE, and FIRING for a `count()` with `below`.
So a case such as "an outage in eu fires" passed for a rule that would never page.

**The cause.** The cases dropped each input that had no key, lacked a label or was not at a selected site, and judged what was left as if it were all.

**The fix.** A case's fleet is the sites of its inputs. A rule that selects none of them is UNCERTAIN. So is a rule or a group that would be SAFE, while the window of one set of its sites holds records that lack only the key, and none with it.

**The tests.** `a_rule_that_has_no_sites_is_uncertain` and `a_rule_is_uncertain_while_its_window_holds_only_records_without_a_key`, which fail without the fix.

**What it cost.** A case that left out a rule's sites to show them silent now fails, until it names one in an input with `times = 0`. The failure says so.

## A field that was renamed or dropped

**How it showed.** In `checks/odd_input.py NEW_FOLDER rules-test`, `status` becomes `code` after 3 s. The fleet said UNCERTAIN, and the same records in a case gave SAFE.

**The cause.** Each site infers from its own traffic that a field has gone, and the cases did not.

**The fix.** Each site of a case now has the code with which a real one does that, and it is given the records of each tick as one batch. As in a fleet, a rename at any site makes the rule UNCERTAIN,
and a dropped field does if no other site has it. The site's own behaviour is unchanged.

**What it cost.** A case in which most records have a field, and later ones leave it out for brevity, now finds UNCERTAIN, as a fleet would. The failure says why, and naming the field in each record mends it.
A case also takes a step for each tick with input, which was not measured.

**The tests.** `a_rule_is_uncertain_once_its_field_is_renamed_or_dropped` fails without the fix. `a_rule_is_safe_once_a_field_that_only_errors_have_has_ended` has a case that must stay SAFE.
