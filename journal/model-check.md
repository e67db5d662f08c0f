# The model check

**The problem.** The simulator draws faults at random, and met some orders of two faults once in thousands of seeds.

**The choice.** `stateright` over the shipped `Coordinator` and `Site`, cloned at each choice. A model in TLA+ would be a second program,
which can be right while the first is wrong. Interleaving single messages is out of reach for code with 10 ms timers, so the checker chooses only
which fault begins or ends in each slot of 440 ms. A state's fingerprint is a hash of its `Debug` output, so no shipped type needs `Hash`.
States hold absolute times and seldom merge: this is an exhaustive search within bounds, and no proof beyond them.

| Rule | Coordinators | Kinds of fault | Faults in a run | Slots | States |
|---|--:|--:|--:|--:|--:|
| plain | 3 | 18 | 2 | 5 | 16,816 |
| plain | 3 | 6 | 3 | 5 | 12,361 |
| plain | 3 | 3 | 2 | 8 | 5,017 |
| plain | 1 | 10 | 2 | 6 | 6,642 |
| plain, with steps of four nodes' clocks | 3 | 9 | 2 | 4 | 518 |
| `for` of 4.5 s, under a lease of 5 s | 3 | 7 | 2 | 5 | 2,600 |
| `for` of 15 s | 3 | 7 | 2 | 5 | 2,116 |
| by customer | 3 | 8 | 2 | 5 | 6,077 |
| by region | 3 | 8 | 2 | 5 | 4,225 |

That is 56,372 states. All took 22 s together on a busy machine of 32 cores, and under two minutes of CPU. The counts move a little with the protocol.
With a `for`, the faults fall just before the end of the wait. Around the crossing, a wait that was lost would still have fired within its deadline.

**What it found at once** were two limits that no design removes. A clone of a site gives a false SAFE if the site itself is paused, or if the
store is wiped and every coordinator restarts while both run. The check leaves those two pairs out, and the guarantees say so.

**With a keyed rule it found a fault on its first run.** A site is paused, the leader is paused too, and a customer crosses. When the site returned, the
new leader called the rule FIRING on the group's partial finding, before it had cut the key. Three attempts to write that as a story passed
on the faulty code, so the model check is its only test.

**Faults put back.** `scripts/plant-bugs.py` patches three into a copy of the source, and the check finds each: a leader that trusts its
wall clock, a leader that believes the first process to answer, and a leader that is cut off and trusts the store to remember its successor.
The last escaped twice. The old leader must return in the very step in which the store does, before a peer or a site can tell it of the later
term, and the first bounds could not produce that. So a check that passes says little about timings that its slots do not hit.

It also finds that keyed fault, a new leader that forgets a wait, a wait that ends 0.6 s early, and a missing site that makes another region UNCERTAIN.

**What it assumes.** A store that goes backward is down for 1.8 s. Sites keep their logs.

## Keys that wait or find no room, and edits

With one kernel, the check gained a keyed rule with `for`, an edit, two floods and a key that its site turns away. The client now answers for a key
as a replica does: by the key's own change while that is across, and otherwise by the rule's status and the read lease. It found two faults at once.

| Fault | The story that tells it |
|---|---|
| With more alerts than fit into a query, the same ones were cut again and again after a site's return, and the rest stayed UNCERTAIN for good | `more_alerts_than_fit_into_a_query_are_all_decided_when_a_site_returns` |
| A partial finding paged, and then the site that failed was away too. When both returned the rule was SAFE, though across, and waited again | `a_partial_finding_that_has_paged_still_counts_after_the_site_that_fails_has_been_away_too` |

The first two tries at a key that is given up could not fail, and only a planted bug showed that. With the shipped policy, sites push every key and
say for themselves that they lack room. And keys that fire are given up too, which marks the rule as having unwatched keys whatever becomes of the calm one.
So that check runs with no policy, among keys that are across at each site and never over both.

Each fault of the old keyed kernel is a story in `keyed_waits.rs`, `room.rs`, `pages.rs`, `regions.rs` or `main.rs`, and was seen to fail at 1206719.
