# The fault simulator

**The problem.** The failures that matter need two or three faults within a second of a crossing. Real processes give a
few dozen such moments in ten minutes, and never the same one twice.

**The choice.** The protocol has no I/O, so the simulator drives the product's own state machines, wire codec and
sealing, and models the rest. A seed takes about 0.13 s of CPU. [testing.md](../docs/testing.md) says what it does.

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

Seeds up to 80,000 were used to find bugs, on the commits in between. The 10,000 at 10f5fc2, of which 50 have 800 sites,
had 167,343 cuts recomputed, and 12.0 million ticks at which only one status was right.

| Faults included | Count | Median | p99 | Worst |
|---|---|---|---|---|
| Alerts | 15,899 | 547 ms | 1,554 ms | 2,455 ms |
| Partial findings | 109 | 512 ms | 1,752 ms | 2,501 ms |
| Recoveries | 13,408 | 767 ms | 1,675 ms | 43,665 ms |

Recoveries include those for which SAFE is held back, for up to 45 s, after a site has flapped.

## What still fails

About one fresh seed in 6,000. The checker has not been taught to excuse them. 

| Seeds | What happens |
|---|---|
| 111377, 126027, 213009 | A site's links to the standbys died in silence, and then the leader was paused. Its kernel takes the heartbeats, so the site never dials again. UNCERTAIN until the pause ends |
| 32448 | A dead link again, at a site that is silent while it waits for its clock to catch up. FIRING comes 0.8 s late, after a partial finding that is across |
| 221910 | A standby that is cut off from its peers, and hears the sites but cannot reach them, takes over. UNCERTAIN for 0.6 s |
| 106840 | The store goes backward, a site is missing, and then the leader is lost. The partial finding is late |
| 31100 | All sites were gone, and one returns to a paced rule just after a beat. The partial finding is 30 ms late |
| 105126 | The store forgets a loss of input, which is found again and dated later. UNCERTAIN for another window |
| 118436 | A site that had no input yet gets an empty disk. The leader cannot know that nothing was lost; the checker expects it to |
| 417269 | A twin answers a new leader before the real site does. **SAFE is stored on a cut with the twin's empty window**, and UNCERTAIN follows 0.26 s later. Without asking every process that has the name, nobody can tell |
| 311297 | Two leaders are lost within 1.4 s, while a site's lease ends. Clients get 503, and hold FIRING for 4 s too long |
| 304108, 307617, 319546 | Two coordinators are paused or cut off within seconds, and a site counts as missing though it is up |
| 306079, 401135, 410828, 411229 | A late partial finding, and three that are UNCERTAIN for too long. Not traced |

The rows about elections and links are traced in [election.md](election.md#the-seeds).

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
