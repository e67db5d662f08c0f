# What a site costs

**The problem.** At 150,000 records a second a site may take 0.2 core and 128 MiB with 64 rules, and 32 MiB with two.
It must acknowledge within twice a bare fsync plus 5 ms at p99, log 12 bytes a record, and restart in 2 s.

`safezone bench-site kestrel --duration 610s`, and the same for `many-rules`, one run each. The machine was busy
with builds (load 50 to 150 on 32 cores), so times are noisy. The window held 90 million records.

| | 2 rules, ee0a794 | 2 rules, 62dfb50 | 64 rules, ee0a794 | 64 rules, 62dfb50 |
|---|---|---|---|---|
| bytes a line | 246 | 253 | 389 | 381 |
| cores | 0.128 | 0.107 | 0.248 | 0.170 |
| peak memory, MiB | 29.9 | 18.3 | 45.5 | 31.1 |
| log bytes a record | 2.94 | 2.94 | 9.20 (12 fields) | 9.20 |
| acknowledgement p99, ms | 2,397 | 12.9 | 3,023 | 15.2 |
| bare fsync p99, ms | 9.9 | 11.6 | 9.9 | 11.2 |
| restart, ms | 431 | 108 | 1,821 | 320 |

Arrow, with `--format arrow --rate 3000000 --batch 30000 --duration 60s` at 29c79ad: 3.0 million records a second on
0.136 core, which is 22 million a core, with a p99 of 6.2 ms against a bare 3.9.

The same at 5dc21c9, for 2 and 64 rules side by side at load 28 to 39: 0.095 and 0.163 core, 20.4 and 34.0 MiB, a p99 of 8.3 and
9.4 ms against a bare 5.3 and 6.0, and restarts of 194 and 516 ms. Arrow, three runs of 30 s on a quiet machine: 3.0 million a
second on 0.174 to 0.178 core, which is 17 million a core, with a p99 of 3.1 ms against a bare 1.0.

**The p99 of seconds** came in both first runs, which ran side by side while the machine's load passed 150. I did not find
whether the disk or the scheduler stalled, and it did not come again. It did show that the comparison was unfair:
batches were timed from when they were due, and the bare fsyncs one after another, so a stall counted once for them.
Both are now timed from when they are due.

**Processor.** Over half was the JSON reader, and the gain is from [that](parsing.md). After it, `perf` gives the
writer's thread a fifth, mostly the kernel's side of one fsync a batch, and the uplink under 1%.

**Memory.** I expected panes and keys to matter, and they are a few MiB. It was buffers. Peak MiB after 3 million records
from a client that uses its connections in turn:

| Connections, records a batch | at first | read buffers of 64 KiB (62dfb50) | bodies' buffers reused (c377741) |
|---|---|---|---|
| 8, 1,500 | 20.0 | 16.2 | 14.3 |
| 64, 1,500 | 49.4 | 21.1 | 19.8 |
| 8, 15,000 | 36.4 | 28.9 | 17.6 |

About 11 MiB of each is the program's own pages, which sites on one machine share. Many large batches in flight at once still
cost their size, up to twice `--max-body-size`.

**A fill or an audit** of one rule over 90 million records with 12 fields took 1.5 s.

**Over 100 MiB in a fleet, and 20 alone.** In `bench kestrel --sites 16 --rate 150000` the largest site peaked at 110.5 MiB.
The sites there are uneven, and each gets one batch a tick, so the largest gets bodies of many megabytes. Its memory was
anonymous (75 MiB of it resident, against 2 for a small site), though it had one request at a time. Bodies above the 8 MiB of spare
buffers went back to glibc, which raises its threshold for `mmap` to the size of what is freed, up to 32 MiB, and then keeps such
blocks in each thread's arena. A body over 1 MiB now gets a buffer of 32 MiB, which is always mapped on its own and costs only
the pages that are written, and one is kept for the next. The same run peaks at 45.2 MiB: the program, one body, and its columns.

Parsing NDJSON as it arrives would save that one body too. I did not build it: a body is read again if the rules change under
it, and without the body that would be a 503 for the shipper.
