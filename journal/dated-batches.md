# A batch enters on arrival and leaves by its own time

**The problem.** At b222729a a record counted from the tick of its arrival for a whole window. After a shipper's pause of 15 s,
a window of 30 s came to hold 45 s of traffic, and a steady 100 requests a second paged a limit of 130. To keep old backlogs out, each rule
had a greatest age, a site guessed whether old records were "most of the input", and `scrape`'s backlog was given five times its length as an age.
Those guesses dropped timeouts, which servers date by their start. Five known issues were one side or the other of that trade.

## What we considered

The first two rows are from a model in the review of b222729a, and were not built here.

| Way | A rate of 100 after a backlog of 15 s | 20% time out after 30 s | 30% time out after 65 s |
|---|--:|--:|--:|
| By arrival, with greatest ages | 147 | 0.205 | 0 |
| Each line by its stated time | 100 | 0.115 | 0 |
| **Each batch by one time** | 100 | 0.205 | 0.297 |

A window that goes by each line's time always lacks the slow requests that are still running, and those are the ones that fail.
So a batch has one date: the end of its source's interval, or its newest record. Changing a sealed tick was never an option, since floors
and cuts rest on it. The batch therefore has two ticks, and only its leaving moves.

## Where a backdated batch is kept

| Way | |
|---|---|
| A second map of panes beside each queue | Not built. Sliding, saving, and beginning a total for an edited rule would each need a second path |
| One allocation for each pane, so that any can be replaced | Not built. It is about 56 bytes a pane where a packed one has 5 to 30, for 6,000 panes a track and 800 sites in a backtest |
| **Insert into the packed queue** | Each pane gained one byte of length, so that a search skips its sums. Everything after the insertion is the code that was there |

A keyed pane that has closed takes more cells as another part. With a step of ten minutes and a source that always trails, that would be
6,000 parts that name the same keys. So parts of about one size are joined, as in a log-structured merge.
`a_source_that_always_trails_takes_about_the_room_of_one_that_does_not` holds that.

Edits needed no change, which we had not expected. A batch goes into the generation that is running when it arrives, and a fill reads the log by arrival.
No date is later than its arrival, so whatever reaches back far enough by arrival has every batch that counts.
A batch that is too old for one track raises that track's mark of released panes, so a longer window knows that it must read the log.

## Which batches a cut names

Dates no longer rise with positions. The first guess was to name exactly the least and the greatest position that count. That needs a last position
in every pane, and so new types all through the checkpoint. For a rule with two offsets it also needs a range query across tracks with different steps.
Bounds are enough, since the dates say which batches between them count. A pane holds the first position in it *or in any later pane*,
which an insertion never changes. Only a rule whose every window has an offset needs more, and one number does it: the last backdated batch.

## What it costs

A site's processor time in seconds for a million records, with 3 rules over a million keys, 150,000 records a second in batches of 1,500, for 25 s.
They are release builds on four cores of a busy machine, run alternately, and every alert's value was exact. The new build, 2df5c684, also has the list of sources.

| | Runs | Against the median of b222729a |
|---|---|--:|
| b222729a | 1.373, 1.245, 1.357 | |
| No batch is backdated | 1.403, 1.400, 1.371 | +3% |
| The same from eight named sources | 1.464, 1.477 | +8% |
| The same, and every batch is 5 s old | 1.619, 1.619 | +19% |

So backdating by itself costs a tenth, and only while it lasts. That is why a batch under 2 s old counts as new: steady input stays on the path of the pane that is growing.

The same was measured again at 16f3a3da, on an idle machine with 16 cores for each site, in four alternate runs. Every alert's value was exact.

| | Runs | Against the median of b222729a |
|---|---|--:|
| b222729a | 1.211, 1.264, 1.275, 1.307 | |
| No batch is backdated | 1.283, 1.144, 1.328, 1.453 | +3%, which is within the spread |
| Eight named sources, and every batch is 5 s old | 1.435, 1.277, 1.461, 1.539 | +14% |

Most of that was the joining of a closed pane's parts. Fifty batches go into one pane, so joining in pairs copies each cell five times. We timed the packing alone, in an optimised build, for two sums over uneven keys:

| Parts are joined | Seconds for a million records | Bytes |
|---|--:|--:|
| Never | 0.11 | 17.5 million |
| In pairs, by sorting | 0.35 | 10.3 |
| In pairs, by merging two streams | 0.36 | 10.3 |
| **Eight at a time** | 0.18 | 12.8 |
| Sixteen at a time | 0.20 | 11.3 |

We had expected the merge to win, but the sort already merges runs. Parts under 512 bytes still go in pairs, since each has a cost of its own in memory.
With every batch 5 s old, a development build of the site then took 1.424, 1.389 and 1.413, where it had taken 1.765, 1.573 and 1.635 in alternate runs. That is 14% less.
Release builds were not timed against b222729a again.

A backtest of a log of 993 MB, with 5.2 million lines, takes 11 s and 68 MB under a plain rule. Reversed it takes 52 MB, and as one JSON array 59 MB, with the same changes at its end.
With a rule over 100,000 keys as well it takes 209 MB. A fresh log of 1,050 MB with uneven keys took 207 MB. That was 524 MB while the oracle kept a row for every key in each of its last 64 ticks.

## How it is checked

The oracle keeps each backdated batch whole, apart from its sums by tick, and works out when that enters and leaves each window. `safezone-lab sim --backlogs` holds batches back around crossings
and faults. Its first seeds failed for a true reason: a backlog that was older than a short rule's window made that rule UNCERTAIN for `late_records`, by a leftover of the rules' ages.
The black-box check needed the dates too, since a batch that it retries through an outage is now backdated.

## What went

The age of each record in the log and in `Batch`, the classes of stale records and a copy of every track for each class, each rule's greatest age,
the six minutes, the count of whether old records are most of the last 10 s, and the fifth of a window. `max_age` stays, as an order to judge each
record by its text. The examples no longer set it, since it loses timeouts and any backlog beyond it.

Format 3's stale part is not read. For at most one window after an upgrade, a record that b222729a accepted for a long rule alone also counts in a short one.
Turning those ages into dates was weighed: `scrape`'s were not ages at all. `audit` gives no verdict on a window with such a record.

## Two more bugs that a date mends

- **Ticks that run ahead.** After a quick reboot or a fast clock, new batches share one tick. They are now dated by the true time, and keep their distance.
  That alone would double the traffic wherever the fast clock has already stamped batches for that time, so there they are late.
  Taking the wrongly stamped batches out of a checkpoint was weighed, and not built.
- **A disk that stalls.** A batch's own time is kept by the steady clock until it is stamped, so its wait for the disk does not move it.

## What is left

A shipper with no name is believed about its records' times.

| One history | The other | We take it for |
|---|---|---|
| Its clock is 30 s slow | Its records come 30 s late | The second, so a total over a minute reads half |
| A batch holds a minute of backlog | It holds this second's requests, and slow ones that began a minute ago | The second, so that backlog is a surge |
| A batch holds only requests that timed out after 65 s, dated by their start | It holds requests that ended 65 s ago | The second, so it is late for a rule over a minute. That rule is UNCERTAIN if they are most of the input, and does not page |

The last is new. At b222729a such a batch counted, and so did any backlog under six minutes old. `duration_field` mends it, and no longer needs `max_age`.
`?check_age=false` mends the first and the last, and naming the source mends all three.
