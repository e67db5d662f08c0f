# A site near its limit: one table for many rules, and what is left

[The shared dictionary](shared-table.md) left a full window at 930 MiB, and processor time at 3 to 5 times DuckDB's. Memory, restarts and acknowledgements now meet their targets.
**Processor time (20 rules over a million keys take 0.48 core, against 0.3), small batches, `tail` and the use of 8 cores missed theirs.** [A later page](site-processor-time.md) goes on from here.

Everything ran on four cores of a virtual AMD EPYC whose other 28 were compiling, with a load of 25 to 120. One binary varied by up to 65% between runs. So a single change is
given as its share of a profile where that is steadier. Each figure is of one run, and every run's answer was checked.

## One table for the rules that count the same records

Twenty rules kept twenty counts, twenty sets of slots and twenty ends of stays, although they counted only four different sets of records.

| Option | Why, or why not |
|---|---|
| One table for each `by` | Each rule would need its own presence, overflow and silent keys inside it |
| Make each rule's table cheaper | On paper, 360 ns a record and 380 MB of panes for 20 rules |
| **One table for each set of records, with a column for each sum** | Chosen. Its rules have the same keys by construction, so nothing that they mean changes |

Columns make it cheap to split a table and join it again, so edits and fills still treat each rule alone. Tables are joined only if their slots are equal.
A rule that is added later has other slots, and stays apart for good. Joining it would rewrite its panes under the window's lock.

## What each change gains

| Change | Measured by | Before | After |
|---|---|--:|--:|
| Shared tables (`7d549c1b`), with the old stream of statements | MiB with a full window, 20 × 100,000 | 934 (other rules, in Arrow) | 314 |
| | the same, 3 × 1,000,000, whose rules share nothing | 927 | 891 |
| The ledger in place of that stream, with `ce7ea371` | the same two | 314; 891 | 269; 438 |
| | processor s per million in the uplink's thread, 20 × 100,000 and 3 × 1,000,000, before `ce7ea371` | 2.26; 1.22 | 0.80; 0.52 |
| Rows sorted by id, by radix (`a6bfe15b`) | share of `Table::add` and `Columns::take`, 3 × 1,000,000 | 8.8% | 6.5% |
| Short numbers without a loop, and no second read of the dictionary (`a6bfe15b`) | share of reading values | 7.3% | 6.8% |
| Tables restored side by side (`a6bfe15b`) | restart, s. The length of the log since the checkpoint varies too | 2.7; 2.5 | 1.2; 1.2 |
| Small batches wait up to 6 ms (`b987b81e`) | the writer's processor s per million, batches of 10, in turn | 14.5; 9.5 | 4.0; 5.3 |
| Sums handed over column by column (`ce7ea371`) | share of `Columns::take`, at millions of records a second | 16.6% | 2.3% |
| | the window's and the writer's ns a record then, at a load of 23 and then of 59 | 360 | 290 |
| | million records a second on 16 shared cores, at those loads and at 66. No idle cores were to be had | 3.4 | 2.1; 3.1 |

**A wrong guess:** that sorting a tick's rows was wasted, since the processor overlaps misses. Without it (`7d549c1b`), `Table::add` waited for memory in three places and took 2.5 times as long.

## Against the peers

An outside script sent 150,000 records a second, on a fresh seed, and had DuckDB and ClickHouse group the same file on one thread. DuckDB was the faster each time.

| Processor s per million | `ec56d95f` | Now | DuckDB | Ratio | Target |
|---|--:|--:|--:|--:|--:|
| 20 rules, 100,000 keys | 3.45 | 1.67 | 0.57 | **2.9** | 1.5 |
| 3 rules, 1,000,000 keys | 2.65 | 1.37 | 0.54 | **2.5** | 1.5 |
| nested lines of 1 KB | 1.72 | 1.57 | 1.33 | **1.2** | 0.8 |
| batches of 10, at 20,000 records a second | 21.7 | 19.1 | | | |

In a quieter minute, batches of 10 took 12.5 where 1a9b12ab took 18.5. That is two thirds, and the target was half.
In the table's runs, an acknowledgement's p99 was 9, 51, 12 and 41 ms, with no bare fsync beside it to say whether the disk had stalled.

## The distance from the roofline

A server that only reads bodies and syncs a log would take about 0.4 s for a million. With a million keys the site takes 3.4 times that.

| Share of the profile, 3 × 1,000,000 | |
|---|--:|
| reading, parsing, and a batch's sums and columns, with the kernel's part | 46% |
| the writer: nearly all of it is the kernel's, for 100 fsyncs a second | 17% |
| the window, and the check at each beat | 33% |
| checkpoints | 4% |

No function has over 10%. The fsyncs alone cost half of what DuckDB does in all. With batches of 10, a quarter of the time is the kernel waking a thread for each request.

## Not tried

- **A log that is written in place.** An append makes ext4 commit its journal. But recovery tells a torn end from damage by the file's length.
- **Keys shared out among threads.** That is what 5 million records a second needs. Near that rate the window's thread is never idle, and ticks are sealed late or not at all.
- **Panes on disk.** They hold only the sums that had records. But at 150,000 records a second, nearly all of 100,000 keys have one in every minute, so a comparison with last week
  still holds a byte or more for each key and minute: 1.1 GB for a count, by the estimate. No such week was run.
- **gzip and `tail`** are as [the parsers' page](parsers-near-the-limit.md) left them.
- A checkpoint's copy of the window is still taken by the writer, and a finished fill is taken in under its lock. Each can hold up a few batches.
