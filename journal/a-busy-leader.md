# What a busy leader must not cost

[The last run at the target](where-the-time-goes.md#what-stands-in-the-way) broke promises in three ways that come from the leader's own delays, and not from any site's.

## One rule's lapse took every rule's read lease

A view had one end, which was the earliest of all rules'. So when the rule with the 3 s deadline lapsed, every rule had no answer until the next step. Slow rules left the view 0.3 s early, to spare the others that.

| Option | Outcome |
|---|---|
| Have the quick rule leave early too | Not built. It needs those last 0.3 s more than any other |
| End the view with the last rule, and append each rule's own end | Not built. A standby of an earlier release skips what is appended, and would serve a rule past its deadline |
| **End the view with the first rule, and append how much longer each other lasts** | Built. `View::at` gives what is left. An earlier release behaves as it did, and the early leaving is gone |

The same coupling had a second effect, which was found only by reading. A rule whose changes are still being stored keeps its part of the last lease, but only until that lease's end, which was the quick rule's.
So beside a quick rule, no slow rule could take over 3 s to store its changes without lapsing. A new leader at the target stored 36,000. It now keeps its own end, or that of the first site's lease at the time.

## A handed-over status was dropped too soon

It was dropped for good as soon as the new leader had a status of its own. It is now kept until its instant or until the circumstances differ, and is served whenever the leader has none.
The argument needed nothing new: the leader's own changes are later ones in the store, which step 10 of [safety.md](../docs/internals/safety.md) already allowed for.

**A wrong guess:** that a reopened round had ended it at the target. No story could be made in which a round is reopened in the same circumstances and that takes the leader's own status away.
The one case that was found is a rule with regions, while one region has news and another's keys are half judged. The coupling above fits the run better, since the status ended about a second after it began. That run's logs were not read again.

## Long steps made healthy sites missing

A site's deadline ran from the start of the step that asked it, although the order left at that step's end. The allowance for that held only in a term's first seconds, and not at all for a step of over a second.
Now the part of each step beyond 0.1 s counts against no site's deadline, in any part of a term. Nor is a site probed for an order that has only just left.

Three sites each send 1,000 new keys, and a large report takes 1 s. X marks a run in which a site was called missing.

| Rules | Steps of 10 ms | 200 ms | 500 ms | 900 ms |
|---|---|---|---|---|
| Three or seven with no `for`, before | | | X | X |
| The same, now | | | | |
| Three or seven with a long `for`, before and now | X | X | X | X |

**The last row was taken for this bug, and is not.** Every message of those sites takes over 0.7 s, so none renews a lease, however prompt the leader is.

**The cost.** Under steps of 0.5 s, a site that is truly dead holds up a round for five times the usual 1.4 s. Its lease is not stretched, so it is missing within that. We prefer a late answer to a page that rests on too few sites.
A lease still ends by the clock, even if the report that renews it is in the leader's queue. A stream of events would otherwise hold SAFE past the lease.
