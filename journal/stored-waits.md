# A wait is stored once

**The problem.** A stored wait had the last tick that kept it going, so every pending or recovering key was written again at every round, and applied by every replica.
With the default lease that is about 66 writes of each key under `for = "10m"`. A new leader needs that tick: it must look at every later one, since a dip there ends the wait.

| Option | Verdict |
|---|---|
| Store the start alone, and go by the watermark | The watermark is up to 10 s old, which would end a short wait at each takeover. It can also be stored ahead of a state that ends a wait, which would page early |
| Write every third round, and have the new leader look further back | Sites keep only 3 s of a quick rule, and one that restarts keeps nothing |
| One tick as the state of the rule itself | A large commit is split into records in the order of the alerts' names, so it could overtake them |
| **A flag in the state, and one tick for each rule and region in the lineage** | Chosen |

The tick is the earliest through which any flagged wait has gone on. It goes into a commit only once the store has been sent every state of its rule.
A wait that stalls loses its flag, so that it holds up no other. An open key gets one round for that, or its flag would flip twice in each.

**What it gains.** A wait is written as it starts and as it ends, and a round writes only the lineage. `a_wait_is_stored_only_as_it_starts_and_still_outlasts_edits_and_takeovers` shows that. The time that this saves was not measured.

**What it costs.** A round that changes states takes a second, small commit. A leader that is lost between the two leaves the next to look back one more tick.

## What a storm costs the kernel

In one profile of a storm of 100,000 keys, the kernel's three dearest functions had 242 of the 5,341 samples of the leaders' driver threads, and two functions of the ledger's coder had 790 in all processes.
So the kernel's own time was left alone. Its memory for each key was neither measured nor reduced. A watch holds its state twice, once as the store has it, which is the first thing to try.
