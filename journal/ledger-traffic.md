# What a ledger sends

**The aim** was an eighth of push's bytes for 800 sites and a million keys, in 0.34 messages with `for = "1m"` and 2.0 without.
[The performance page](../docs/performance.md#many-keys) has the results. Two rows miss by a twentieth in bytes, and the messages with `for` by up to as much.
[A later page](ledger-bytes.md) has the changes that brought them there, and the present profile. This one has the first design, at `82de5733`.

## How it was measured

A full replay has 13,000 million cells, so tuning used every 101st or 257th customer, and scaled up what the messages carried.
A build that is not in the tree counted the coder's bits by kind, with buckets narrowed by as many bits as the sample was thinned.
Two samples of one seed differed by a quarter, since a few large keys near the limit make much of the cost. So only changes on one sample are compared below.

**A sample overstates the product.** A sparser list takes 5 to 7 more bits for each bucket. A bound for each round, such as the 128 incidents that are restated,
is scaled up with all the rest. The counts below are from before incidents were restated.

## The code

One function both writes and reads, over a binary arithmetic coder with learnt chances. The rival's range coder from `constriction` was not tried here:
this one ends on a byte, and tells a reader that is making decisions up from one that is not, which bounds the work on bad bytes.

| Choice | Gain |
|---|---|
| A held statement is named by its place in a class of its like | 2.3 bits for a pushed row and 5 to 6 for a floor, against 20 for a bucket |
| A reply goes by position | 0.2 bits for a bucket with no key |
| A bucket that has had a directive is named by its place among those | 10.8 bits against 19.5; 813 to 796 bytes in all |

## Where the bytes go

A million keys with `for = "1m"`, one in 101, without the messages' own bytes. The model is an ideal coder with no start, on the same cells.

| | First 30 s, kB | Then, bytes a second | The model |
|---|--:|--:|--:|
| The 38 bits of ids beyond their buckets | 66 | 113 | in the others |
| Directives | 74 | 127 | 115 |
| Pushed rows, and which they are | 9 | 172 | 137 |
| Debts, and new buckets | 16 | 70 | 111 |
| Replies | 18 | 21 | 48 |
| Lent and firing floors | 0 | 30 | 54 |
| All | 184 | 533 | 464 |

So the steady cost is 15% over the model's. **The start is the miss:** over ten minutes it adds 280 bytes a second, for 813, and headers bring that to about 930. An eighth of push is 675.

## What was tried

Each row changes one thing. Figures are bytes over ten minutes, from 796.

| Change | Bytes | Kept |
|---|--:|---|
| Cells with under 3 records are never released | 797 | no |
| A key near its limit is released at the sites where that saves most for the margin that it costs | 795 | no |
| More tilt, for a slack of 30 | 834 | no |
| A gap of 35% under a margin, and not 25% | 799 | no |
| The largest 15% of sites first, and not 6% | +4% | no |
| Release with 0.3 of the room | +2% | no |
| Debts of 1 without an id | 0%; with debts of up to 2, −11% in a scan | no |

The optimum is flat. What is left is structural: ids that the leader already knows from other sites, and keys near the limit, whose floors would lose half a unit at each of 800 sites.

## Storms

With 70% of the sites failing for 200 s, floors took 3.1 MB for each site, of which 1.3 MB were directives. Pushing every key takes 1.2 MB to begin and then 6,100 bytes a second, or about 2.9 MB.
Floors for firing keys then cost far less than pushing does. And 120 million pushed cells are far beyond the leader's 16 million statements, so most keys would go unwatched.
So **there is no way back to push in a large storm.** Sites push every key only while they have up to 500 and three rounds in ten need orders.

## Wrong guesses

| Guess | What happened | Now |
|---|---|---|
| Every firing key can have floors | A few firing keys lost their fresh values and their blame, and a new site cost 18 kB | Only while over 200 are across, and only a key whose sums change |
| Restating an incident is cheap | For a key on floors it took a query after the round: 0.54 messages and not 0.34 | The key is opened within its round |
| With the 3 s deadline, a late round should skip the large sites | At a start that puts 130,000 keys to every site | A large start asks the large sites first |
| The leader's work is small beside the sites' | See below | Directives and statements are taken 500,000 to a step |

## The leader

With one key in 13, the first minute of a rule with no `for` took 0.94 cores, on a machine that was shared. Most went on cache misses: finding a site's cell in a bucket,
adding up a bucket's cells through their rows' pointers, and allocating those rows. A bit set now finds the cell, and the decoder replaces a statement without a search. Neither was timed alone.
Rows that are held in place, and running totals for each bucket, [came next](leaders-cost.md).

## The rival

Push sends the same bytes as before, to the figure on one sample: 73.5. Its ends now keep narrow integers and a sparse memory, and its coordinator decodes links side by side.
It still codes a decision for every key of a link, which costs it time and next to no bytes. An ideal push that sends only what enters its window would take about 3,300 bytes a second, where it takes 5,400.

## At full size

800 sites and all of a million keys, `for = "1m"`, five minutes of fill and five that count, at `82de5733` on 32 quiet cores. 1a9b12ab cannot read cells, so it has no figure.

| Seed | Seconds | Processor seconds | GiB | Messages | Bytes | Alerts |
|---|--:|--:|--:|--:|--:|--:|
| 86112 | 818 | 7,753 | 36.5 | 0.680 | 1,235 | 7,095 |
| 93056 | 803 | 8,048 | 36.4 | 0.675 | 1,236 | 7,264 |
| 96114 | 709 | 7,459 | 37.0 | 0.682 | 1,234 | 7,218 |

No promise broke. The replay keeps only ten cores busy, and a third of that time is the kernel's. These runs still have the query in each round that `4375e044` removed.
Push was not run, so against the sample's 5,391 bytes this is about 0.23, with the cold start spread over half as long. The model's figure is 0.15 of an ideal push, with no start.
