# A keyed rule's own partial finding leaves out the keys that are not watched

**Open.** It is as old as 010f926.

**How it shows.** In the plan `given-up-key-fires-on`, more keys fire than fit into a query. The leader gives them up in turn, and the rule's own status is then UNCERTAIN with a partial finding that is not across.
A moment later one of those keys is asked for, and is across on that very cut. So the rule's finding was an untrue cut, for up to 0.7 s at a time. The same holds, unseen, for a failing key that a site has turned away.

**What it does.** Nothing is SAFE that should not be, and no page goes by this finding. It misleads a client that reads `partial.across` of the rule itself.

**The cause.** The rule's finding speaks for the keys that are watched. It cannot simply be left out, because the calm keys have no changes of their own, and their SAFE names that same cut.

**What was tried.**

- *Naming no cut while any key is not watched.* Calm keys then lose their SAFE in every flood, which the guarantees forbid. Nine of 500 fresh seeds broke a promise that they keep without it.
- *Naming no cut while any key is given up.* That mends the plan, and broke none of those 500 seeds. But it takes the same SAFE away whenever the leader's room is what is short, and does nothing about keys that a site has turned away.
  So it was not kept.

What is left to try is to store with the rule's change that its cut is only lent to calm keys, and to show no finding for the rule then. That changes the store's records and what `GET /v1/cuts` means.
[The answer for such a key itself](bug-unwatched-key-is-answered-as-not-across.md) is mended.

**The test.** `a_grouped_rule_is_across_on_each_cut_on_which_a_key_that_was_given_up_is` is expected to fail.
