# Following a log

At 25d0f9c, `tail` took any unknown file with a rotation's name for new lines, and tried to spot the copies among them. Four
scripts showed it sending lines twice. They were run again on the static binary of the work that ended in 61a9cfd.

| What happened | 25d0f9c | After |
|---|---|---|
| A backup is made, and the log is rotated: 1,001 lines | 2,001 counted | 1,001 |
| An archive of two days ago is unpacked | it was sent, and paged | not sent |
| `copytruncate` lands between the listing and the check of the cursor | 4,000 for 3,000, at the third rotation | 15,000 for 15,000 |
| Killed before an answer, and down for longer than keys are kept: 100 lines | 200 counted | 100 |

## Which files to read

- **Only the open file and the log's name**, as `tail -F` does. It doubles nothing, and loses whatever was rotated during a downtime.
- **One more special case for each fault.** The default would still be to send, so the next unforeseen file would be sent too.
- **Only files that were the log.** Chosen. The directory is listed only when the log has been rotated, or is empty. An unknown file is
  read if it was modified after the log was last seen, and begins with a line that no known file does.

A copy had been known by its first 4 KiB, which fails for a copy that was made while the log was shorter than that. The first line
does not change, so copies are now known by it. The 4 KiB still tell whether a cursor fits a file.

The race went away with the order of two steps: a truncation is looked for before the directory is listed, since its copy is
complete by then. We thought that was all. A test that rotates 300 times in under a second, while another thread follows, then counted 876 of
900 lines. If the log was truncated just before its first batch, no cursor had anything to notice that by. Now the directory is also listed
whenever the log's first line has changed, and the test counts all 900.

## A batch whose fate is unknown

After a long downtime, the site has forgotten the key and `tail` never saw the answer. Keeping every shipper's last number for ever
would be exact, but needs a store that outlives the log, and a way to retire shippers. Such a batch is older than the longest window, so if it had come
on time it would count for nothing by now. So a retry says how old it is, and the site refuses one from before the keys that it keeps.

## Text logs

`tail` rewrites each line as JSON, so the site has no new format, and `backtest` shares the code. A regular expression for each format
would have been shorter to write. But a client chooses its request and its user name, and an escaped quote must not end a field;
an unquoted list of upstreams has spaces in it too. A scanner that looks for each variable's end says those things directly.

Processor time for each line, over a million lines in one run on a busy machine:

| Log | `tail`, ns | The site, ns |
|---|--:|--:|
| JSON, about 110 bytes | 140 | 220 |
| combined, about 180 bytes | 690 | 650 |
| the same, with gzip | 780 | 640 |

The site pays three times as much for a combined line, since all 13 fields are sent and its time is the dearest form. Sending only the
declared fields would need `tail` to follow the rule file. It is 0.1 core at 150,000 lines a second, and was left.

Twenty `tail` processes fed one site with 150,000 combined lines a second in all, for 10 s. It counted all 1,500,000, in 0.13 core and 19 MiB, and held 20
keys. Each `tail` took 0.01 core.

## A log only grows

By 1a9b12ab `tail` traced edits. It kept hashes of the last few million lines and of the words of the last 32, and guessed from them whether a file was the old
log masked, thinned or trimmed. Nine bugs were open, and four of them lost new lines at an ordinary rotation or edit, since a new log can look like an edited one.
Each fix had opened another. The tracing was last shipped in 1a9b12ab.

| Option | Why not, or why |
|---|---|
| Go on tracing | Pairs of its own tests made the same system calls and needed opposite answers |
| Know a file by its inode alone, or by its first line, as other shippers do | The first loses the rest of a file that is compressed during a stop. The second takes every log with a banner for one file |
| Send everything again after any edit | A power loss or `sed -i` would page for a total |
| **An inode and two fingerprints; after anything else, go by the lines' times** | Chosen. A rotation is never judged by its lines, and an edit repeats at most one timestamp |

The source went from 2,217 lines to 1,565, and two files of up to 8 MiB beside the state are gone, with one of the fsyncs of each batch.

What each part is for:

- **Hashes of the last 1,024 lines** stay. With times alone, a log that lost its last 100 lines within one timestamp had the rest of that timestamp counted twice.
  They are believed only in a file that has shown itself old, or a burst of retries at the start of a new log would be dropped.
- **Skipping is lazy**, so a copy that is still being written needs no waiting, where it had two timers.
- **The batch in flight is spooled, unsynced.** Syncing it would double the log's writes. The log is synced, so only a power loss together with an edit can lose it.
- **Skipping by time at every rotation** was rejected. Apache and Envoy date a line by its start, so a new log can begin with an older line.

### What the random test found

A server, logrotate and a `tail` that is killed take 100 steps in any order. Copies and gzip files are seen half written, and the server writes on after a rename.
The hand-written tests all passed at the first run, and this one did not:

| Failing seeds | Cause | Cure |
|--:|---|---|
| 15 of 100 | A file counted as a missed rotation only if born since the last look. A log that is emptied in place and later renamed is older | Its birth does not count |
| 1 of 100 | A log was rotated while empty and unseen, and then written to | A short file that is older than the log is followed from its end |
| 14 of 1,900 | A cursor that had seen only a banner matched a copy of the next log | Such a cursor goes on in no copy of another file |
| 1 of 2,800 | It then kept its short fingerprint | It takes that of the file that it goes on in |

We first guessed that the banner caused the 15, and that fix alone left 16.

With all four, 3,100 seeds pass.
