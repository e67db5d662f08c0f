# A site's processor time, and its use of 8 cores

[The last page](site-near-the-limit.md) left a site at 2.9, 2.5 and 1.2 times DuckDB's processor time, and its keyed sums on one thread. It now takes 6 million records a second on 8 cores.
**Its processor time is 1.9, 1.9 and 1.0 times DuckDB's, which still misses 1.5, 1.5 and 0.8. Small batches and `tail` miss too, and so now does memory.**

An outside script sends 150,000 records a second with Zipf keys, in batches of 1,500 on 8 connections, checks an alert's exact value, and has DuckDB group the same file.
ClickHouse, which was the slower before, was not run. Even on an idle virtual AMD EPYC one binary varied by a third between runs.

## What each change gains

Each row adds one change to the row before. The five programs ran in turn, three times, for 6 s of 20 rules over 100,000 keys on 8 quiet cores. Figures are ns a record.

| Change | Threads that parse | The window's thread |
|---|--:|--:|
| None (`3df884b9`) | 1,035; 835; 957 | 624; 588; 833 |
| Prefetching, and pages whose width lies beside their pointer | 1,017; 876; 872 | **563; 481; 640** |
| Calm keys sifted out 64 at a time, column by column | 973; 701; 862 | **437; 324; 380** |
| Fewer copies of a batch's keys | 996; 725; 896 | 449; 378; 418 |
| Each connection on one thread | **854; 776; 678** | 420; 416; 384 |

- **Fewer copies** gained nothing that this can measure.
- **One thread for a connection** takes nested lines from 1,755; 1,537; 1,542 to 1,423; 1,534; 1,286. Tokio's threads had woken each other for each piece of a body.
  Batches of 10 gain nothing: what the parsing threads save, the writer spends on waking more of them. The price is that two busy connections on one thread stay there.
- **A stalled load.** A third of the JSON reader's samples lay on one copy of a cell that had just been written in halves. A `match` that rebuilt the cell did not help, as the compiler made a copy of it again.
  The second attempt came after this table, and was not timed alone.
- **Threads for a large tick** do nothing below about 450,000 records a second. Offered 8 million, with 16 cores shared with the sender, a site took 5.2, 4.2 and 4.9 million before all these changes, and 7.6, 7.3 and 8.0 after.
  So much of the earlier miss, of 2.1 to 3.1 million, was the busy machine's.

| How to use more cores | Why, or why not |
|---|---|
| Keys shared out by hash, each share with its own tables | Edits, `max_groups` and checkpoints would all have to know of shares |
| **Up to four parts of a tick are looked up and sorted side by side, and then each table adds them on a thread** | Chosen. Nothing that is stored changes. New keys are still interned by one thread, and rules with one table add on one |

## Memory has grown with mimalloc

Full windows took 438, 269 and 795 MiB, and then 505, 306 and 906. Each row is one run of
`safezone-lab bench-site customers --customers 100000 --rules 20 --duration 80s` on a busy machine. The last three ran side by side, with their logs in memory.

| Program | Peak MiB | Cores |
|---|--:|--:|
| `3df884b9`, with glibc's allocator | 131 | 0.243 |
| `97ce5d91`, with mimalloc | 155 | 0.178 |
| … with `MIMALLOC_PURGE_DELAY=10` | 149 | 0.181 |
| … with glibc's allocator, and no other change | 124 | 0.177 |

So the allocator explains all of the growth in this run, and saves the site no processor time. Full windows were not run without it.
Purging sooner is no cure: an earlier build took 168 and 152 MiB as it was, 151 with no delay, and 149 with 10 ms. Huge pages were already off.
Suspecting the ledger's past tables was a wrong guess.

Coordinators are the same program, and glibc's allocator took a quarter of their processor time in a storm, so going back has a price.

Two changes fit the site to the allocator's size classes. With both, full windows take 493, 287 and **854** MiB, in one run each, so the last still misses its 800.

- A table's page was a power of two and 16 bytes, which is rounded up by nearly a quarter. Pages of 960 values (`28721383`) took the short run from 156 to 147 MiB, and to 141 with no delay in purging, for a sixth more processor time.
- Each sum of each pane had a buffer of its own, of any size. They now lie in slabs (`f6971f72`). That was not measured alone.

What remains has not been traced. Another allocator for sites than for coordinators would take `unsafe` code, and was not tried.

## The distance from the roofline

A server that only reads bodies and syncs a log was put at 0.4 s for a million records. With a million keys the site's best run takes 1.06, or 2.7 times that.
With nested lines it takes 1.29, or 2.6 times 0.5. These profiles are from a busy machine, before the second attempt at the stall.

| Share of the time | 3 × 1,000,000 | 20 × 100,000 | Nested lines | Batches of 10 |
|---|--:|--:|--:|--:|
| reading, parsing, and a batch's sums and columns | 50% | 52% | 69% | 76% |
| … of which the JSON reader's loops | 14% | 15% | 28% | under 2% |
| the writer, which is nearly all the kernel's fsync | 28% | 27% | 27% | 23% |
| the window, and the check at each beat | 23% | 22% | 3% | 1% |

On quiet cores the writer takes 0.2 s, a third of all that DuckDB does. No function has over 11% with flat lines. A request of 10 records takes 150 µs there, and the largest items of its profile are the kernel's switches of threads.

## Weighed, and not built

- **A log that is written in place.** In a small script, a sync of 24 KiB took 301 and 355 µs of processor time as an append, 344 and 278 over zeros that were written ahead, 251 after `fallocate`, and 246 with direct writes over zeros.
  That is at most a quarter of the writer and a twentieth of the site, and zeros would double the bytes that the disk takes.
- **libdeflate** [gains a tenth](parsers-near-the-limit.md) of a site that is sent gzip. Its safe interface reads only a body's first member, so it would need a guard and a second library.
- **Larger batches for `tail`**, which would spare syncs. A body of over 1 MiB gets a buffer of its own at the site. Its cost and profile are as [that page](parsers-near-the-limit.md) has them.
- **Panes on disk.** A comparison with last week already keeps nothing for a key's empty minutes. A test now runs such a week over 100,000 keys, and holds the saved window to under 16 bytes a record.
  Keys that have a record in every minute still take a byte or more for each minute and sum: over 1 GB for 100,000.
