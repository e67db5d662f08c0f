# The model check

**The problem.** The simulator draws faults at random, and met some orders of two faults once in thousands of seeds.

**The choice.** `stateright` over the shipped `Coordinator` and `Site`, cloned at each choice. A model in TLA+ would be a second program,
which can be right while the first is wrong. Interleaving single messages is out of reach for code with 10 ms timers, so the checker chooses only
which fault begins or ends in each slot of 440 ms. A state's fingerprint is a hash of its `Debug` output, so no shipped type needs `Hash`.
States hold absolute times and seldom merge: this is an exhaustive search within bounds, and no proof beyond them.

| Coordinators | Kinds of fault | Faults in a run | Slots | States |
|--:|--:|--:|--:|--:|
| 3 | 18 | 2 | 5 | 16,791 |
| 3 | 6 | 3 | 5 | 12,375 |
| 3 | 3 | 2 | 8 | 5,001 |
| 1 | 10 | 2 | 6 | 6,635 |

That is 40,802 states. All four took 21 s together, on a busy machine. The counts move a little with the protocol.

**What it found at once** were two limits that no design removes. A clone of a site gives a false SAFE if the site itself is paused, or if the
store is wiped and every coordinator restarts while both run. The check leaves those two pairs out, and the guarantees say so.

**Faults put back.** `scripts/plant-bugs.py` patches three into a copy of the source, and the check finds each: a leader that trusts its
wall clock, a leader that believes the first process to answer, and a leader that is cut off and trusts the store to remember its successor.
The last escaped twice. The old leader must return in the very step in which the store does, before a peer or a site can tell it of the later
term, and the first bounds could not produce that. So a check that passes says little about timings that its slots do not hit.

**What it assumes.** A store that goes backward is down for 1.8 s. Sites keep their logs.
