# The connectors count their input, or leave a hole

At b222729a, `tail` and `scrape` guessed. `tail` learnt the names of rotations from the files that it happened to find, and told ports from rotations by how far they
had counted. `scrape` judged an exporter by any series whose name ended in `_up`, and a metric that came or went by its size and its pace. Sixteen known issues came from that,
and each fix had moved one to its twin. Neither could say which time it had covered, so a site dated all that they sent by its arrival.

## What replaced each guess

| The guess | Now |
|---|---|
| Four learnt namings, their shapes, and how far their numbers have counted | A fixed list of names, or `--rotated`. A search still finds the file that was being read, since its content proves that. Having to search after a stop is a loss |
| Whether half a line and the next one read as a record together | They are never joined |
| `NAME_up` and `NAME_collector_success`, counted from page to page | `--up` |
| A metric is hidden if it appears with a thousand times the others' gain, or leaves sooner than its longest pause | It counts from 0, and its absence says nothing |
| A source's identity from the boot, the network namespace and the folder's inode | A name, and a random id for each process |

## A metric that appears

| Option | An errors counter that is printed with its first error | A counter that a failure hid when `scrape` first started |
|---|---|---|
| Count from the first sample, as Prometheus does | The first burst is lost. That is plain use: Go's client prints no vector that has no series | Right |
| **Count from 0** | Right | Its past counts for one window. That takes a first start, with no state, during a failure, with no `--up` |

The second is also the rule for a new series, so there is one rule.

## Dating a line

A line is dated by its own time, clamped to the time in which it can have been written. While `tail` watches, that is the last 100 ms, so no time is read at all.

- **Lines with no usable time** are spread by their bytes up to the file's mtime. That also dates a backlog of nothing but timeouts, if the stop was shorter than they were.
- **A flush** is lines that appear together, and whose times span over 2 s *of the silence before them*. The span alone would not do: one timeout followed by a fresh line spans a minute.
- **The trail lapses** after twice its span. With a lasting trail, a rule whose window is shorter would never see an outage. Ending it at the next short flush was rejected on paper, since a second worker's flush comes just after the first.
- **A batch stands for a 50th of its age, from 0.5 s to 2 s, and beyond ten minutes for a 300th.** With 2 s at any age, a window of 12 s read 1,352 for a steady 1,200, since a batch leaves all at once. And with 2 s throughout, a `scrape` that was away for a month would send 1.3 million batches, and it now sends under 3,000.
- **Each increase rounds at its own phase.** Rounding all of them down would put 3,000 series that gained one each into the last batch. Each batch now has its share of them, within 3.

## The last word of a buffered log

The review's `buffered_log_pages_for_steady_traffic` has nginx flush every 20 s under a window of 10 s. It paged after every flush in 2 of 12 runs.
The source's gap begins at the first flush, and never ends. If the leader had had no sums in the second before the site reported it, the last word was the 0 from before that flush, for good.
The same cause hid a true fall, which nobody had seen: a last word from a busy hour filled the gap all night.

| Option | |
|---|---|
| A flush covers the time up to it, so the gap closes each time | Each of nginx's workers has a buffer, so one flush is not all the lines |
| `tail` sends each line a whole flush late, dated then | No gap, and exact. But a surge that fills the buffer at once would be held back for minutes |
| Begin the gap a beat later | A timer, and no help to a rule that is judged at heartbeats |
| **Under a total that fires on silence, sums that end in such a gap renew the last word** | They are filled by the older word, as those of a site that leaves are. So the word rises at once, and falls with the covered part of the window |

Other rules keep their first word, since renewing it costs a keyed rule a pass over the site's statements at each beat.
A window that is shorter than the flush has no covered part, so its word never falls. A fall that stops short of silence has a ticket there, which is a stated bias.

The two stories in `stories/sources.rs` fail without the change: one has ten false pages in 200 s, and the other misses its page.

## How a loss is told

We first left every loss as an interval that is never covered, and nothing else. The test on real processes that deletes a log during a stop then stayed SAFE throughout, since a closed hole forbids no SAFE.
A loss while `tail` was away or behind can hide a whole failure, so it is also reported, which is a lease of doubt. A log that is emptied while it is watched leaves only its hole, or each night's `copytruncate` would make rules UNCERTAIN.

## Patterns

Each log keeps a chain of its own, and one batch takes lines from all of them, merged by time. One set of cursors over all files would have been smaller, but the rules for breaks rest on there being one newest file.
A chain leaves a file alone if another has it open. Equal content alone is not enough for a file that matches the pattern, since two logs may have the same lines.

A date in a log's name is taken as a pattern. Reporting the source as down at midnight would need the same guess, and count nothing.

## What the seeded test found

It draws one of seven ways of rotating, with a name, compression and deletion, declared or not, and kills and stops `tail` between any two steps. All the hand-written tests passed before it was first run. Of its first 200 seeds, 19 failed:

| Seeds | Cause | Cure |
|--:|---|---|
| 10 | Under `renamecopy` the log is `NAME.tmp` for a while. A restart then lost it, and sent its copy from the start | That name is always a rotation |
| 6 | A pattern matched both a link and its file, and two chains took turns at them | A link to another match is no log |
| 1 | A copy that matched the pattern was sent again. We did not trace it, and it went with this cure | Content counts for a file that is not a log by its path |
| 1 | An empty log was written to and emptied between two looks | That is a hole also while it is watched |
| 1 | The log was empty at a stop, its file was deleted, and a later rotation passed for it | Only its own inode, or an older rotation that is still there, is proof |

With those, the 200 passed, and 48 of 3,000 fresh seeds failed:

| Cause | Cure |
|---|---|
| `*.log` also matched `a.1.log`, so that was both a rotation and a log. Half of the seeds were of this kind | Under a pattern that matches both, it is a rotation by its name |
| New lines in a log that had been empty were no hole under `--rotated`, though the log may have been cut with no copy | The flag proves nothing |
| A link had moved on twice, and the compressed file beside its last target passed for a declared rotation | That is only searched |
| A rotated file was found with unread lines, and was deleted before its turn | The state notes that it has some |

Four of those seeds still failed. Three were the test's own fault, as it renamed the files of `rotatelogs -n`. Of 3,000 more, two failed. `SEEDS=N..N+1` runs one seed.

| Seed | Cause | Cure |
|--:|---|---|
| 3375 | The server had not reopened its log at a stop. It wrote on to the rotated file, which was then deleted. Only the log itself was thought to gain lines | A bias: a rotated file that is gone is a loss, unless a later file had been seen with lines |
| 1630 | An archive was seen with one byte, which was taken for text. When that changed, it passed for an edited log, so the next day's file, which had no times, was skipped as its copy | A file with an archive's name is not taken up until it is long enough to show its compressor |
| 4912 | An archive was seen empty while the log was missing, and was taken for an empty log. Its text then counted as new | The same |

Our guesses had been wrong. The empty log of 3375 lost nothing, and the other two need neither a pattern nor a hard link.

The first cure for 3375 reported every such file that was gone. The other seeded test, which deletes nothing, then found false losses at its seeds 13 and 56: a file that is empty, or has only a banner, is not known in its archive.
So for a file of under 1 KiB, a rotation from before its successor is proof that it was not deleted. With these cures, the seeds 0 to 5,199 pass, and so do 10,000 to 12,999.

Four more were mended later:

| Fault | Cause | Cure |
|---|---|---|
| Under `renamecopy`, a copy that was seen empty while the log was missing counted twice | It was followed from then on, as a log that had been rotated while empty | Such a file is only noted, and is judged again as it grows |
| Six of 3,000 seeds of the other test had a false loss | A file with only a banner was not known in its archive, as that was older than the last look | For a rotated file, the archive may date from its birth |
| Seed 21927 counted a line twice | A log was last seen empty, so another log took its archive for a rotation of its own | What it holds now counts too |
| Lines in a log that was rotated while empty waited for the next rotation. This was found by reading | Only a change of the log itself led to a survey | So do first lines in any file |

## Files that are copied or unpacked under a pattern

A tester copied a log to a name that matched, and unpacked an old day's. Both counted as new.

| Option | |
|---|---|
| A file that begins as another does is a copy | Two logs without times can have the very same lines, and one would be dropped in silence |
| Skip the lines that are older than the last one sent | Files that several servers deliver to one folder overlap in time |
| A file whose lines span more time than it has existed | One timeout at the head of a new log spans a minute |
| **A file whose lines are older than its birth** | No server wrote those to it. What it shares with an older file is skipped, and the rest goes by its own times |

The rest needs a kilobyte, and some other log with later lines. Without the first, one long request at the head of a new log would be dated by its start. Without the second, a log that is replayed would be late for ever.
A file system that keeps no time of birth has neither cure.

## Padded columns

Taking each run of spaces as one, for any line that cannot be read, failed the test against a real nginx at its first seed: a client's spaces had given a line two readings, and without them it had one wrong one.
A line that nginx wrote always has a reading. So spaces are dropped only from a line that has none, or whose readings part between two names of one's own. That passes 100 seeds.

## What it cost

The aim was no more than the 3,487 lines of before, and that is missed: without tests there are 4,309. What was deleted is outweighed by what they could not do before: patterns, dating, `scrape`'s state,
a parser and a client that read what Prometheus reads, old states, and two addresses for a site.

A search for repeated runs of three lines found only boilerplate. One client in place of one for each server saved 11 lines. We then switched off each remaining guess in turn, and ran the crate's 160 tests. The lines are estimates from reading.

| Without | Lines | Tests that fail | A user would get |
|---|--:|--:|---|
| The skipping of repeats after a break | 130 | 12 | An edited log counted twice |
| The check for copied and unpacked logs | 90 | 2 | A false page |
| Compressors other than gzip | 70 | 2 | Lost lines |
| The mending of damaged gzip members | 65 | 2 | A log that stops at a full disk's cut |
| The search in nearby folders | 45 | 3 | Lost lines |
| The comparison of files that begin alike | 45 | 4 | Lost lines |
| The notice of a flush | 45 | 1 | A false page after each flush |
| A date in a name as a pattern | 20 | 2 | No input from midnight |
| The check that a page ends its last line | 10 | 1 | A counter's whole past as a surge |

All of them together would leave about 3,800 lines, so the limit cannot be met by removing guesses, and each one prevents a wrong count. They stay.

Of the plumbing, only redirects have a library that we already use. With `reqwest` 0.12.28 following them, the exporter's token went to another server that redirected within itself, since each hop starts from the first request's headers.
`redirects_are_followed_and_the_token_stays_with_its_own_server` now has that case. Its `gzip` feature would save eight lines, and turn compression on for every client in the product.

## Files as people save them

We rewrote an access log, a JSON log, an exporter's page, a file of alerts and a rule file in 12, 29, 12, 31 and 26 ways, such as with a byte-order mark or CRLF, and gave each to the real programs. Three differences had no message.
`tail` waits for the end of a last line that has no newline, and so for all of a log whose lines end in a bare CR. And a number that is null counts as absent. All three are as meant, so nothing was changed.
