# A fair push

**The problem.** The README said that push takes 5,400 bytes a second for 10,000 customers, and 1,400 with `for = "1m"`. But push wrote each difference in whole
bytes, while the product packs bits. Most differences are 0, 1 or 2, so part of our lead was only the rival's poor code. An estimate with adaptive Rice codes gave 2,800 and 760.

## What was tried

Wire bytes for each site and second, from `safezone-lab backtest --protocol push --sites 2 --scenario NAME`. Every variant was decoded by the rival's coordinator,
and its answers were checked. Two sites are enough to rank codes, since each link is coded alone. Each row changes one thing in the row in bold.

| Keyed rules: `customers` | 3 s | `for = "1m"` |
|---|--:|--:|
| Whole bytes, with a bitmap or steps for the sums that changed, as before | 6,306 | 1,611 |
| **A range coder, with odds for each size of sum, and a memory of what entered the window** | 2,510 | 712 |
| Adaptive Rice codes, at least a bit for each sum, in place of the range coder | 3,606 | 867 |
| The same odds for all sizes of sum | 3,100 | |
| No memory of what entered | 2,729 | 730 |
| No guess at the site's overall growth from the keys that came before | 2,507 | 704 |
| No use of a key's requests to predict its errors | 2,507 | 711 |
| What is kept: without those last two, and slightly tuned | 2,500 | 704 |

| Plain rules | `hover-correlation` | `hover-entropy` | `many-calm` |
|---|--:|--:|--:|
| **A range coder, and a least-squares prediction of each change** | 97.6 | 112.9 | 796 |
| Adaptive Rice codes in place of the range coder | 97.8 | 113.1 | 804 |
| No prediction | 99.0 | 115.7 | 914 |
| No clue from the five sums before it | 98.0 | 112.9 | 822 |
| No clue from its own last changes | 97.8 | 114.9 | 842 |
| Ten times as much work on the fit | 97.6 | 112.9 | 794 |

A packet's overhead is 84 of each plain figure. A Rice code would do there, but keyed rules need a code that can spend less than a bit, so all use one:
the range coder of the `constriction` crate. The keys themselves are sorted, and each is spelt as a change to the one before. They had cost 14 bytes each.

## What it changes

At `c42a63b`, with 800 sites and seeds that were not used for tuning. The keyed rows are of seed 101, and their other two columns are [the earlier run](many-keys.md#the-result)
of that seed. The hovers are of seed 201.

| Wire bytes | Push before | Push now | The product |
|---|--:|--:|--:|
| `customers`, 3 s | 5,093 | 1,928 | 188 |
| `customers`, `for = "1m"` | 1,359 | 574 | 54 |
| `customers-sparse`, 3 s | 917 | 461 | 136 |
| `customers-sparse`, `for = "1m"` | 209 | 109 | 28 |
| `hover-correlation` | | 97.2 | 104.9 |
| `hover-entropy` | | 111.5 | 122.7 |

On `many-rules`, with `--sites 40 --seed 301`, push fell from 1,052 to 560, and from 196 to 131 with `--for 1m`.

The first row took 30 minutes of processor time and 13 GB, so it was run on one seed. The README and the performance page give the worst of five seeds, and
their figures for push are the earlier ones times the ratios of this table. The bad days were not run again, and take the ratios of the ordinary days.

The suite's targets were not moved, so [several are now missed](../docs/performance.md#many-keys). In a hover the product sends more bytes than push does.

## What is left

- **A push that knows what enters its window** could send only that, and let the coordinator keep every site's window. For Poisson traffic like that of `customers`,
  the entropy of the changes is about 2,380 and 640 bytes, and that of what enters is 1,820 and 520. So such a push could save up to a quarter. It would have to send a whole
  window to each new coordinator. The memory of what entered wins a part of that with no such start, and more as a link grows older than the four windows of a replay.
- **The rival pays nothing for its state.** Its coordinator holds about 3 GB for 800 sites and 10,000 customers, and a failover would lose all that it has learnt.
  The scenario's keys are numbered, and so are shorter to spell than real ones. We left all of that in the rival's favour.

## Wrong guesses

- We expected a key's requests to predict its errors. The size of its sum of errors already says nearly as much, and more kinds of odds are slower to learn.
- We expected the memory of what entered to halve the cost, as it does for rare records. Most bits go to keys with a few records in each push, where it saves half a bit at best.
- We first took the cost for each site to be the same in a small fleet. It is not: sites differ in size, and a small fleet's draw can halve the figure. Only the ratio of two codes carries over, to within 5%.
