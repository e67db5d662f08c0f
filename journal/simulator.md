# The fault simulator

**The problem.** The failures that matter need two or three faults within a second of a crossing. Real processes give a
few dozen such moments in ten minutes, and never the same one twice.

**The choice.** The protocol has no I/O, so the simulator drives the product's own state machines, wire codec and
sealing, and models the rest. A seed takes about 0.13 s of CPU. [testing.md](../docs/internals/testing.md) says what it does.

- **TCP is modelled, not a lossy mailbox.** Links have no keep-alives, so an end can stay open long after the other has
  gone. Several of the bugs below are of that kind.
- **What excuses lateness comes from the world's state**, never from what the protocol believes.
- **Half of the seeds have quiet traffic.** Under restless traffic the protocol is paced, and a lost floor hides nothing.
- **Each run leaves out most kinds of fault**, so that the rest meet more often.

## Results

`safezone sim --seeds A..B`, release build. Every sweep of fresh seeds is given as it first came out.

| Commit | Seeds | | Broke a promise |
|---|---|---|---|
| 5dc21c9 | 0..10000 | | 8 |
| 504b3b2 | 100000..130000 | fresh | 6 |
| **10f5fc2** | **0..10000** | used to find bugs | **0** |
| 10f5fc2 | 200000..230000 | fresh | 2 |
| 10f5fc2, with a first fix for 123440 | 300000..320000 | fresh | 12, of which 7 were that fix's doing |
| **360003b** | **0..10000** | used to find bugs | **0** |
| 360003b | 400000..420000 | fresh | 4 |
| b2ad2f0, and again ead3647 | 0..10000 | used to find bugs | 0 |
| 2713c23, `--without-options` | 1000000..1008000 | fresh | 9 |
| 590b2a9, `--without-options` | 2000000..2008000 | fresh | 8 |
| 4343abf | 60,000 from 3000000 | fresh | 171 |
| **728ce6e** | **356,500 from 5000000** | fresh | **207** |

The last four are after the leader and the election were rebuilt, and cannot be set beside the others. They excuse no clock step and no
held-back SAFE, excuse a duplicate site for one lease, and have hostile sites. Most of their failures were in the new code for
[clocks](fleet-time.md#wrong-guesses) and [duplicates](duplicate-sites.md#what-the-simulator-taught).

Seeds up to 80,000 were used to find bugs, on the commits in between. The 10,000 at 10f5fc2, of which 50 have 800 sites,
had 167,343 cuts recomputed, and 12.0 million ticks at which only one status was right.

| Faults included | Count | Median | p99 | Worst |
|---|---|---|---|---|
| Alerts | 15,899 | 547 ms | 1,554 ms | 2,455 ms |
| Partial findings | 109 | 512 ms | 1,752 ms | 2,501 ms |
| Recoveries | 13,408 | 767 ms | 1,675 ms | 43,665 ms |

Recoveries include those for which SAFE was then held back, for up to 45 s, after a site has flapped.

## What still fails

This section is from before the kernels were merged. [The latest sweeps](one-kernel.md#what-still-fails) have a harsher generator and checker.

The aim was a million fresh seeds with no broken promise. At 728ce6e, 207 of 356,500 broke one, and **they have not been traced**. Half of the seeds draw groups,
`for` and the other options. By the first promise that each broke:

| Promise | Seeds | For example |
|---|--:|---|
| UNCERTAIN only with a cause | 120 | 5418145 |
| An alert, a recovery or a partial finding in time | 60 | 5015934, where a key fires about 0.1 s late; 5122955 |
| UNCERTAIN once a lease has run out | 12 | 5010054, 5023912, 5183011 |
| Never sooner than `for` | 6 | 5025246, 5174906 |
| True at its cut, and the cut consistent | 6 | 5158282, 5237276, 5148851 |
| Epochs rise | 3 | 5030183, 5200624, 5278394 |

In 22 of them clients held SAFE when they should not have. Start with the last four rows, which are wrong answers and not merely late ones.

With `--policy none` and with `--policy random`, seeds 0..10000 and the fresh 6000000..6010000 showed no wrong status at that commit. That check lets a status be late, as long as the old
one is not served. At the rates above, so few seeds can miss a rare fault.

**That result does not hold for keyed rules**, which still had the shipped policy then. Since a712aca they get the bad advice too. At add7b81, of seeds 6000000..6002000,
5 fail with no advice (SAFE is served past the deadline, as in 6000156) and 45 with random advice. Of those 45, 18 serve an old status, 15 fire before their `for` (6000106),
and 12 are untrue at their cut (6000087). They have not been traced.

Of the 17 seeds that failed at 2713c23 and 590b2a9, these fail still, with `--without-options`. The checker has not been taught to excuse them.

| Seed | What happens |
|---|---|
| 2004040 | The store forgets its marks, a lone coordinator returns, and a duplicate answers before the real site, whose link has died unnoticed. **SAFE is stored on the duplicate's empty window**, and UNCERTAIN follows 0.29 s later. Nothing is left to tell the two apart |
| 2006971 | A site gets two empty disks in turn while its clock is years off and coordinators fail. The loss is doubted for longer than the checker allows. Not traced |

Seeds 2001355 (the waits of several leaders added up) and 2002795 (an older epoch was served just after the store had gone backward) pass.
[election.md](election.md#rules-that-were-missing) has the rules for both situations, and the seeds about elections that still fail.

Seed 5562 fails by the checker's mistake. A site turns hostile while it is cut off, and the checker counts it as unreachable throughout. But an honest
report that it had queued arrives in between, and rightly renews its lease.

## Lost input, duplicates and leases, from a sweep of 60,000

At 4343abf, 171 of 60,000 fresh seeds broke a promise. These are 107 of them. All but the last row were mended in 16cfaab and 6eb1124.

| Seeds | What happened | The rule that was missing |
|---|---|---|
| 93 seeds, such as 3003939 | A log that was put back got its new id only after its process's probation. What it acknowledged until then is in no whole cut, so UNCERTAIN lasted 1.4 s longer | A later process on less of the same log needs a new id whether it is a restart or a copy, so it is told at once |
| 3038002, 3039804 | The end of a loss waited for the beat, on top of a slow return | A site says at once that a loss has left a window |
| 3013873 | A duplicate took the links just before a heartbeat. The site went missing, which waived the probation | Missing counts only once the real process has had the time to dial again |
| 3020827, 3056442 | **SAFE on a duplicate's empty window.** A standby had restarted, heard only the duplicate, and took over | A standby gives way to the store's mark, if the marked process ran beside its own choice |
| 3051059, and probably 3037070 | **The same** in the first. The believed process was dead, and the two live ones were compared only with it | Two challengers are duplicates of each other |
| 3017623 | **The same.** The real site died, and the loss was dated by the start of its duplicate, 3 s earlier | Input is lost up to the moment that the duplicate is believed |
| 3014062 | **Wrong sums of keys.** Another leader came between a candidacy and its term. The site began again with an update number that the leader held, so later differences were added to the wrong start | A new session's numbers go on from the highest of any stream |
| 3008718, 3011403 | A site was cut off and then stopped. The network healed, and TCP delivered its last report, which rightly renewed its lease | **The checker.** From then on it counts the lease from the stop, as for any stopped site |
| 3005999, 3021614, 3052016 | UNCERTAIN came late after several elections in a row | They pass since the election's fixes of the same hour, and were not traced further |

Holding acknowledgements until a leader has confirmed the log's id would need no doubt at all. It was not built, since a site must take
input with no coordinator. Our first rule for 3013873 had no time limit, and made a site that lost power before a failover wait out a
second probation (seeds 143 and 3019631).

**Seed 3017623 still fails with `--without-options`.** There a lone coordinator restarts, and the real site dies before it is heard
again. The duplicate looks just like a restart on an empty disk, so the loss is dated 3 s too early, and SAFE is served while lost
input is in the window. Dating every loss by when it is noticed would close that, but would prolong the doubt after every empty disk.

## The seeds that used to fail

Each was traced at 25d0f9c, and is kept as a [story](../crates/lab/src/sim/tests/sites.rs) that names it.

| Seeds | What happened | What changed |
|---|---|---|
| 417269 | A duplicate answered a new leader first, and SAFE was stored on its empty window | [Standbys know which process is which](duplicate-sites.md) |
| 105126 | The store forgot a loss of input, and a later restart of the site dated it anew | The site reports the date that it was told |
| 31100 | All sites were gone, and one returned just after a beat. The partial finding was 30 ms late | It passes under the rebuilt leader, at every phase of the beat |
| 410828, 411229 | A site's only working link was to a paused leader, so it stayed missing for over 12 s | Sites test their other links in turn |
| 118436, 401135, 716720 | A site whose log held nothing got an empty disk, and was doubted for a window | **The checker.** No report can show that the old log took nothing more |
| 712439 | No site could be heard and two coordinators were cut off, so clients got 503 | **The checker.** The guarantees always had this exception |

Those about elections and links, 306079 among them, are traced in [election.md](election.md#the-seeds).

## Bugs that it found

| Bug | Fixed in |
|---|---|
| A site whose disk or clock had recovered stayed missing until its next heartbeat | 386abda, and again 1dd43ec |
| A standby that was cut off duelled with the leader for ever, or deposed it and found every site missing | 2d28ea7, 535bb99, cac5269 |
| After a power loss a standby had no links, while the sites believed that it had | 2d28ea7 |
| **Epochs went backward** when the store forgot a failover that had just happened | 9d6f3de |
| **FIRING outlived a lease**, which had run from the arrival of a report that was held up | e0673e9 |
| A candidate asked nobody, since the last leader had missed every site | 03f786a |
| The last coordinator standing waited 15 s to take over | acd0e83, 10f5fc2 |
| Sites went on sending heartbeats to a leader that had been deposed | acd0e83 |
| A standby that had just woken dropped the answers that it was to relay | f4adfa6 |
| **A partial finding on sums that were still filling**, as a loss of input hid that caveat. A fix that was minutes old exposed it | 420f64f |
| A standby that woke gave a dead leader as long again as it had slept | dcd72d5 |
| A new leader called a site missing that had been back for 3 s | 8f38d3a |
| **SAFE on a cut without a site that had been added**, when the store's answer was lost | 6bf770b |
| **SAFE while lost input was in the window**, since a clock that ran ahead had stamped it with later ticks (seed 123440). Adding the whole lead to the doubt kept seven other seeds UNCERTAIN for too long; the last tick that was heard is enough | 360003b |

It missed two that [`checks/`](../checks/README.md) found: a loss of input that was forgotten with the store, and a
leader that blamed the sites for its own pause. Its checker excuses what follows a lone coordinator's loss, or a store
that goes backward.

## Wrong guesses

- **Backing off ends a duel.** A coordinator's own claim reset its backoff. Then we had a deposed one wait until the store
  had been silent for 15 s, which ended duels and broke the 3 s whenever it was the last one left. Now the leader shows
  itself in the store. Asking the sites whether the leader answers them was the other way; it is no help to a coordinator
  that has no sites either.
- **A silent store has no leader.** It looks just the same to a coordinator that is cut off from it, or has been paused.
  So such a claim gives way to any write that the claimant had not seen.
- **A planted bug is a bug.** The two about references were harmless as first written: floors name their reference.
- **The torn-reference test tears.** After floors were tuned, a few of its 400 sites broke theirs, so it no longer set
  the trap that it is named for. It checks that, and failed. It now has a steeper ramp (dcdefdb).
- **An alert took 3.8 s and broke no promise.** The delay was timed to the first FIRING whose cut lay in that crossing,
  even if clients already held one on an earlier cut. Timed to the first FIRING, the worst was 2.6 s (60d6955).
