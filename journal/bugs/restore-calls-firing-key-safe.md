# After a lost store was mended, a key that had fired was answered as SAFE

**Fixed.**

Found by a tester of the operator's tools, on real processes.

**How it showed.** The store was lost, and mended with `sites restore` and `rules apply`. A customer had fired under a keyed rule with `for = "30s"`, and was still failing.
`GET /v1/rules/k/group?c=a` answered SAFE for up to a lease, while the rule itself was UNCERTAIN with `unknown_past`. That happened in 2 to 4 of 10 mendings. No page was resolved.

**The cause.** The rule's first round found the sites still filling its window, so it said nothing of any key, and the unknown past was the rule's only doubt.
`doubts_only_some_keys` did not look at that doubt. So the leader's view listed the region as merely flooded, with no key left unwatched, and replicas call every other key of such a region SAFE.
The stories had missed it because their own reading of a key's status does not use that list.

**The fix.** The view vouches for no key of a region while its past is unknown. That lasts until a whole round has been settled for every key, and not merely until one has come, since the key that fired is open in between.

**The cost.** If a flood meets an unknown past, the keys that the flood has spared are UNCERTAIN too until that round is settled. A rule that has no doubt is not affected, and neither is one whose past is known.

**The test.** `the_view_vouches_for_no_key_while_the_past_of_a_rule_that_was_applied_again_is_unknown`.
