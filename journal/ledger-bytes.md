# A third fewer bytes for a ledger

**The problem.** [The first design](ledger-traffic.md) missed most of its targets, and its constants were at a flat optimum. Ids and directives were over half of its bytes.
[The performance page](../docs/performance.md#many-keys) has the results now.

With `for`, bytes fell by about a third. The 3 s deadline has no time for more steps, and gains less: from 532 to 505 on one sample of 100,000 keys, whose frames have too few ids to withhold many.

## How it was measured

- **A model** that is not in the tree plays the policy key by key, with ideal codes, in a second for each variant. It counts the start, and no headers.
- **A build with counters and switches**, which is not in the tree either, gave the profiles, the gains and the rows at `3028228f`.
- **Samples overstate bytes.** With one key in N, each new bucket takes log₂ N more bits. Each frame's own bytes and spare checks are scaled up, and so are the 128 incidents that a round restates.

## Options, in the model

Bytes for each site and second, with `for = "1m"`. From the second row on, an id is charged 15% of its bits.

| Option | A million | 100,000 | Kept |
|---|--:|--:|---|
| The first design | 693 | 151 | |
| Ids are withheld | 524 | 114 | yes |
| … and open keys go to 12, 50 and 200 sites, not just 50 | 456 | | |
| … or in five steps, each three times the last | 436 | 93 | yes. Seven gain 1% more |
| *Each of these alone, on top of five steps:* | | | |
| Half the tilt, for a slack of 10 | 420 | 85 | yes |
| No tilt | 429 | 79 | no: a scan needs it |
| The first step also asks the sites with large debts | 430 | 92 | no |
| A key near its limit is released at its large cells only | 430 | 93 | no |
| Floors in quarters, with a smaller gap | 435 | 97 | no: what pushing saves goes on directives |
| Firing floors already during the wait | 431 | 90 | no: it changes the kernel for 1 to 3% |

From five steps on, those rows also withdraw a debt a little late, which gains 1 to 3% and was not built.

These were only worked out on paper:

- **Shorter buckets.** With a million keys, 24 bits save 26 bytes, and keys that share a bucket cost about as much. With 100,000 they save about 6, but all leaders would have to agree on a new width.
- **Prefixes by the size of a site's table.** A site has a sixth of the keys, so each bit that is saved doubles the keys that it pushes by mistake. The gain is about 2 bits in 12.
- **Modes on disk.** A restarted site is sent about 50 kB of directives, once. Spread over 800 sites that is nothing, and push pays 1.2 MB.
- **A way back to push.** With 70% of the sites failing, it would spare about 740 kB of directives, and lose about as much for want of firing floors. There is still none above 1,000 sums.

## Withheld ids

| Option | Why not |
|---|---|
| One hash over a frame's ids | About one new debt in 20 is of a key that the book lacks, so nearly every frame would need a second round trip |
| Debts with no id, named later | An unnamed debt counts against unknown keys too, which no lender covers |
| A dictionary inside the codec | Standbys and parallel decoding need a codec with no outside state. Remembering every id would only halve the unknown ones |

So a frame has Reed–Solomon checks and a 64-bit hash, and the book is the dictionary. Accepting a wrong id takes a wrong list with the same SipHash.
With a switch that withheld every id behind a single check, so that most such frames needed a question, 200 seeds gave no wrong or late answer.

## What each mechanism gains alone

The change in the streams' bytes without it, for a million keys with `for = "1m"`. The product ran one key in 101 on one seed.

| Without | Product | Model | Note |
|---|--:|--:|---|
| Large sites first | +147% | | |
| Five steps, in place of one | +15% | +18% | |
| Short numbers | +93% | | |
| Lending | +7% | +11% | +24% in the model with 100,000 keys |
| Firing floors | −8% | +7% | The sample restates each firing key every 45 s, where all keys would take 17 minutes. So with a few hundred firing keys they lose a little |
| The tilt | +0% | +2% | It is there for scans, which were not run without it |
| Halving the tilt | +4% | +4% | |
| Withheld ids | +3% | +32% | A sample's frames have too few ids to withhold many. With all of 100,000 keys, ids take 6.5 bytes where the model's whole ones take 30 |

Without witnesses, `count()` below 100 took 346 bytes on the wire and not 45, for 5,000 customers at 60 sites.

## Where the bytes go now

All of 100,000 keys with `for = "1m"`, start included. The model had another seed, and restates fewer incidents.

| | Bytes a second | The model |
|---|--:|--:|
| Pushed rows, and which they are | 30 | 27 |
| Debts, and new buckets | 21 | 18 |
| Directives for new buckets | 19 | 16 |
| Releases, and pushes after those | 7 | 6 |
| Replies | 13 | 8 |
| Lent and firing floors | 6 | 9 |
| Ids | 6 | 5 |
| Packets, and the messages' own fields | 54 | |
| All | 157 | |

So the streams are 18% over the model's 87.

## What is still missed

- **A million keys take 0.132 of push's bytes, on samples.** With `for` that is 698, where the model has 426 and headers add about 90. Taking off the 2.8 bits that the sample adds to each new bucket
  leaves about 650, or 0.123. That is an estimate: all keys were not replayed. A third of the model's bytes name keys to sites, five in six of which lack them. A cut needs that.
- **Messages with `for` are 0.344 to 0.357.** An update, an order and a reply in each 9 s make 0.333, which leaves six messages for the start of ten minutes. It takes 10 to 14:
  three to meet, four for the first update and its room, two for ids, and two for the first cut. Only a reply that waits for the next heartbeat would gain much, and the round would then close 9 s late.
- **Six rules take 0.40 messages** at 60 sites, since each starts by itself. They took 0.44 at first, 0.52 with five steps, 0.42 once they stepped together, and 0.40 with more room at a release.

## Other rules and fleets

`backtest --scenario customers --customers 5000 --sites 60 --config …`, with `for = "1m"`, before rules stepped together. No promise broke.

| Rule | Bytes | Push's |
|---|--:|--:|
| An error ratio | 43 | 351 |
| The same with no `min_records` | 41 | 351 |
| `rate()` above a limit | 29 | 303 |
| `count()` below one | 45 | 303 |
| A ratio, a quantile, a rate and a sum together | 111 | 1,332 |
| A quantile, with every key firing | 293 | 308 |
| A sum, with nearly every key firing | 278 | 597 |

With one of 100 sites dropping out every 15 s, bytes fell from 52 to 45. At `6978f7b3`, a burn rate over two windows took 52 bytes, against push's 683. Other skews were not run.

## Wrong guesses

| Guess | What happened | Now |
|---|---|---|
| Any large frame can withhold its ids | A storm fired a round trip later, and so did the first status after a blackout | Not a short first update, nor a sudden rise under the 3 s deadline |
| A release that one round finds is good in the next | The key opened as it was released, and every site got a second order | It is checked again, and needs room for the floors' rounding |
| More steps cost no messages | They do when each rule takes them at its own time | Rules step together |
