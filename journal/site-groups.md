# Sums by key at a site

**The problem.** A rule with `by = ["customer"]` needs exact sums for keys that nobody declared, at 150,000 records a second,
within 0.25 core and 256 MiB for three rules over 10,000 customers. The keys come from outside. And the backtest runs 800 of these
windows in one process.

**One pane for half a second.** Groups are judged only at beats, so a pane for each tick would list the busy keys again and again
for no use. I first planned a pane for each beat. Then the beat came to depend on how far apart the coordinators are, and panes
cut for one beat are wrong at the ticks of another. So beats are multiples of 5 ticks, and so are panes. A rule with a long `for`
could have panes six times as long. That would make adding or removing a `for` a reason to fill the window again, so it is not done.

**Most sums in one byte.** A pane lists only the sums that are not zero, each as four bits of distance from the last and four of
value, with a varint where that is too little. The same code serves a mean and a histogram. With 10,000 Zipf keys, of which 4,528
change in each step of 1.5 s, a full window of 5 minutes takes 2.6 MiB with its keys, totals and one snapshot. A step costs
0.10 ms to push and 0.14 ms to seal (50 windows, at 8872ad1, on a machine with a load of 78).

**Tables do not follow generations.** Plain sums survive a change of rules as [generations](site-window.md) that are added up at
each seal. For groups that would be a merge by key at every beat. Instead a table is kept if a new rule has its shape. A new table
gets its older part from the log, and the few seconds that it has gathered meanwhile are appended to that.

**A key that is admitted late.** A full table drops records. When a place comes free, the key that takes it may be one of those,
and its sums would then look exact and be short. Three ways out:

| | Why not |
|---|---|
| Remember the dropped keys, or a Bloom filter of them | It takes the memory that the bound saves, and a flood fills any filter |
| Admit nobody while a dropped record is in the window | Each new key that is turned away renews the ban, so it never ends |
| Admit it, and hide it until the records dropped before it have left | Chosen. It costs one tick for each slot |

The rule says `too_many_groups` for all that time anyway, so nothing more is lost by hiding. Keys that are too long are counted
apart, since they say nothing against a short one. The same doubt arises where a fill joins a table that has overflowed meanwhile.
The property test has tables of four groups, and fails if either check is taken out.

**A flood**, of keys that never repeat, for 80 s with a window of 1 minute, a mean, and the default of 120,000 groups (4a074f8):

| Key | Records a second | Peak memory, MiB | Cores |
|---|--:|--:|--:|
| 16 bytes | 150,000 | 93 | 0.09 |
| 256 bytes | 20,000 | 150 | 0.04 |

**What a site costs.** `safezone-lab bench-site customers --duration 320s`: an error ratio, a 99th percentile and a bandwidth for
each customer over 5 minutes, from NDJSON lines of 273 bytes. One run each at 4a074f8, on a machine with a load of 50 to 70.

| Customers | 10,000 | 100,000 |
|---|--:|--:|
| cores | 0.156 | 0.228 |
| peak memory, MiB | 82 | 312 |
| log bytes a record | 13.2 | 15.1 |
| checkpoint, MiB | 36 | 95 |
| restart with the files in the page cache, s | 0.63 | 0.65 |

With 100,000 customers the first run took 425 MiB after only 30 s. The protocol kept a snapshot of every table for 26 beats, to
forecast from. It now takes the groups out before it keeps a tick.

Each batch logs its own dictionary, which is most of those 13 bytes. One for each segment would be smaller, but then a damaged
frame would spoil the batches after it.
