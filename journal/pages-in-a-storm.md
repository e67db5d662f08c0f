# What a page costs in a storm

## The problem

In a storm the pager used more processor time than the leader. A quarter of it was the allocator's: each page had maps of strings, and each request was first built as a tree.
Checkpoints had each alert once more for every webhook.

## What each change gains

    cargo bench -p safezone-notify --bench storm -- 100000

One run each, on three cores of a busy machine. The first row shared them with a build, so its times are too long. The store takes 2 s to commit the storm.
The receiver answers at once, and its processor time is included.

| | Alertmanager: the last after | Processor | Memory | Notes | Batches: the last after | Processor | Notes |
|---|--:|--:|--:|--:|--:|--:|--:|
| `9437cffb` | 7.8 s | 7.2 s | 584 MiB | 217 MiB | 5.2 s | 6.0 s | 342 MiB |
| + JSON without a tree (`8e1e7886`) | 3.8 s | 5.8 s | 514 MiB | 244 MiB | 2.9 s | 5.2 s | 454 MiB |
| + packed labels with their hash (`006b8c11`) | 2.7 s | 4.6 s | 398 MiB | 343 MiB | 2.7 s | 4.4 s | 403 MiB |
| + fewer and smaller checkpoints (`ef490e0d`) | 2.4 s | 3.3 s | 265 MiB | 127 MiB | 2.8 s | 3.0 s | 195 MiB |

A faster pager wrote more notes, since it kept up and so took each commit for the storm's end. The last row mends that. It also saves each alert once, rewords a storm only when its new pages have left,
and records a backlog's deliveries every 50 ms. Those were not timed apart. A real Alertmanager had the storm after 13.1 s at first, and 8.6 s at last, in which it used 11 s of processor time itself.

Three runs of each build on 32 cores lost their output to a broken set-up. In one of the last build's, and in all of the first's, the command took 70 s, the limit for its storms of 700,000. That is not explained.

## A new incident in a storm

It went only past pages of which over 100 had changed in one commit. So it waited in four cases.

| It waited | Now |
|---|---|
| Behind a backlog that had grown a few keys at a time | Any 100 waiting pages are a backlog |
| Behind 200 earlier new incidents | The newest go first, in every second request |
| If its commit also had recoveries or restatements | Only openings with the same cut are counted with it |
| For a checkpoint, if a storm followed before it was saved | It stays in the recent note |

## Taking turns

Strict priorities starved whatever came last: a resolution waited by up to 100 s. Now new incidents, the ends of open pages and the backlog take turns, the first two newest first.
At Alertmanager, recoveries and what fires share each request. An incident's end there also waited until every earlier incident of its rule had been heard, so the note now lists those that were heard ahead.

A storm was any change among over 100 of its cut, so a flood hid a real customer. Now only groups of at least half its size count: failures for an opening, and else records.

| Not taken | Why |
|---|---|
| Worst first, whatever the moment | A small new incident would wait for every larger key of an old storm |
| Moments take turns | The second of two new incidents would wait for a backlog that came one key at a time |

## Repeats within a thousand ids

A new leader did not know which pages the last had sent past the backlog. So each note of progress now names a window of at most 1,000 pages, of which a backlog gets 500.
A new leader repeats those, and adds others only while the repeats and all deliveries since fit in 1,000. While few pages wait, the window is the next unused numbers, so a page needs no note of its own.

| Not taken | Why |
|---|---|
| Repeat 1,000 pages before any new one | 200 s at a receiver that takes five a second |
| Allow 500 unrecorded deliveries, and 500 pages past them | The new leader cannot tell which 500: any rule's next, or any that was once among the newest |

The price: a page that is made in a storm can wait for one more note, which is written beside the one that saves it. And after about 470 pages have passed the repeats, the next waits for those.

With the turns, the window and [the filter of groups](bugs/storm-across-a-failover-is-late.md) together, in one run each of the benchmark's test build. Its store answers at once, so the wait for a far one's notes is not measured.

| 100,000 keys: the last after | Alertmanager | Batches | Plain webhook |
|---|--:|--:|--:|
| The pager of `e552eec8` | 3.2 s | 3.1 s | 18.7 s |
| `f03fa23c` | 3.4 s | 3.7 s | 18.7 s |

## What the outside check found

[Three of its runs](outside-check-of-the-pager-and-the-rounds.md) had late pages. Their records, and six runs of one story with a line printed for each request, showed this:

- **`groups.py --seed 9231`.** A customer fell silent in one cut with 8,700 made-up keys, as the leader was paused. Alertmanager's queue went newest first, so the customer waited for 5,000 later openings too.
  The new leader also sent the 13,000 alerts that Alertmanager had heard as if they were news.
- **`bystander_dies_in_a_storm`.** The check's webhook took 3 to 10 ms a page on its busy cores. With a quick receiver a page takes 0.09 ms in all.
- **`bystander_and_leader_die_in_a_storm`.** No resolution came for 6 s after about the 200th. The first guess was a lost wake-up, but the pager never paused.
  A lone coordinator's restart sends the 1,200 open pages anew, and all but 200 of a mass recovery's resolutions wait their turn behind those.

Reading on from there gave six ways in which a new incident still waited. Each now has a test.

| It waited | Now |
|---|---|
| At Alertmanager, for all of a storm that began just after it | Moments take turns, 100 changes at a time. What Alertmanager has heard gets a fifth of a full request |
| At a webhook, for the whole backlog, once 200 newer incidents waited too | It keeps its place |
| For a checkpoint, if its key had changed since the last. By calculation that is up to 20 s with 100,000 keys | The recent note has it early, with its key's earlier pages |
| For a checkpoint, after any of its rule's pages were given up | Only the keys that lost pages wait |
| For a new leader to load the storm, if its key had resolved lately | The filter has only the groups with an open or waiting page |
| For that too, if it had opened just before the takeover | Up to 100 such of a rule page at once, unless their keys have changed again |

Afterward all three held, in one run each on three cores. In `groups.py`, 226 incidents opened among at most 100. Alertmanager had each within 2.0 s of the stream, and the webhook all but one within 3 s.
That one took 3.3 s, in which the webhook took only seven pages. It was not traced.

**Not taken: dropping a page that is sent anew, once its resolution waits too.** It would halve the second story's requests. But if the store is a backup, that page can be on-call's only news of a second failure.

## What was not done

- **Several requests at once to a plain webhook.** Receivers were promised one at a time, and batches exist for those that can take more. It [came later](bugs/incident-that-opens-with-a-storm-waits-in-it.md).
- **Saving a storm in segments.** Checkpoints would then be rare, and a new leader could load the newest pages first. They are still whole, and JSON.
