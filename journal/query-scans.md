# The time of a scan, and what it does to a site

## The problem

At a site with a full window, the top ten of a million customers took 3.6 to 5.4 s from the log, for a goal of 2 s. One customer took 1.5 s, for a goal of 1 s. Nobody had timed an acknowledgement or an alert beside a scan.

## The roofline

Such a window has 90 million records in 1.6 GB. Each batch names its customers once, which makes about 80 million keys to look up. These are estimates for one core:

| Work | At best |
|---|--:|
| Copy the log from the page cache, and check it, at 10 GB/s each | 0.3 s |
| Unpack two columns and the keys, and add up each batch, at 15 ns a record | 1.4 s |
| Hash and look up each key in the cache, at 15 ns | 1.2 s |

So it needs about 3 core-seconds, and took about 17. The profile had 64% of that in the table. Each of four threads had its own, of 63 MB, and a key missed the cache four times.
The scan also began only after the 0.4 s that a query waits for sites whose clocks are ahead.

## What was changed

| Change | What it gains by itself |
|---|---|
| All threads share one table in 256 parts. A thread keeps a list of rows for each part, and adds a long list at once | In a profile on a crowded machine, a scan that had been given up after 14.9 core-seconds finished in 12.8. Half of that was still cache misses, which the next two changes are for |
| A part's index is read in before its list, as its rows already were | Not timed alone. Misses in the index were 18% of that profile |
| A list is written in pieces of 1 KiB | Not timed alone. Writing to 256 lists row by row was up to 25% |
| A batch's keys are checked as UTF-8 at once, and narrow numbers are unpacked with 64-bit loads | The first took one customer's scan from 4.4 to 2.9 core-seconds on that machine. The second was not timed alone |
| The leader names a tick that is still to come, and the site reads its closed segments meanwhile | Up to 0.4 s, by design. A site says for how long it worked, so that the token still pays for all of it |
| Eight threads, and not four, since they no longer have a table each | Compare the two columns below |

A table with one cache line for each row was not built. The allocator uses no huge pages, so each key would still miss the TLB, and we put that at 25 ns.
The wrong guess was that rows in the cache were enough: we had forgotten the index, and that no prefetcher follows 256 lists.

## Figures

`query::measure_scans` ran on an idle machine with 32 cores, three times in turn with `fc6171da`. Each run drew new records, with a few customers far busier than the rest, and every answer was the true one.
The tuning had been on another input, with keys in order. Times are in seconds, through the API and the command, which did not differ.

| The top ten of | Before | Now | Before, site on four cores | Now, on four cores |
|---|--:|--:|--:|--:|
| 30,000 records, 4,900 customers | 0.49–0.52 | 0.49–0.51 | 0.49–0.51 | 0.49 |
| 90 million, 3,000 customers | 1.30–1.54 | 0.51–0.73 | 1.32–1.70 | 0.92–1.42 |
| 30 million in small batches, 1.1 million long names | 2.08–2.66 | 0.67–1.01 | 2.06–2.46 | 1.23–1.71 |
| 90 million, 970,000 customers | 4.39–5.03 | **1.28–1.61** | 4.48–5.44 | **2.39–2.84** |

One customer of the last takes 0.45 to 0.50 s, and took 1.31 to 1.61. The host was busy with other work during the third run of the new code, which gave the worst times of the middle rows.

**The goal is met with eight cores to spare, and missed on four.** A scan still takes about 10 core-seconds, three times the roofline. It was not profiled again. The run with 800 processes was not repeated.

## Acknowledgements and alerts

The same site had four cores, and took 150,000 records a second. For 18 s, three clients asked without a pause for the top 1,000 from its log, so that it was always scanning. No number of tokens can do more, as there is one lane for logs.

| Three runs | With no query | Under the queries |
|---|--:|--:|
| Acknowledgement, median of 1,800 | 1.4–1.7 ms | 1.5–1.8 ms |
| Its 99th percentile | 2.3–2.6 ms | 6.2–7.1 ms |
| Its worst | 7–8 ms | 27–59 ms |
| From a record to FIRING, median of 74 to 80 | 0.93–0.96 s | 0.90–0.97 s |
| Its worst | 1.4–1.5 s | 1.5 s |

Alerts do not suffer, and one acknowledgement in a hundred takes 4 ms more. That was left as it is. The rules were plain ones, and the log was in the page cache. [A narrow line](query-faults.md#what-is-left) is another matter.
