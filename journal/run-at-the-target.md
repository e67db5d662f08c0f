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

## The third never closed its rounds

At `6e405cf4` a site was no longer blamed for waiting on the line or on the leader. For 190 s none went missing, and the plain rule always answered. Four keyed rules settled within a minute of their first 503.
The other six had next to no status. The leader sent 326 MB of orders, grew to 15 GiB, and lost the lead after 207 s.

By reading, a leader that lagged gave up waiting for the large sites, and had all 800 push every open key, which made it lag more. `e2d42c2f` is the answer to that.

With only `customer-errors`, `customer-outage` and `fast-burn`, the same build kept its lead for eight minutes. That run began two minutes behind its load, by mistake.
`fast-burn` always answered, and `customer-outage` never. Once eight sites were away, `customer-errors` answered a fifth of the polls. A fifth of the leader's time then went on `last_words.rs`.

## The last two

Both were of the code of `e2d42c2f`. [The performance page](../docs/performance.md#on-many-machines) has their results.

A million customers (seed 6106) were watched for 105 s, with five sites lost from the start. The leader was at 2.5 cores and 6.5 GiB, so its eight cores were not the limit: a rule has one thread.

The whole story was then played only for 100,000 (seed 6105), of which 500 are judged. Its faults were these, in seconds after the start.

| At | Fault | The plain rule had no answer at one replica for | Streams that went on from the mirror, of 8,000 |
|--:|---|--:|--:|
| 671 | The leader was killed | 1 s | 6,385 |
| 751 | Two coordinators and their members of etcd were paused for 8 s. One was meant | 12 s | 5,795 |
| 806 | A host of five sites lost power for 3 s | 0 | |
| 851 | The leader's host lost power for 5 s. It was the replica that was polled | 8 s | 2,393 |

One host was lost with its record just as the run ended. So the report needed a change, which was not kept, that takes those five sites to have acknowledged every batch in its own tick.
Fetch the records during a run, and not only after it.

## After the collapse was traced

**The question.** The backtest now shows the collapse, and its cure, for a few rules at a time. Do all ten rules over a million customers keep their statuses
on a real leader of eight cores, through the storm and the takeovers? No replay of that size fits one machine, so the same 164 hosts are needed.

Each figure below is the longest time, in seconds, for which no replica answered for some keyed rule. The last four runs shared their hosts, whose coordinators had older processors than the first's.

| Code | Customers, seed | Cold start | Calm, crossings | Storm | Failovers | The checker |
|---|---|--:|--:|--:|--:|---|
| `e6dd074e` | A million, 6211 | 64 | 5 | 7 | 10, in one kill before the storm | 76 late, by up to 2.7 s. 831 of 832 cuts checked. Stopped at 691 s |
| `2da8082a` | A million, 6212 | over 280 | over 250 | | | Stopped at 550 s, and not judged |
| `0b618f49` with `6871f9a5` | A million, 6212 | 10 | 2 | 57 | to the end | 215 late, by up to 29 s. 997 of 1,033 cuts checked |
| The same | 100,000, 6213 | 0 | 0 | 1 | 17 | Nothing broke. All 892 cuts checked |
| `6d7ef379` | A million, 6212 | 13 | 6 | 99 | to the end | 161 late, by up to 37 s. 753 of 756 cuts checked |

**The second run found a regression.** Slow rules yielded whenever the 3 s rule had any report unread, which at 800 sites is nearly always. That change had been made from reading, and no story of three sites could show it.
A step of some 12 s then cost that leader the lead. With yielding only to a backlog, and never for a late round, the same hosts and seed started in 10 s.

**A wrong guess.** While the third run was behind, its leader used half of its cores, and about an eighth of its samples were in sorting the inbox. The last run asked whether it would catch up without that.
It did not, and the storm was worse. One run of each cannot tell that change from the hosts' noise or from two other fixes between them, so **`6d7ef379` has no shown gain, and may do harm**.
There the second takeover fell to a coordinator that had restarted 80 s before and had no mirror, although another standby had one.

Nor is it known whether the first run survived its storm by its faster processors or by its earlier code. Run both commits on the same hosts before changing anything else.

Before their storms, the first and third runs sent 3,700 and 3,100 bytes in 6.5 and 7.2 messages, and their leaders took 2.7 and 2.3 cores. At their peaks those held 10.7 and 12.1 GiB.
Adding up the ticks side by side took the report from 25 minutes to under 7, on a busy machine.
The checker's figures are much smaller than the minutes without an answer that the polls show. That was not looked into, so read them as lower bounds.

## The storm at a million

**The question.** What does each rule's round wait for, second by second, when the storm puts a real leader behind, and what runs while its other cores idle?
The earlier runs kept neither. Ten rules over a million keys at 800 sites fit no replay on one machine, so it takes the same 164 hosts.
The story is cut to five minutes after the windows have filled: the storm is from 330 to 372 s, and the leader is killed at 510 s.

At `32091c4a`, on fast hosts, the storm passed and the takeover did not. **The next question** is whether holding the sites at an overloaded round, and sharing the workers by need, mend that. Each later run asks the same of newer code.

Each figure is the longest time, in seconds, for which polls found no answer: for the keyed rule with no `for`, and then for the worst of the nine others. Each row is one run, on new hosts but for the last. All coordinators had the faster processors.

| Code | Customers, seed | Cold start | Storm | Takeover | Cores stolen in it | The checker |
|---|---|--:|--:|--:|--:|---|
| `32091c4a` | A million, 6301 | 7 or more | 2, 0 | 10, 28 | 1.1 to 2.7 | Not run here |
| `3ffa3949` | The same | 1, 0 | 3, 0 | 16, 13 | 0.1 | 17 late, none wrong |
| `b123c156` | The same | 1, 0 | 5, 1 | 12, 64 | 1.3 to 2.1 | Not run |
| `a870d754` | A million, 6311, the whole story | 5, 6 | 3, 0 | 7, 11 | Not read | 31 late, none wrong |
| `83205b65` | 100,000, 6312, the whole story | 0, 0 | 2, 1 | 2, 6 | Not read | A host was lost with its record |

[Two later runs](where-the-time-goes.md) have an entry of their own.

- **The second run** had steps of 170 to 300 ms after its takeover, and one of 2.5 s, which cost the 3 s rule.
- **The third** fitted the slices to the length of the last steps. But a step's fixed part was longer than the aim, so they shrank to their floor, and the rules got about two cores. A leader that is behind now takes whole slices.
- **The fourth** [stalled in its cold start](leaders-cores.md#what-is-left), which the first three had not. Its seed differs too, so that may or may not be a regression.

**These do not prove the gain.** The two bad takeovers are those from which the host stole most. The old code also survived the storm on these processors, and the new has not run on the slower ones, where the old collapsed.
Only [the backtest](holding-the-sites.md) shows, with all else equal, that a leader which is behind now catches up.

The earlier verdict that nothing broke at 100,000 customers [could not see most missed alerts](outside-check-of-overload.md#the-test-beds-report) of nine rules.
The last run was meant to replace it. Its records were fetched 17 minutes after its end, by when one host was gone: the same mistake as before.
