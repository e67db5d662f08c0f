# When a pushed key goes back to floors, and why a calm fleet asked every site every second

**The problem.** At the target a calm site exchanged 4.8 to 5.5 messages a second, where the goal is 2.0. The rule with the 3 s deadline [asked all sites in most rounds](every-site-restarts.md#what-the-messages-are).
The outside review of `a8ed07c0` also counted 18,000 pushes and 15,000 releases a second in a calm leader, and proposed that keys rest on floors while they wait to fire.

## How it was measured

A build with counters, which is not in the tree, counted each rule's directives and statements by kind, and why each key was open. Backtests are deterministic, so each figure is one run, with 1% loss and coordinators 70 ms apart unless it is the long tail.
Their traffic follows the laws of the outside review's benchmark of the leader, in which the median customer has three records a minute at a site.

| Name | Sites | Keys | Rule | Counted |
|---|--:|--:|---|---|
| Near | 160 | 20,000, of which 5,000 fail 5% of the time and 1,000 are broken: half as many as at the target | over 30% in a minute | 70 calm seconds |
| Storm | 160 | 40,000, of which 2,500 fail for 40 s | the same | 100 s from the storm's start |
| Slow storm | 80 | 20,000, of which 1,250 fail for 40 s | over 5% in five minutes, with a `for` | 220 s from just before it |
| Long tail | 100 | 100,000 of `safezone-lab long-tail` | over 5% in five minutes | 180 s with the start |

## Messages

*Near* repeats the target: 69 of 69 rounds asked every site. **The guess was wrong that released keys open again.** They were 26 of the 211 keys that took those steps. The rest were small keys whose debts had crept past the slack for the first time.
[Asking ahead](asking-ahead.md) is the cure for those, and it switched itself off beyond 2,000 keys.

Each row adds to the one above. Messages and bytes are for each site and second, over 120 s with the start.

| *Near* | Messages | Bytes | Sites asked in 70 s | Directives | Statements |
|---|--:|--:|--:|--:|--:|
| Before | 3.28 | 701 | 10,812 | 146,000 | 1,040,000 |
| Releases wait for the next order, their replies for the next report, and only busy keys fire on floors | 3.22 | 690 | 10,716 | 105,000 | 1,089,000 |
| Three times the noise must be left at a release | 3.24 | 696 | 10,724 | 101,000 | 1,139,000 |
| **Ask ahead however many keys are pushed**, and release no key that is falling | 1.62 | 601 | 1,048 | 218,000 | 1,505,000 |
| Ask a quarter of the sites ahead before all | 1.54 | 476 | 1,643 | 124,000 | 1,318,000 |
| **… and a sixteenth before those, in the first step too** | **1.53** | **462** | 1,410 | 109,000 | 1,289,000 |
| Instead: brittle within 1.25 times the noise, and twice the noise at a release. Not kept | 1.68 | 468 | 2,287 | 103,000 | 1,161,000 |

After the start the kept row takes about 1.15 messages. It costs a quarter more statements under this one rule, since more keys near the limit are pushed. Asking all sites at once had made every site a lender of every such key, which doubled the book.

| Before → after | Messages | Bytes |
|---|--:|--:|
| *Long tail*, within 3 s | 2.08 → 1.65 | 521 → 488 |
| *Long tail*, `for = "1m"` | 0.330 → 0.330 | 198 → 197 |
| The lab's 30,000 customers at 800 sites, each seen by a fifth, within 3 s | 3.30 → 1.68 | 640 → 415 |

An order of its own for asking ahead, every few seconds, was not built. On paper it costs about as many messages as the steps that it would spare.

## Floors for keys that fire

A site's sums change when a record enters the window or leaves it. For the keys of these storms that was **0.08 times a beat, and 0.33 times a slow round**, since most have few records at any one site. Firing floors changed 0.05 times a beat.
To release a key and push it again takes two directives and two statements at each site, and every incident on floors is pushed again every 40 s to be restated. Those were most of the calm leader's pushes and releases.
So a key now goes to firing floors only if its sites' sums would change over four times before that.

| *Storm* | Messages | Bytes | Directives | Statements | Keys on firing floors that a round had to ask all sites for |
|---|--:|--:|--:|--:|--:|
| Before | 2.32 | 685 | 1,804,000 | 4,428,000 | 1,315 |
| The changes above, with over eight changes and a cover for 8 passes | 1.77 | 547 | 1,048,000 | 4,224,000 | 496 |
| No key fires on floors, and no key is released while it recovers | 1.53 | 510 | 409,000 | 4,745,000 | 0 |
| **Over four changes, a cover for 30 rounds**, none while it recovers, and asking ahead in a storm too | 1.63 | 511 | 678,000 | 3,998,000 | 2 |

The last two rows leave about 300,000 releases to after the count. **So the optimum is flat in statements**: ten for each key and site, whatever the policy. What the change gains is the second peak, since a recovery no longer takes a step for all sites in every round.
A storm's keys cannot go to floors at once and stay there. They must be restated, and they must be cut as they recover.

## Keys that wait to fire: built, and lost

The commit "Let keys rest on firing floors while they wait to fire" releases them, and has them pushed again in the round that ends the wait. No promise broke.

| *Slow storm*: pushed → on floors | Directives | Statements | Messages | Worst delay, s |
|---|--:|--:|--:|--:|
| `for = "1m"` | 138,000 → 223,000 | 1,420,000 → 1,414,000 | 0.327 → 0.336 | 71.9 → 73.3 |
| `for = "2m"` | 131,000 → 218,000 | 1,421,000 → 1,284,000 | 0.329 → 0.338 | 134.8 → 136.0 |

A minute's wait is seven rounds, or 2.3 changes, which is what the release and the second push cost. That push also makes a second peak, in the round with the nearest deadline, and a leader that is behind would have to query the ticks that it passes.
It would pay for a `for` of five minutes or more, which the target does not have.

More room before a slow rule's release was tried too: twice the noise, and no key that is falling. It took 3% more statements and 2% fewer directives, and was not kept.
