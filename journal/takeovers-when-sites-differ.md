# A takeover keeps its statuses when the missing sites differ

## The problem

A new leader served its predecessor's statuses only if it had heard the very same sites. In a large fleet some site is always missing, and one more may fall silent with the leader.
Every status was then dropped, and each slow rule had none until a whole first round was over. The outside review's benchmark of the leader measured 4.5 to 7.8 s at 400 sites, and it broke at 16 sites and 10,000 keys.

## The options

| | |
|---|---|
| Inherit the leases too, and serve SAFE for a site that has not been heard | Not built. The last leader may have learnt of a doubt that it had no time to store, and only the site can say so again |
| Serve any stored UNCERTAIN for as long as the first round takes | Not built. Its findings over the sites at hand have a deadline too, and a status that nothing proves only hides the silence |
| **Leave the sites of a region that lacked one out of the digest** | Chosen. UNCERTAIN rests on no lease, and the round that was final stays so. [Step 10](../docs/internals/safety.md#across-terms-and-for-one-key) has the argument |

The new leader tells which regions those were from the view's list of missing sites, so the wire is unchanged. For a whole fleet the digest is that of `a8ed07c0`. Between releases, a rule that lacks a site is not handed over.

Plain rules were never handed over, since a leader that has heard every site has a cut of its own. That no longer holds when it need hear nobody, so they are now, if they lack a site and their last round was final.
Under floors that takes a recent word from every site, so a fleet that is wholly silent hands over no plain rule.

## What it gains

The longest time with no status, in seconds, in single runs on busy cores. One site is away throughout, and another is paused as the leader is lost.

| 16 sites, 10,000 keys | Plain | Quick | Slow |
|---|--:|--:|--:|
| The leader is killed: before | 1.6 | 1.6 | 2.8 |
| … after | 0.3 | 0.3 | 0.2 |
| It is paused: before | 1.6 | 1.6 | 2.5 |
| … after | 0.4 | 0.4 | 0.2 |

A calm fleet shows 0.3 s, which is the benchmark's own polling.
