# The keyed window: pages, narrow sums, and one dictionary for each `by`

At `1a9b12ab`, a site with 20 rules over 100,000 keys took 7 to 9 times the processor time in which DuckDB groups the same lines,
and 1.7 GiB after 25 s. Each rule spelled and hashed each key for itself. Each beat copied every sum as 128 bits, and the next
new key cloned the dictionary. All of that ran under the lock that acknowledgements take.

**Memory fell to about a third and an acknowledgement's p99 to under a tenth. Processor time fell by only 6 to 40%, and misses its target.**
The largest part of what is left is in the stream of statements, and not in the window.

## The design

| Problem | Chosen | Rejected on paper, and why |
|---|---|---|
| A seal copies everything | [Pages](../crates/protocol/src/sums/group_sums/integers.rs) of 512 sums, copied on write, each 1, 2, 4, 8 or 16 bytes wide as its values need. Widening is the only path, so sums are exact with no rare fallback | 64-bit pages: if 13% of the keys change in a beat, nearly every page does, so sharing alone saves little. A base with layers of changes: every read would search them |
| Which keys changed? | `GroupSums::changed_since` compares the pages that two snapshots do not share. It is exact for any two, across edits and restarts | A list for each beat: a reader that skips a beat needs a chain of them, and a special case where that breaks |
| A new key clones the dictionary | [Keys in pages](../crates/protocol/src/sums/group_sums/dictionary.rs), and an index of hints that is only added to. Each snapshot checks a hint against its own pages, so all share one index | A persistent hash trie: a cache miss for each level |
| Rules share nothing | A [grouping](../crates/rules/src/sums/grouping.rs) gives one row for each key, with each distinct sum once. Its tables [share a dictionary](../crates/site/src/window/keyed/sharing.rs), and keep their own slots and panes | One table for all: faster and smaller, but every edit would split and join tables, and each rule still needs its own `where`, `max_groups` and silent keys |
| A beat walks idle keys | A bitmap of the sums that were touched. Each block of 64 slots knows when its next stay begins or ends | A timer for each key: a write for each record |
| Acknowledgements wait | The window has a lock of its own | A thread of its own: every other use of the window would become a message |

A beat still reads a bit for each key, and compares whole pages. So it is cheap by the key, but not free.

## Measured

One site in a fleet of one took 150,000 NDJSON records a second for 25 s, in batches of 1,500, with Zipf keys. Then one key failed,
and its alert's value was checked. The machine was busy, and each group of runs had other neighbours on its three cores, so compare only
within a group. No run gave a wrong value. Those marked † gave none, as the site had gone missing.

| CPU s per million records; peak MiB; p99 in ms | 20 × 100,000 | 3 × 1,000,000 |
|---|--:|--:|
| *Two runs at a time* | | |
| `1a9b12ab` | 6.45; 1,687; 376 † | 3.59; 1,298; 182 † |
| `a3951bd1`, shortly before this work | 7.04; 1,782; 1,100 | 5.20; 1,247; 379 † |
| `3cb7a04d`: all of the above | 4.01; 492; 26 | 3.14; 410; 18 |
| DuckDB | 0.73 | 0.49 |
| *Beside eight more sites* | | |
| `3cb7a04d` | 4.46; 443; 25 | 3.09; 411; 19 |
| … and stated keys are not compared again | 4.24; 423; 33 † | 3.40; 390; 23 † |
| … with a dictionary for each rule, by unequal `max_key_bytes` | 4.90; 581; 836 † | 2.98; 409; 45 † |
| *In turn, as those ended* | | |
| the final code | 2.83; 491; 16 | 1.88; 424; 11 |
| `1a9b12ab` | 4.48; 1,663; 212 | 2.52; 1,205; 118 |
| the final code | 3.47; 476; 15 | 2.37; 435; 11 |
| DuckDB | 0.65 | 0.66 |

Only two steps were measured alone. The shared dictionary and rows save 14% of the time and 27% of the memory with 20 rules, and
nothing that shows with three. The gain from not comparing stated keys again is within the noise, although `memcmp` fell from 8% of
the profile to 2 to 4%. Pages, narrow sums, the arena, prefetching and the lock were measured only together.

## The distance from the roofline

A server that only reads bodies and syncs a log, with three overlapped cache misses for each record, would take about 0.4 s for a
million. The site takes 7 to 9 times that with 20 rules, and 5 to 6 times with a million keys. Against DuckDB it is 4.4 to 5.4 and
2.8 to 3.6, where the target is 1.5.

| Share of the profile, sorted by symbol | 20 × 100,000 | 3 × 1,000,000 |
|---|--:|--:|
| HTTP, parsing and rows | 21% | 27% |
| the log and checkpoints | 8% | 10% |
| the window | 15% | 13% |
| statements, zones and their encoding | 34% | 19% |
| the uplink's hashing, comparing, copying and page faults, for either of those | 23% | 31% |

**A wrong guess:** that a calm site states only exceptions, so that checking the changed slots would make a beat cheap. In these runs the
site spends its time naming keys, and `Statements::check` walks every key that it has named.

## A full window

The same rules took Arrow for 315 s, in batches of 7,500, with a 5-minute window.

| Cores in the last minute; peak MiB; p99 and longest wait in ms | 20 × 100,000 | 3 × 1,000,000 |
|---|--:|--:|
| on cores that a test suite kept full | 0.38; 892; 18 and 936 † | 0.41; 1,233; 21 and 7,573 † |
| on cores that were mostly free | 0.43; 934; 36 and 172 | 0.38; 927; 17 and 120 |

On free cores the rule was SAFE at the end. `Statements::check` took 19% of the time, and `Table::add` 18 and 9%.
On full cores both sites were missing at the end, and were still naming keys. That fits a stream which is restated, is late for it, and is restated again.
While the uplink is that busy, 64 MiB of rows pile up and the writer adds them itself, which is the likely cause of the longest wait.

## What is left

- The targets of 300 and 500 MiB are missed. A stream that costs by what changed matters most, for time too.
- `Table::add` waits for memory: each rule has its own links, ends of stays and open pane. Rules that count the same records could share
  those, and the panes of their common count.
- The writer clones the window for a checkpoint, so a batch can still wait for that: 8 bytes a key, and the open panes.
- The window runs on one thread. Restarts, 20 rules over a million keys, and long offsets were not measured.
- The constants of `rules check` were not fitted again. The memory cases of `scripts/check-estimates.py` give 0.87 to 1.86 times the measurement.
