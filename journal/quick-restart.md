# A site's quick restart

A site with a million keys took 3.45 s to restart, and the goal was 1 s. **It now takes 0.5 to 1.4 s, which is half of b222729a's time or less. So the goal is met just after a checkpoint, and missed just before the next.**

## The profile

Of 3.5 processor seconds at b222729a, nearly all on one thread, 1.1 went on adding up the totals again. About 0.6 went on the rest of the checkpoint, 0.7 on decoding the log, and 1.0 on putting its rows into the table.

A start replays up to half a checkpoint's size of log, so one run says little: `bench-site` gave b222729a 1.35, 1.86 and 3.95 s, on two machines. We therefore kept the directory at the instant when a checkpoint was replaced, with the old one (**worst**) and with the new (**best**).

    safezone-lab bench-site customers --customers 1000000 --rules 3 --duration 355s

Each release filled its own directory with that, which also checks every group's sums before and after a restart. A timed run starts a site on a cached copy, held to some cores, until `/healthz` answers; its sums are not checked again.
These are release builds on an otherwise idle virtual AMD EPYC, run alternately: the median and the range of three, in seconds.

| | Cores | b222729a | Now, on b222729a's checkpoint | Now (`90d656df`) |
|---|--:|--:|--:|--:|
| worst | 1 | 3.61 (3.57 to 4.08) | 3.51 (3.15 to 3.61) | 2.34 (2.26 to 2.41) |
| worst | 4 | 3.06 (2.63 to 3.15) | 1.83 (1.62 to 1.93) | 1.44 (1.29 to 1.74) |
| worst | 8 | 2.82 (2.72 to 2.85) | 1.73 (1.60 to 1.75) | 1.36 (1.36 to 1.46) |
| best | 1 | 2.10 (1.97 to 2.22) | | 0.98 (0.91 to 1.00) |
| best | 4 | 1.43 (1.26 to 1.57) | | 0.54 (0.49 to 0.60) |
| best | 8 | 1.41 (1.19 to 1.54) | | 0.58 (0.50 to 0.59) |

## What each change gains

| Change | By itself | How it was told apart |
|---|---|---|
| The checkpoint has the totals | 1.2 s | One core, with and without them |
| Threads, for the file, the keys, each sum, and the log's decoding and rows | 1.2 s | Four cores, on a checkpoint without totals |
| Of those, adding up the rows of eight ticks side by side | About 0.2 s, which is within the noise | `2ccad926` lacks it. In a run of its own, its worst case took 1.57 s (1.40 to 1.97) on eight cores, beside 2.63 for b222729a |

The totals are a section before the body, which is unchanged. A checkpoint of an earlier format has the totals of no pane, and takes the same path. A start no longer looks into the panes that the totals cover, and relies on the checksum for those.

The checkpoint grew from 173 to 181 MiB. A running site's peak memory grew from 502 to 531 MiB, and its processor time from 0.238 to 0.247 cores, in one run each. The other run had 500 and 527 MiB, and 0.256 and 0.258 cores.
That is over a twentieth more memory. The totals are 8 MiB of it, and the rest is not traced: all changes since b222729a are in those figures.

## The roofline

The worst case reads about 270 MB from the page cache into new memory, and has 2.3 processor seconds of work. On eight cores that is about 0.3 s.
Four cores do as well as eight, so what is left is serial. By the first profile, that is a table taking its rows one tick after the other, and the checkpoint's parsing and dictionary. No profile was taken after the changes.

## What was not done

- **A checkpoint twice as often** would halve the replay, for a worst case of about 1 s. It would write 10 MB a second in place of 5, beside 2.5 for the log, and a pair would copy it all.
- **Panes that point into the file's buffer** would save a copy, and hold all of that buffer until the last pane had left the window.
- **Replaying a pane's five ticks as one** would merge more rows. A key's arrival would then differ from what it was before the restart.

## A wrong guess

We took the sharing of a queue's sums among threads for the cause of the memory, since a running site did that too. Only a replay does now, and the memory stayed.
