# Every kind of keyed rule

**The problem.** The ledger's policy had been tuned on one rule, a 5% error ratio, in a whole fleet. [On 800 real sites](run-at-the-target.md), two totals and a 30% ratio with the 3 s deadline never settled.
[The performance page](../docs/performance.md#many-keys) has the results now.

## How it was measured

- **A build with counters**, which is not in the tree, replayed each rule alone on a sample of the customers of `target`, at 800 sites. It narrowed the buckets and scaled the policy's bounds by the sample.
  Its bytes are the streams', for each site and second, after the first 100 s. All its runs had seed 1, which is not reported elsewhere.
- **A model** played the policy key by key with ideal codes, on traffic like that of `target` and of `long-tail`.

Two mistakes of sampling came first. With 156 keys at a site, the product rightly pushes them all, so nearly every rule seemed to cost 0.9 of push.
And with the 128 refreshed incidents of a round left unscaled, `error-count` seemed to cost 0.57.

## Where it stood

At `87260837`, one in 128 of 100,000 customers, with eight sites away and 1% loss. Ids are left out. In a whole fleet `customer-outage` took a third as much, and the other ratios about the same.

| Rule | Bytes | Part of push's | First round, kB | Statements, millions | Pushed keys | Open at first | Open in a round |
|---|--:|--:|--:|--:|--:|--:|--:|
| `customer-errors`, and the same as a quantile | 41 | 0.04 | 9 | 0.8 | 7,200 | 21,000 | 226 |
| … with `min_records = 10` | 37 | 0.03 | 10 | 0.8 | 6,800 | 68,000 | 530 |
| `customer-outage` | 67 | 0.02 | 7 | 1.2 | 640 | 2,600 | 18 |
| `customer-degraded` | 30 | 0.03 | 5 | 0.5 | 3,300 | 13,000 | 354 |
| `customer-availability` | 12 | 0.01 | 4 | 0.3 | 1,000 | 6,500 | 30 |
| `errors-per-success` | 9 | 0.00 | 2 | 0.1 | 1,000 | 2,400 | 6 |
| `fast-burn` | 16 | 0.01 | 3 | 0.2 | 900 | 3,300 | 49 |
| `slow-burn` | 29 | 0.01 | 6 | 0.4 | 2,700 | 9,900 | 158 |
| **`error-count`** | 442 | 0.38 | 70 | 6.9 | 28,000 | 28,000 | 43 |
| **`error-rate`** | 427 | 0.37 | 52 | 4.6 | 22,000 | 23,000 | 371 |
| `over-quota` | 58 | 0.06 | 11 | 1.3 | 2,200 | 2,200 | 26 |
| `rate()` below 10 | 36 | 0.04 | 46 | 14.8 | 0 | 0 | 0 |
| `count()` below 1 | 10 | 0.01 | 0 | 0.3 | 1,200 | 0 | 908 |

**The guess was that shares are too small. They were too large.** Half of 1,000 errors among 800 sites is 0.625 each. A site with one error still owed a whole one, and the leader had lost half of the limit.
A firing floor lost a whole error at each site too, since its unit was nudged the wrong way. So every key over 0.4 of the limit was pushed for good. About an eighth of all keys do fire under that rule.

## Totals, in the model

Bytes for `error-count` and `error-rate`, with 100,000 customers and no site away.

| Option | Count | Rate | Kept |
|---|--:|--:|---|
| As it stood | 218 | 243 | |
| … with no firing floors, as while a site was away | 384 | 355 | fixed by `353826d3` |
| Shares and gaps in whole records | 115 | 146 | yes |
| A share of one error at each site | 117 | over the limit | no: it opens 2.5 times as many keys. With a million it does save 28%, and 40% of the statements |
| Whole records, and close floors near the limit | 76 | 123 | yes |
| *Each of these on top of that:* | | | |
| Ask the debtors first | 78 | 122 | no |
| … and round debts up to double | 68 | 117 | no: half as many keys again are open at first |
| … or withdraw debts two windows late | 55 | 93 | no: 40 to 80% more statements, and up to four times the open keys. An error ratio over a million loses 45% |
| … or name a debt that comes back by its place | 72 | 97 | yes |

A close floor changes only with the errors, where a pushed row changes with every request. These were only thought through:

- **Shares by the root of a site's size** would spare about half of the debts in a very uneven fleet. But a share is among a stream's terms, which are fixed before any size is known.
- **Counting protocols** (Cormode, Muthukrishnan and Yi) halve a key's slack in rounds, each of which names the key to every site. That is the dearest thing a ledger does, and a sliding count does not only rise.
- **A count-min sketch of the small debts** would about halve their bytes, but needs a second book, proof and mirror.

## What each change gains alone

With the counting build, unless it says otherwise.

| Change | On | Without | With |
|---|---|--:|--:|
| Whole records and close floors, which only the model tells apart | `error-count`, pushed keys | 28,000 | 1,400 |
| Withdrawn debts keep their places | `error-rate`, one in 16, bytes | 257 | 189 |
| | `customer-degraded` | 48 | 38 |
| A total's small debts have no id | `error-rate` | 257 | 162 |
| Those two together | | 257 | 146 |
| The full tilt for a limit of 30%, so a slack of 10 and not 3 | `customer-outage`, a million, in the model: keys open in a round | 1,483 | 211 |
| Spare lenders go back to owing | the same: millions of statements | 5.9 | 2.5 |
| | `long-tail` within 3 s, after a start that asked every site | 18.3 | 1.7 |
| Those two together | `customer-outage`, a million: statements | 3.6 | 1.2 |
| | its pushed keys | 17,000 | 2,800 |
| A query names buckets by their places | one in 8 of 4,096, in bits each, worked out | 18 | under 5 |

A sample overstates ids, and so the gains that come from them. Keeping three times as many withdrawn debts gained nothing. A site that pushes no rows now gives its share back, which was not measured alone.
The model gives `error-count` 14 million debts over a million customers, where the credit came to 13, so the bound on statements was doubled.

## What failed

| Guess | What happened |
|---|---|
| Close floors always pay | With 10,000 customers, messages rose from 0.210 to 0.254, since those keys open again. They now wait for 2,000 pushed keys, which gave 0.211 |
| With the 3 s deadline, asking a sixth of the sites first halves the messages | They fell from 1.18 to 1.12 on a sample, and would rise by 0.14 wherever each round has a crossing. It stays a sixteenth |
| Floors in quarters of an error release small keys | In the model they halve the pushed rows of `customer-errors`, and save only 4 to 9% |
| More slack suits the 5% rule too | A slack of 20 opens up to 30% fewer keys at first, and changes the bytes by −3 to +23% |

## What is still missed

The page's command, in turn with `11938525`, on seeds 58301 to 58303. That commit also lacks firing floors beside a missing site and the early first step, so those count in the gain.

| Rule | Part of push's before | After | Messages before | After |
|---|--:|--:|--:|--:|
| `customer-errors` | 0.098–0.105 | 0.090–0.095 | 0.16–0.18 | 0.16–0.18 |
| `customer-outage` | 0.105–0.111 | 0.040–0.041 | 1.55–1.61 | 0.71–0.72 |
| `error-count` | 0.64–0.66 | 0.47–0.48 | 0.25–0.27 | **0.34–0.35** |
| `error-rate` | 0.59–0.61 | 0.38–0.39 | 0.31–0.32 | **0.36–0.37** |
| `low-rate` | 0.20–0.22 | 0.20–0.21 | 0.15–0.20 | 0.14–0.15 |

The totals send more messages, most likely because a key that fires on floors must be opened to refresh its value. That sample has 16 times its part of those refreshes, and too few pushed keys for close floors.
The counting build scales both. It gives the two totals 0.24 and 0.22 of push's payload over ten minutes, and 0.10 and 0.13 after the first 100 s. So the start is most of the miss: every firing key is named to every site, and pushed through its `for`.
No run had all the keys.

On `long-tail` with the 5% rule, the four ordinary rows went from 0.101, 0.111, 0.132 and 0.132 of push to the page's figures, which are 3 to 11% lower. The seed differs, so part of that may be chance.

## Not built

- **Sharing statements among rules.** The two totals were 122 of the ten rules' 169 kB in a first round, and each other rule's debts are few and its own. Naming a key once for all rules would need one stream for them all.
- **A way back to push.** No kind of rule came near its cost on an ordinary day.
- **A total that fires below a large limit** has a statement for nearly every key of every site, since a site cannot know that the leader has heard of a key. At 160 sites a key, that passes the bound at about 200,000 keys.
