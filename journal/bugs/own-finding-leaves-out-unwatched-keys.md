# A keyed rule's own partial finding left out the keys that are not watched

**Fixed.** It was as old as 010f926.

Found by a reviewer who tried to break the fix for [a grouped rule's own finding](own-finding-comes-before-its-keys.md).

**How it showed.** In the plan `given-up-key-fires-on`, more keys fire than fit into a query. The leader gives them up in turn, and the rule's own status was then UNCERTAIN with a partial finding that is not across.
A moment later one of those keys was asked for, and was across on that very cut. So the rule's finding was an untrue cut, for up to 0.7 s at a time. The same held, unseen, for a failing key that a site has turned away.
Nothing was SAFE that should not be, and no page went by this finding.

**The cause.** The rule's finding speaks for the keys that are watched. It cannot simply be left out, because the calm keys have no changes of their own, and their SAFE names that same cut.

**What failed.** *Naming no cut while any key is not watched* took the calm keys' SAFE away in every flood, and nine of 500 fresh seeds broke a promise. *Naming no cut while any key is given up* did so whenever the leader's room was short,
and did nothing about keys that a site has turned away.

**The fix.** The rule's change keeps its cut, and is stored with a mark that some keys were not watched. Its status then has no `partial` and no `cut_tick`, whatever else is in doubt. The calm keys still name the cut,
and `GET /v1/cuts` gives it with `"across": null`. A rule that has a key across still says so, since no unwatched key can undo that.
An unwatched key's own answer now also has no `partial` while its region has another doubt.

**What it cost.** A stored finding has a new field, and `across` in a cut can be null. A replica of an earlier release ignores the field, and answers as before. An earlier `safezone audit` cannot read such a cut.
While a site is missing, the start and the end of a flood are each one more change of the rule.

**The tests.** `a_grouped_rule_is_across_on_each_cut_on_which_a_key_that_was_given_up_is` was an expected failure. `a_rule_is_not_said_to_be_back_while_a_site_turns_a_failing_key_away` shows the site's case.

**Review.** Each reader of a cut or a finding was read. The pager skips a grouped rule's own changes. `status`, `watch`, the metrics and the dashboard go by `partial`, which may always be absent. `audit` takes null for no claim,
and the outside checks fetch no cut for an UNCERTAIN status that has no `partial`. The store's two new fields are protobuf fields, which 010f926 skips.
The changes to `excuses.rs` and `stories.rs` only follow the new type. `assert_rule_is_across_with_its_keys` now passes over a cut whose `across` is null, which claims nothing, and still fails for one that says false. They are as strict as they were.
