# The run at the target

**The question.** Does one leader keep the promises for 800 real sites at 120 million records a second, with a million customers under ten rules,
1% of the sites away, 1% loss, and coordinators 70 ms apart? What does that cost, and what happens in a storm, a failover and a power loss?

One machine cannot say. Its 32 cores hold about 100 such sites with their load, and the backtest replays one rule with no store, no API and no threads.
The smallest fleet that can has 160 hosts of two cores with five sites each, whose logs just fit their disks, three coordinators of eight cores, and an observer.

## Judging a million customers

The oracle keeps every key's sums for every tick, which here would take about 200 GB, and it would have to draw 100,000 million records again.

| Option | Why not |
|---|---|
| Judge every key for a few seconds | Waits of minutes could not be judged at all |
| Draw all records again, and keep a sample | That takes about an hour of processor time for each report |
| **Draw the judged customers apart from the others, by the same laws** | Chosen. The report draws a four-hundredth of the records |

So 5,000 customers are judged under all ten rules, at every tick. The product cannot tell them from the rest but by name.
A keyed rule's own status is held to fire when a judged key does, but is not held to be SAFE, since any other key may fire.

The rehearsal on one machine had 24 sites, of which 8 were away. It found two mistakes of the test bed, and none of the product.

## The first run collapsed with no fault

It was of the product at `8de75ecc`, with seed 6101, and was stopped after 227 s. Sites were idle enough, at 0.1 core each.

Ten seconds after the load began, no keyed rule ever had a status again. The leader's steps took 1 to 4 s: half of that was decoding frames as they arrived, and half the book.
After such a step it had no fresh pings, so it sent no heartbeat of its own, and after 5 s a standby took over. Every site then stated all that it had, which made the next leader's steps as long.
There were 19 terms, and the coordinators took in 2.4 GB, or 13 kB for each site and second. The plain rule kept its answers between takeovers.

Two first guesses were wrong. Pings did share a connection with bursts of up to 1.6 MB of relayed reports, but both standbys lost the leader at once.
And the machines lost a tenth of their time to their hosts, but a probe on each core found no stall over 120 ms.

## The second kept its leader, and lost its sites

At `936ae991`, with seed 6102, frames were decoded in slices on several threads, and long steps no longer cost the lead. There was one term in 190 s, and the leader took 2.3 cores and 5.5 GiB.

But in the cold start each site had about 300 kB to say, and idle, healthy sites were given up as out of time: one after 21 s, 411 after 65 s and 540 after 125 s. None came back.
So even the plain rule was UNCERTAIN, and three keyed rules had no status. With so many missing, their stand-ins took a fifth of the leader's time.
