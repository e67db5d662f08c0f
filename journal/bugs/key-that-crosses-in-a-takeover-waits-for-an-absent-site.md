# A key that crosses during a takeover waits for an absent site

**Fixed.** It was new since `b222729a`. It was found in the simulator, while trying to reproduce something else from [the third run at the target](../where-the-time-goes-after-the-mends.md).

One site of 100 is cut off at 11 s. A customer begins to fail at all the others at 20.8 s, and the leader is lost at 21.5 s. The new leader shows that customer as UNCERTAIN with no partial finding. It fires only at 28.1 s, after the site has returned.

    safezone-lab bench-failovers --seed 9420 --keys 100000 --crossing 10 --busy 5000 --sites 100 --missing 1 --story

| Those flags without `--story`, at `ce1326cf` unless it says otherwise | Late changes | The worst |
|---|--:|--:|
| `--seed 102 --runs 6` | 53 of 66 | 7.8 s |
| … with `--missing 0` instead | 0 of 66 | 2.5 s |
| … with `--no-fault` | 0 of 66 | 1.6 s |
| `--seed 9418 --runs 3` | 11 of 33 | 7.4 s |
| … at `b222729a` | 0 of 33 | 1.9 s |

So it takes both the absent site and the takeover. The 7 s are only the time until the site returns. By [the rules for pages](../../docs/paging.md), the wait would otherwise last until `unseen_for` is over.

**Cause.** A site may explain a crossing only at the first finding that lacks it. A calm key has no stored state to say that this has been, so a new leader guessed: it had, if the site left over 3 s before the last leader's last round, and the store had last sums for the rule.
A site that no leader had ever heard has no stored departure, so it seemed to have left during each takeover. So did one that had been missed in the last 3 s, or any under a store with no room for the rule's last sums.
The guess was also wrong the other way. It took a site for judged although an edit of the limit had been stored, and the leader was lost before its first round under that.

**Fix.** The fact is stored, and the guess and its 3 s are deleted. For each rule and region the lineage lists the sites that every key has been judged without, how much of each was lacking, and the fingerprint of the value and the limit.
It is written only after the states from before it, so the verdicts of keys that were across are there too. An edited rule goes by the same list. It needs no mirror.

| Not taken | Why |
|---|---|
| A stored departure for sites that were never heard | It mends this story alone, and leaves the 3 s |
| One tick for each rule, in place of a list | A hole is dated by its start, which may be long before any leader knew of it |
| The list among the last sums | Those are written up to 4 s late when they are large, which is just when they lack sites |

With `--seed 9418 --runs 3`, 0 of 33 changes are late, and the worst takes 2.1 s.

**Cost.** One more commit of the lineage when a site leaves or returns. Rules that lack the same sites share one list.
Earlier releases store none, so a crossing during the takeover of an upgrade still waits for a site that has no last word.

**Test.** `a_value_that_crosses_in_a_takeover_does_not_wait_for_a_site_that_was_away_already`, and for still data `a_site_that_was_away_already_explains_the_crossing_of_an_edited_limit_whenever_the_leader_is_lost`.
The story of an upgrade now takes this list out of the store, as it does all else that the old release never wrote.

**Another result, not traced.** With `--seed 9418 --runs 4 --keys 100000 --crossing 100 --busy 1500`, at 800 sites, three runs missed their alerts for over a lease, which the checker calls wrong. In the first, the keyed rule never had a status, even before the fault, and its round waited for the leader.
`b222729a` alerts after 1.7 s on that seed, but its simulator did not charge for the work of a step, so that may be no regression of the product. [It was the simulator's charge](../takeovers-and-restarts-at-the-target.md#the-benchmark-that-missed-its-alerts).
