# A full table lets busy keys in

**The problem.** A table that had `max_groups` keys turned every new one away. So a flood of made-up keys hid any client that came after it: one with
10,000 requests a second never passed a limit of 500. Past 262,144 such keys the site could not even say which had lost records, and a key
that later found room stayed hidden for a window. The default of 120,000 also made a million real customers a flood.

| Option | Why not |
|---|---|
| A sketch finds heavy keys, which count from then on | Their sums lack the first records. They would be hidden for a window, or the protocol would need a third kind of sum, which is a lower bound only for totals |
| Let every key in, and evict light ones | A key's cells lie in up to 1,200 packed panes, so an eviction either rewrites those or holds its slot for a window |
| Keep every refused row under a hash | About 10 bytes a record, or 450 MB for 5 minutes at 150,000 a second, and no bound for a long window. It is only ten times more room |
| Read a heavy key's past from the log | Seconds of reading, again and again while the flood lasts, and only for windows of up to 10 minutes |
| **New keys wait with their records, and the busy get in whole** | Chosen. Every key in a table stays exact, so nothing above the window changes |

All were weighed on paper, and only the last was built.

**The waiting room** has two generations of 65,536 keys. A key stays if it comes again before a generation has filled, which is 2.3 records a second in a flood of 150,000 new keys a second.
Ranking by counts was the first idea. But a flood of keys with 15 records each would then push out a heavy key in its first tick.
The records of a key that gets in go to the panes of their own ticks, as small extra pieces, so they leave the window on time.

**The bar doubles.** With a fixed one, a flood of 16 records for each key would take memory without bound. Now each 32nd of `max_groups` costs it as much as all before.
With the default, the first 62,500 extra keys take a million records, and 625,000 a billion.

**Filters.** A key may get in whole only if it has lost nothing before. Bloom filters answer that beyond the list of hashes, at 3 bytes a key.

## Measured

Two real sites, `rate()` above 500 by client, a window of 30 s and `max_groups = 1000`. After the flood a client sent one record, and 2 s later about 10,000 a second, beside 20,000 new made-up keys a second.

| The flood at first | The client |
|---|---|
| 5,000 keys | FIRING at 500.03, which is its 15,001 records |
| 500,000 keys | FIRING at 733.37, which is its 22,001 records |

## What is left

- A key that has lost records, or that a filter mistakes for one, is hidden until they have left the window, however busy it is by then. That takes a client that was slower than the
  waiting room during a flood of over 65,536 keys. The rule is UNCERTAIN meanwhile.
- The simulator and the backtest hand the window sums and not records, so there a row counts as one record.
- A keyed rule with the default bound has a new fingerprint, so the dashboard's chart of it starts afresh at the upgrade.
