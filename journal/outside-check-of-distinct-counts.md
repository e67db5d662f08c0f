# An outside check of distinct counts

A tester who had not written [distinct counts](distinct-counts.md) ran them on real processes, and read their change. The builds were development builds
on two busy cores, so nothing here says how fast they are. No wrong SAFE and no wrong count was found. Six faults were, all about pages that came
late, twice, falsely or never.

    python3 checks/distinct.py NEW_FOLDER --seed 4
    python3 checks/distinct_stories.py NEW_FOLDER

## What was found

| | The case | What happened | Since |
|---|---|---|---|
| 1 | Two sites are each across by themselves. One goes dark, and the other recovers | The page ended, and came again as the first returned. Under `count()` it was one page | Mended. Story `failing-site-goes-dark` |
| 2 | Three sites have 40 clients each, under `above = 100` and `for = "25s"`. One is paused for 11 s | The wait began again, so the page came at 43 s. Under `count()` it came at 27 s | Mended. Story `site-blinks-in-a-wait` |
| 3 | 60,000 keys that the rule's table does not list, at a site with little memory | Listed customers that came afterward were UNCERTAIN, and did not page with 40,000 clients | Mended, at first only for busy and named keys. Story `unlisted-keys-take-no-room` |
| 4 | 70,000 keys need their hashes, under `above = 1` | The rule answered 503 for as long as it was watched, and new keys that were across had neither a page nor a ticket | Mended; the author had found it too |
| 5 | A steady crowd of 80 uses three of four sites each, under `above = 100`. A healthy site is dark | Two blips of 10 s, which began 37 s apart, paged under `for = "30s"`. With no `for`, a page stayed open for 49 s after its cause, until that site returned | Mended. Stories `crowd-keeps-no-wait-going` and `crowd-keeps-no-page-open` |
| 6 | As the first, but both sites have the same 150 clients | The page ended, and came again 7 s later as the dark site returned | Mended. Story `dark-site-shares-its-botnet` |

The first two had one cause: a missing site's last word counted as nothing, since others may share its values. The tester advised counting it in full,
as safe because a page still needs the seen value to be across. That was a wrong guess, and made the fifth. Neither bias is right for both a botnet and
a crowd. The missing fact was how many values only that site had, which the leader now works out from the hashes that it holds. The sixth comes of that:
the site had none alone as it left, although its own count was over the limit. The filled value should never be under one site's last word.

Three smaller things were changed too. An empty `distinct_secret`, which was then a setting, silenced the warning about it. The guide said that values never leave a site, although
`query` and `explain` show any declared field. And a number field skips ids of 2^63 or more, so the guide now says to declare ids as strings.

## What held

`checks/distinct.py` has nine rules over six customers, with `by`, `where`, `for` on both sides of a lease, `recover_at`, a table with limits from 1, and weights.
Counts rise and fall across the limits in a window of 10 s. Sites are killed and paused, leaders too, all coordinators restart, and the table is edited. So is a filter that every record passes, which refills the sets. In the runs below it was the secret.
Its oracle counts sets of the acknowledged records.

| Run | Cuts | Statuses | Of those, timed | Pages | Queries | Audits | Wrong or late |
|---|--:|--:|--:|--:|--:|--:|--:|
| Seed 1, 4 sites | 219 | 11,028 | 2,988 | 66 | 72 | 71 | 0 |
| Seed 2, 3 pairs, one coordinator | 200 | 12,900 | 3,407 | 61 | 72 | 72 | 0 |
| Seed 3, 5 sites, 200 s | 395 | 13,580 | 2,782 | 92 | 90 | 89 | 0 |
| Seed 4, after the mending of 1 to 4 | 232 | 12,183 | 2,810 | 60 | 73 | 72 | 0 |
| Seed 5, after that of 5 | 303 | 12,079 | 2,941 | 74 | 69 | 69 | 0 |

A status is timed only from 15 s after a fault. The check does not judge when a page ends, or whether a wait was long enough; only the stories do.
Five kinds of falsehood were put into the record of seed 3, and each was caught.

These were tried once each, most of them by scripts that were not kept:

| Tried | Seen |
|---|---|
| A botnet of 1,001 over 24 sites, 43 at most at each, under a limit of 1,000 | It fired in 0.1 to 1.4 s, also just after a restart of the coordinator and after a restore of its store |
| A crowd of exactly 1,000 that use three of those sites each | It never fired, through that restart and restore, and a wiped site |
| Limits of 16,383, 16,384, 16,385, 20,000 and 100,000, with values at one site, spread, or at all | Each verdict under a limit up to 16,384 was exact. Status, query and audit agreed on the estimate at 21,000 |
| Large sets that slide, with 109 backdated batches and 8 restarts | Of 21 cuts, those up to 16,384 were exact, and the other 13 within 0.82%. Every audit matched |
| 29 versions of one rule: field, `by` and its order, window, `where`, secret, name, a category's values, `count()` and back | None was SAFE meanwhile. Each had the true count within 2.5 s, but for a change of `decimals`, where the earlier version goes on as documented |
| `1`, `"1"`, `1.0` and `1e0`; null, empty, lists, booleans, NUL, texts of 3,000 bytes; defaults; weights of 0 and 1,000; `min_records` | As the reference for records says |
| Keys of every type, with defaults and site labels, beside a total | The same groups and values |
| Floods of keys at sites with 4 MiB, with restarts and an edit, after the mending of 3 | None of 13,316 statuses was wrong. Half were UNCERTAIN |
| A window of an hour, restarted and edited after 13 minutes | Exact |
| A tap on one site's link, over 3.3 MB | None of its values. That the hashes are keyed was read in the code |
| A site of b222729a | It serves the other rules until a distinct rule is applied. It is then missing for every rule until it is upgraded, and nothing is SAFE |
| `rules check` on 20 rules and secrets, and the example's cases | Each refusal named its cause |

In a fleet with no distinct rule, the change adds no section to a message and no bytes to a checkpoint. That was read, and not measured.

## Not tried

Over 24 sites, packet loss, the cost in bytes, processor time and memory, a restore of etcd, maintenance, and the backtest.
Nor was an edit after the log has lost a part of the window: after 13 minutes it still had the first records.
