# Thousands of sites overload the simulated leader

**Open** for a slow leader, although overload no longer feeds itself. [The journal](../overload.md) has the causes, the figures and the test. Both fleets hold at the 50 µs a message that the real leader takes.
At the simulator's 120 µs the first is still 2 s late, and the second has more to say than the leader can ever read, which the checker calls wrong.
`a_fleet_whose_answers_take_the_leader_longer_than_a_beat_is_judged_in_time` is expected to fail. A cut takes a message from every site, so only a tier that adds up answers could mend that, and there was no time for one.

**How it shows.** These are three runs each of `safezone-lab bench-failovers --seed 102 --runs 3`, with 1% of the sites unreachable, on a build that had [a patch for quicker takeovers](../mirror.md#a-quicker-takeover).

| Fleet | A change, median and worst | No answer, worst | The checker |
|---|--:|--:|---|
| 800 sites, a million sparse keys | 1.97, 2.35 s | 0.99 s | nothing wrong |
| 4,000 sites, 100,000 keys | 301 of 303 were late, most by over 15 s or for good | 1.56 s | wrong in all three |
| 10,000 sites, a plain rule | none came within the run | 2.23 s | wrong in all three |

Only seed 102 at 4,000 sites was traced, at `9b094f97`. The plain rule's finding took 2.8 s and the keys' 5.9 s. What the checker calls wrong there is a rule that stays UNCERTAIN for a lease beyond any fault.
`3df884b9`, from before the mirror, fails in the same way, and never finds the keys. What is wrong at 10,000 sites was not read.

**Cause.** The simulator charges the leader 120 µs for each message, so one question to 4,000 sites takes 0.5 s, and one to 10,000 takes 1.2 s. A keyed round with no `for` asks several times a second.
A site whose answer waits in that queue for 350 ms is probed on every route, which lengthens the queue, and at 1.4 s it is missing. The mirror saves bytes and no message.
