# Saved plans, the shrinker, and the speed of a sweep

## The problem

A failure was known only by its seed, so any change to the generator lost it. The generator had grown special cases to keep old seeds'
stories, and a failing seed was read by hand, with up to 30 faults in it. Of 207 that failed one sweep, none had been traced.

## What is saved

| Option | Why not, or why |
|---|---|
| The seed and the generator's version | Every old generator would have to be kept |
| Every message and record of the run | Megabytes, and void at the first change to the protocol |
| **The plan: scenario, rules, fleet, network and faults** | About 60 lines of TOML, which can be read and edited |

A plan still depends on the code that turns a scenario into records, and on the dice for each message's delay.

**We guessed that three timings would carry a failure through a change of those dice. For nearly half, they did not.** Once the network was
modelled packet by packet, 25 of the 55 failures that were saved at c6fdc43 passed under all three. A search of 300 timings found 11 of them again, some only after
200, so `--unmark` now searches that far. Three more came back when they were shrunk under the old network and replayed under the new. Varying the lengths of the faults found none.
**The other 11 no longer fail, though nothing was mended.** Three of those had failed under 9 to 25 of 30 timings, so it is not only luck: the new
network differs in some way that matters to them, and we have not traced it. They still fail at c6fdc43, and each says so.

A known failure lists its promises, and says whether it may be wrong or only late. A blanket mark would have let a late plan turn wrong unseen.

## The shrinker

It takes away faults, rules, customers, sites, options and time, by halves and then one by one, while the same promise breaks as badly.
Every step throws the later dice anew. If a plan fails under each of four timings, a smaller one must fail under two of two, so that a sure failure
is not traded for a lucky one. Otherwise a smaller one is kept if it fails under any of four.

| Run | Faults | Rules | Sites | Time, on four cores |
|---|---|---|---|--:|
| Seed 3018334 of fc11f08 | 7 to 3 | 3 to 2 | 5 to 1 | 7 s |
| Seed 90118742 of fc11f08 | 23 to 3 | 3 to 1 | 5 to 4 | 6 s |
| Seed 1000005 at bef8196 | 10 to 1 | 3 to 1 | 1 | 2 s |
| Seed 1000006 at bef8196 | 18 to 3 | 3 to 1 | 3 to 1 | 2 s |
| Seed 1000005 at bef8196, with `--large` | 19 to 2 | 3 to 1 | 800 to 2 | 35 s |

On one busy core, 5 of 14 plans were not done after 20 s. The search stops at 48 s and saves what it has, so that it ends within a minute.

The same promise is not always the same cause, so the failures from before are kept whole. Seed 5015934 of fc11f08 shows what it is for. It had eight faults, and
was filed as an alert that came 0.1 s late. It shrinks to one keyed rule and **no fault at all**.

## Sweeps

A release build aborts on a panic, and the daemons rely on that. So a sweep runs its seeds in worker processes, one for each core. That also
survives a seed that hangs or exhausts memory, and lets the shrinker work on a panic. Of each verdict it keeps counts and a histogram.

## Where the time goes

Each row ran the same seeds at the same time as the one before it, on a busy machine, and gave the same output.

| Change | Time saved |
|---|--:|
| The oracle sums a column at a time | 4% |
| mimalloc in the lab's program | 12% |
| A wheel for the agenda, fractions that are not reduced, floats for the traffic's steering, and a varint of the oracle's own | 15% |
| A search for the most-owed kind of record that compares eight at a time | 4% |
| Configurations with the same sums share them | 3% |
| A heap for that search | none; dropped |
| A larger cache in glibc's allocator | none; dropped |
| `--profile dist`, which links the whole program as one | 15%, for a build of six minutes; worth it for a long sweep |

We had expected the oracle to be most of it. The profile is flat: no function takes 4%, and the product's own state machines, windows and codec
take about two fifths. On the busy machine the old seeds went from 5 to 7 a core-second, and the heavier seeds of 51c2d54 ran at 6.8, or 7.9 with `--profile dist`.
With the stricter checker of f593d7a they ran at 5.2. A fleet of 800 sites takes about 15 s of a core, and up to 2 GB.

A second try looked for work to leave out, and took seeds 1000..1600 from 5.4 to 6.5 a core-second (ac5d444), with the same verdicts to the byte:

- The oracle keeps a keyed rule's sums once through edits that leave them alone, evaluates each record once and not twice, and skips the empty ticks of a long window.
- A correlation is rounded from one division and one root of integers. Exact values had taken 8% of a sweep, and the leader gains too.

| Suspected | Its part of a sweep, before | Verdict |
|---|--:|---|
| Drawing the plan, with scouting and steering | 6% | Too little |
| Clients that poll when nothing has changed | about 3% | Each poll throws the dice, so fewer would change every seed |
| A standby's idle steps | about 2% | The leader's own steps are 18% |
| The heaviest seeds | 23% in one seed of 20 | The median seed alone takes 0.107 s, so a sweep without them would still miss |
| Version 2 of mimalloc | | 2% faster, which is within the noise |

On the single kernel of 5fd12bc, seeds 1000..2000 ran at 6.3.
**The aim of 10 is missed.** What is left to gain is mostly in the product, or in drawing less.
