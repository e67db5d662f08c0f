# A keyed rule has no status while its leader cannot keep up

**Open.** Found by [the run at the target](../run-at-the-target.md), where six rules of ten mostly answered 503. [What made a leader with time to spare fall behind](../late-rounds.md#the-causes) is mended,
and [one that is overloaded now pages and catches up](../holding-the-sites.md). These are left:

- **A storm's first round has every site push all of its keys**, which at the target is 8 million directives for each rule. A slow rule had no status from 11 s into that round. It is now served until a key could have fired.
  If a key fires already, and has no long `keep_firing_for`, its recovery may be due. The rule is then served for one round more, if that round's floors prove every firing key, and lapses after that. A question about one settled key is [answered for a round longer](../validity-of-a-key.md), and all through the storing of the storm.
- **A new leader cuts every firing key if it has no proof of continuity**, as after an election of etcd. At the target that left slow rules without a status for 7 to 13 s, at `3ffa3949`. With the proof it [does not](../statuses-across-terms.md).
- **Sites on probation are decoded on the leader's one driver.** That is [the likely reason](../leaders-cores.md#what-is-left) why no rule answered for 2 to 4 s, seven times in one cold start at the target. It has no test.
- **A takeover with no mirror** has sites restate 55 million statements there. One by a standby with a quarter of a mirror [began a collapse](../where-the-time-goes.md#what-the-first-run-showed).
- **A wait starts late if it began at a tick that sites no longer have.** With the 3 s deadline that takes a round of over 4.5 s. Its page or its recovery is as much late. The old status [is no longer served meanwhile](late-wait-is-served-too-long.md).
- **A site that returns during a round of over 45 s** no longer has its tick, so that round decides nothing. With the 3 s deadline, 4.5 s are enough.
- **A site that dies** holds up a round with the 3 s deadline for 1.4 s. If a step follows, the rule has no status for a moment. In [a rolling restart at the target](../where-the-time-goes-after-the-mends.md#what-stands-in-the-way-now) that came to 41 s of 85.
- **A new leader gives up healthy sites** that owe only the first update of the rule with the 3 s deadline, and so drops every handed-over status. That happened in two of that run's three takeovers.

**The tests.** `a_slow_rule_is_served_while_the_keys_of_a_storm_are_being_cut` now passes, and `a_slow_rule_in_an_endless_round_is_served_only_until_a_key_can_be_due_to_change` holds it to its deadline.
`a_key_that_goes_on_firing_is_served_while_the_keys_of_a_storm_are_being_cut` passes too. The other stories in `late_rounds.rs` are of the mended causes.
