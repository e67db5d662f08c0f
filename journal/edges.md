# Seeds that reach the edges

**The problem.** Scripts against real processes found a key that stayed SAFE for ten minutes, a flood that blinded a rule, an early `for`, and an
edit that resolved a page. Hundreds of thousands of seeds had not shown them. No seed had a string key, reached a bound, had a window over 20 s,
or edited a rule that was firing, and nothing said so. In 1,396 seeds, only 82 alerts were owed during a failover.

**The choice.** Reach the edges by making the bounds small, not the runs large, and count what is reached.

- **Customers' requests are flows**, a list in the plan beside the scenario's traffic. The scenario's own customers were the other option. They draw
  every key at every tick, and cannot say "this key has two records in a window". A flow can, and the shrinker can take it away.
- **Rates are in records to a window, and the sites start with their past in the log.** A stepped window of an hour then needs no hour of simulated time.
  Such seeds took 190 to 410 ms, where the mean was 200.
- **One failover in most runs is kept clear.** Faults already clustered at crossings, but any fault of a site excuses a late alert. Now the generator finds a
  crossing that lasts, loses the leader there, and moves the other faults away from those seconds. It drops none.
- **The states that should sometimes occur are read from messages and commits**, not from probes in the kernel, so they outlive a rewrite of it.
  "The leader gives up a key" is therefore inferred: a status says that keys are unwatched, and no site has said so.

## What the seeds find

These are seeds 0..1000 on the protocol of fc11f08, with every feature. A failure was put down to a cause only if it went away with a throwaway fix of that cause, or,
for a key that is given up, if the kernel had given up that very key. One seed of each was then shrunk and tried again. Those plans are in
[`crates/lab/plans`](../crates/lab/plans).

| Fault | Seeds in 1,000 | First | Shrunk to | How it was confirmed |
|---|--:|--:|---|---|
| A stuck key | 3 | 447 | No fault, one key, two flows | It passes if every key is judged in every round |
| A given-up key served as SAFE | up to 12 | 71; confirmed in 492 | No fault. SAFE for 90 s | A line printed where the kernel gives the key up |
| An early `for` | 3 | 40 | One site is killed during the wait | It passes if a finding that is back does not extend a wait |
| An edit resolves an alert | 35 | 11 | One edit | It passes if an alert's state survives a new fingerprint |
| A new leader is flooded | 1 | 840 | Not shrunk | Streams are started 3,729 times. With a wide line it is 429 times, and the seed passes |

Seven of those twelve were shrunk, and six slid to another fault of the same seed, mostly a key that has no room and is served as SAFE.

The seeds also found a fault that no script had. With the leader paused and one standby able only to listen, both standbys go on concluding that the leader is
alive, and nobody leads until it wakes: [the plan](../crates/lab/plans/no-takeover-from-a-paused-leader.toml).

## Wrong guesses

- **That random quiet keys would find the stuck key often.** They did in 1 seed of 1,000, and in the next 2,000 in none. The sums must dip and return between two beats,
  just as a wait ends. Jobs that run about once a window make such dips all the time, and raised it only to 3 in 1,000.
- **That any long key would overfill a report.** With names of 200 bytes, no seed in 1,000 did, since a report's allowance includes that of the plain rules. The
  count of states showed it. With names of 1,000 bytes, about 2 to 5 in 1,000 do. It is the rarest state, and why a sweep must have 2,000 seeds before it is held to them all.
- **That any crossing would do for the failover.** 34% of seeds owed an alert within 3 s during one. Preferring rules with no `for` made it 39%.

## Not drawn

Records that a site turns away as late, damaged checkpoints, and sites that lie about keys. A clone takes no input of its own. Sites always come back; only coordinators stay lost.
