# Queries among faults

## The problem

[Queries](queries.md) had been checked against an oracle on real processes, with a site killed and a site paused. No test asked one just as a site came back on an empty disk, ran twice, or changed its active member.

## How the simulator asks

| Option | |
|---|---|
| A model of the leader's rounds | Not built. Most of the bugs below were in those rounds |
| The rounds rewritten as a state machine | Not built. The same code would have had a state for each of its waits |
| The rounds as they are, over a `Host` that gives the time and the state machine | **Chosen.** The simulator polls them at each step of the leader. A site answers through the product's `Respondent` and `Splitter` |

`safezone-lab sim --queries` asks about twice a second, at any coordinator that takes itself for the leader. It asks for the value of a rule that the run has at some time, for the same over another window, or for a count or the errors of its keys.
A quarter of the calls are previews. Most tops get only a few hundred bytes a site, so that a small fleet needs several rounds.
The checker's own oracle adds up the acknowledged batches of the sites that the answer says it has. It judges each row, their order, what is called proved, and that the window has all that was acknowledged before the call. A site may be left out or in doubt only with a cause.

A site's threads, its files and the tokens' budgets are models or left out. An answer that owns up to lost input is not judged row by row.

## What it found

| Found | Cause | Mend |
|---|---|---|
| **Wrong rows that were called proved, with no warning**, in 9 of the first 60 seeds | The leader took the first answer that came in a site's name. That could be from a clone, or from a process on an empty disk whose first report had yet to be believed | A question names the incarnation that the leader believes, and no other process answers. That also keeps two processes from sharing the rounds of one query |
| **A pair was left out** as its standby took over, in 21 of 100 seeds with `--pairs` | The question went to the member that had died | If a silent site has a successor within 3 s, all sites are asked again. That left 2 seeds, in which the active member reached no coordinator for 2 to 3 s and kept its role. The checker now allows that |
| With no site at all, `count()` was a proved 0. This was seen while writing the checker | The sums of no site are 0 | It has no value, and is not proved |
| An answer was never sent again if its link had had a backlog. This was seen in the code, and has no test | It counted as sent | It counts only once it is queued |

Two failures were the checker's or the model's. A leader that cannot hear a site may take its clone for a successor, as it does for a status. And a plan's tiny bounds had shrunk the largest message below an answer, which the product's never do.

## Fresh seeds

After those mends, 480 fresh seeds had **no wrong answer**. Of 67,640 answers, 65,364 were judged row by row, and the others owned up to flawed input.

| With `--queries` and | Seeds | Late |
|---|---|---|
| nothing else | 310000..310150 | 310099 |
| `--pairs` | 320000..320080 | |
| `--distinct` | 330000..330060 | |
| `--checkpoints --backlogs` | 340000..340050 | |
| `--clocks` | 350000..350050 | 350048 |
| `--restores` | 360000..360050 | 360014, in which an alert was 4.8 s late |
| `--successions` | 370000..370040 | |

In all three the line into a coordinator was full. So it was in 3 of the 320 seeds of the earlier sweeps, which pass without queries. No fleet of 800 sites was run.

## What is left

**Large answers can fill a narrow line into the leader, and make an alert late.** In seed 27, eight sites share 880 kbit/s, and tops of 1,000 rows bring up to 256 kB in a round. The line was full for 20 s, and a finding was 3.1 s late.
The plan `queries-fill-a-narrow-line` is that run on half the line, and is a known failure. The seeds that CI draws do not include it.

Answers are paced by a site's allowance, which is about 1 Mbit/s for each site of a small fleet, and not by what the line has been seen to carry. These were considered, and none was built:

| Option | |
|---|---|
| Use the ledger's measure of the line | It learns only from the ledger's own large transfers. A calm fleet would stay at 64 kB/s, and a query at 800 sites would take over 10 s |
| Wait after a round whose answers were slow | One round alone fills that line for 2.3 s |
| Let the size of answers grow from a few packets, as they come promptly | This is the likely mend. A busy leader looks like a narrow line to it, so it needs a run at 800 sites |

A late site is also asked again on every route, and sends its answer on each, which makes a full line fuller.

In one earlier run, `--queries --pairs --seed 7010`, the members of a pair were never in sync again. All sites had been cut off, the leader had lost power, and a standby had come back empty. It passes without queries, and was not traced.
