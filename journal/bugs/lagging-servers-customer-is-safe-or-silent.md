# A customer that only a lagging server served was SAFE, or looked silent

Found by the outside review of a8ed07c0, among the stated biases.

**How it showed.** A server with a tenth of a site's records had all of one customer's. Its shipper died and was tolerated. The customer stayed SAFE while it failed, or paged under a rule for silence.

**The cause.** A source's share was one number for a whole rule.

**The fix.** For each `by`, a site keeps one candidate source for each key, with two counts that fade over a window. A lagging source that leads some key by ten records is waited for by the keyed rules, until others bring that key's records or it expires. The verdict is saved, and the counts are not.

| What else was weighed | Why not |
|---|---|
| Read the log when a source lags | Its frames do not name the source, and a window can be 90 million records |
| Treat those keys as turned away, so that only they are in doubt | A key that is turned away has no sums at that site. A customer that has moved to a live server and fails there could not fire |
| A gap for single keys | It is the right answer, and needs a new statement in the ledger, the provers and the read lease |

**The cost.** The rule's other customers at that site are UNCERTAIN meanwhile, and under a rule for silence their pages may wait for `unseen_for`. A rule by client address will usually wait for any dead server. A site spends a hash and a look-up for each record of a named source under each `by`, and up to 6 MB.

**The test** is `a_rule_by_customer_waits_for_a_small_source_that_had_most_of_one_until_that_moves_or_the_source_expires`.
