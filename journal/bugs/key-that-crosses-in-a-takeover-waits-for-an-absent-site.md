# A key that crosses during a takeover waits for an absent site

**Open, and new since `b222729a`.** It was found in the simulator, while trying to reproduce something else from [the third run at the target](../where-the-time-goes-after-the-mends.md).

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

**The likely cause**, by reading those rules and not the code: a leader that cannot know the value from just before a site left goes by the first value that it finds without that site. A new leader's first value is across, so the site is taken to explain the crossing.
The last leader had seen that customer calm without the site for several seconds, and that fact is not carried over. In this story no leader had ever heard the site, and one that leaves later was not tried.

The checker accepts the wait, so no test fails. Yet paging.md says that takeovers change nothing, and the guarantees name this bias only after an edit or a restore.

**Another result, not traced.** With `--seed 9418 --runs 4 --keys 100000 --crossing 100 --busy 1500`, at 800 sites, three runs missed their alerts for over a lease, which the checker calls wrong. In the first, the keyed rule never had a status, even before the fault, and its round waited for the leader.
`b222729a` alerts after 1.7 s on that seed, but its simulator did not charge for the work of a step, so that may be no regression of the product.
