# What a rule will cost

`rules check` gave a rule's cost as "2 sums (0 shared) kept for 3000 ticks; 8 passes over each batch". An operator wants to know whether a
site has the memory for it, and what it adds to the bill for traffic.

| Option | Why, or why not |
|---|---|
| Run a short backtest on made-up records | It takes from seconds to minutes, and would measure our made-up data |
| Give the bound that `max_groups` sets | It is the same for 100 customers as for 100,000. `--keys 120000` still gives it |
| **A formula over the rule, the records a second and the keys** | Chosen. It is instant, and has two inputs that an operator knows. Its constants can go stale, so a script compares them with measurements |

[`estimate.rs`](../crates/backtest/src/estimate.rs) has the formula. Everything was measured once.

## Uneven keys

The second fit was three times too high for 20 rules. A pane of 75,000 records touches 53,000 of 100,000 even keys, and about 20,000 by Zipf's law, so no one figure can suit both.
The formula now adds up bands of keys whose ranks double, and gives the even case beside that. A total such as `bytes * (status >= 500)` counts as narrow, as a count of errors did. No constant was refitted.

| Memory, in MB, by `scripts/check-estimates.py` | Estimate | Measured |
|---|--:|--:|
| a correlation for the fleet | 25 | 23 |
| errors; a quantile, 30,000 even keys | 34; 34 | 50; 37 |
| a variance, 3,000 | 34 | 33 |
| three rules, 20,000 even; uneven | 61; 46 | 82; 53 |
| … 300,000 uneven | 160 | 228 |
| 20 rules, 100,000 even; uneven, which are new cases | 230; 140 | 319; 215 |

That is 0.65 to 1.08 times the measurements, and traffic is 0.67 to 1.32 times. The script's batches have up to 25,000 records, whose buffers the formula leaves out.
The benchmark's three full windows are put at 480, 310 and 980 MB, and take 530, 321 and 950.
The case of 300,000 keys measured 181 at the second fit. Why it has grown was not traced.

## The second fit

Shared tables and the ledger left the first fit up to six times too high. Memory is now made of parts that rules share: 70 bytes for a key's name, 50 for its place in
each table, 8 or 12 copies of each distinct sum, and 400 bytes for each key of a rule that has no zones. They were fitted to these runs of 200 s, with a window of 3 minutes and even keys.

| Memory, in MB | Keys | Records a second | Estimate | Measured |
|---|--:|--:|--:|--:|
| a correlation for the fleet | | 100,000 | 25 | 26.6 |
| errors, with `for` | 10,000 | 100,000 | 35 | 38.3 |
| the same | 400,000 | 10,000 | 88 | 90.5 |
| … without `for` | 400,000 | 10,000 | 84 | 83.3 |
| a quantile | 400,000 | 10,000 | 94 | 88.5 |
| three keyed rules | 400,000 | 10,000 | 170 | 156 |
| a variance, with `for` | 400,000 | 10,000 | 300 | 308 |

The memory cases of `scripts/check-estimates.py` were not used in that fit, nor were the full windows of [the site's benchmark](../docs/performance.md#a-site).

| Memory, in MB | First fit | Second | Measured |
|---|--:|--:|--:|
| errors, 30,000 keys | 58 | 37 | 44 |
| a quantile, 30,000 | 63 | 35 | 39 |
| a variance, 3,000 | 30 | 36 | 34 |
| three rules, 20,000 | 110 | 61 | 73 |
| … uneven | 110 | 61 | 48 |
| … 300,000, uneven | 1,100 | 200 | 181 |
| the benchmark's 3 rules, 1,000,000 uneven keys | | 650 | 460 |
| its 20 rules, 100,000 | | **860** | **282** |
| … 1,000,000 | | **1,700** | **833** |

The last two are high because uneven traffic touches fewer than half as many keys in a pane, and most of those rules' tests pass far fewer than the tenth of records that the formula assumes.

The two constants for keyed traffic were fitted to the script's own cases, so these are no check. A pushed sum takes half of what it did.

| Traffic, in bytes a second | Estimate | Measured | With `for = "1m"`: estimate | Measured |
|---|--:|--:|--:|--:|
| 2,000 customers, calm | 140 | 119 | 29 | 34 |
| … all pushed | 900 | 768 | 150 | 158 |
| 10,000 customers, calm | | | 77 | 85 |
| … all pushed | | | 680 | 590 |

The rest of this page is about the first fit, on the site and the protocol of `fc11f08`.

## Fitting it

A real site took Arrow batches for 220 s, with keys of 19 bytes, spread evenly. These are its peaks of resident memory.

| Rule | Window | Keys | Records a second | MB | Over a plain rule |
|---|---|--:|--:|--:|--:|
| a plain error ratio | 3 min | | 10,000, and 100,000 | 16.6, and 21.2 | |
| an error ratio for each key | 3 min | 10,000 | 10,000 | 26.0 | 9.4 |
| … with `for = "1m"` | 3 min | 10,000 | 10,000 | 27.2 | 10.6 |
| … and more records | 3 min | 10,000 | 100,000 | 34.4 | 13.2 |
| an error ratio for each key | 1 min | 100,000 | 10,000 | 105 | 88 |
| … with `for = "1m"` | 1 min | 100,000 | 10,000 | 119 | 102 |
| a quantile of 8 bins, with `for = "1m"` | 3 min | 10,000 | 10,000 | 42.7 | 26.0 |
| … and more keys | 1 min | 100,000 | 10,000 | 260 | 243 |
| `rate(bytes)`, with `for = "1m"` | 3 min | 10,000 | 100,000 | 45.8 | 24.6 |

So a key takes about 540 bytes, and 165 more for each sum, or 235 with a long `for`. The window itself is usually the smaller part, as it holds only
the sums that changed. The constants for traffic come from [the published figures](../docs/performance.md), and from backtests of 40 sites with 400 and 10,000 customers.

## Checking it

    scripts/check-estimates.py target/release

None of the memory cases, and neither the seeds nor the 2,000 customers, were used in the fit. The backtests have 60 sites and last four minutes, so
their start weighs more than it would in a day.

| Memory, in MB | Keys | Records a second | Estimate | Measured |
|---|--:|--:|--:|--:|
| a correlation for the fleet | | 50,000 | 20 | 17 |
| errors, with `for` | 30,000 | 50,000 | 58 | 52 |
| a quantile | 30,000 | 20,000 | 63 | 58 |
| a variance, with `for` | 3,000 | 20,000 | 30 | 27 |
| three keyed rules | 20,000 | 50,000 | 110 | 97 |
| … when a few keys have most records | 20,000 | 50,000 | 110 | 80 |

| Traffic, in bytes a second | Estimate | Measured | With `for = "1m"`: estimate | Measured |
|---|--:|--:|--:|--:|
| entropy, calm | 18 | 20 | 18 | 25 |
| a correlation at its limit | 110 | 111 | 18 | 21 |
| 2,000 customers, calm | 99 | 84 | 22 | 30 |
| … all pushed, on the bad day | 1,700 | 1,511 | **280** | **449** |

Figures that were [published earlier](../docs/performance.md#a-site), for NDJSON at 150,000 records a second, are further off:

| Memory, in MB | Estimate | Measured |
|---|--:|--:|
| 64 plain rules | **35** | **58** |
| three keyed rules, 10,000 customers | 120 | 86 |
| … 100,000 customers | **590** | **327** |

The estimates are thus from 0.6 to 1.8 times the measurements, and [the reference](../docs/reference/rules.md#cost) says to expect a factor of two.

## A wrong guess, and what is left out

We first took every heartbeat of a calm plain rule to carry its sums. That fitted one rule, and gave 210 bytes a second for 64, which send 42 at 800 sites and 76 in a short run.
It now counts a fifth of them, and gives 55. That constant was chosen after the check above, and moved its calm entropy from 22 to 18.

The formula knows nothing of the data. Short windows move faster and cost more while calm: with one minute, those 64 rules send 166 bytes a second. It also
leaves out faults, lost packets, long keys and the coordinators' own memory.
