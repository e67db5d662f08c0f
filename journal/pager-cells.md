# The pager keeps a state, and not a queue

## The problem

Twelve known issues had one cause: delivery was a queue of pages that only the leader held, and only the store knew whose a page was.

- A new leader had to load a rule's checkpoint and replay its changes before it could page for that rule. A Bloom filter let most new keys past. In a storm of a million, one that it did not let past took 25 s at Alertmanager and over 90 s at a webhook.
- A queue must be bounded. Beyond 50,000 pages of a rule, or two million changes, finished incidents were dropped with a line in the log.
- After a restore, pages were adopted by guessing whether an incident was the same, and forgotten ones were found by their labels. An edit of labels stranded them.
- A webhook's concurrency was probed, which queued a storm's pages at a receiver with one worker.

[The manual](../docs/internals/pager.md) says how it works now. This page says why.

## What is saved

Three designs were weighed. Only the last was built, so the figures for the first two are estimates.

| | What the leader writes | For a storm of a million | Why not |
|---|---|---|---|
| Whole cells, in shards by key | Each page in words, with each receiver's acknowledgement | Some 600 MB of JSON, and every shard is dirty at each save | It is the old checkpoint again, and each standby would have to parse it |
| Whole cells, in segments by order of delivery | The same, but acknowledgements touch few segments | 4,000 notes, before the webhook may have the last page | A new key needs a way past the segments that wait to be written, and a replay needs tombstones. Those were the old intake and the old early pages |
| **Sets of ids** | Which incidents each receiver has acknowledged | At most 125 kB for a set, and a few bytes while ids are acknowledged in order | Chosen |

The store already has every page, in columns at 20 bytes a key, and every replica already holds it. So a page is a handle on its changes, and is put into words as it leaves. That removed more than the notes:
taking in a change became cheap enough that changes need no queue of their own, and nothing has to go past one.

What it costs:

- The store keeps the records that pages point to. That is bounded by 50,000 finished incidents or 64 MiB for each rule and receiver, and by the pages that a receiver holds open.
- Standbys now hold the pages too, and so does a fleet that pages nobody.
- Labels must outlast an edit, and are no longer saved with each page. The note has each distinct set of templates and row cells, with its pages' ids. A rule whose labels read a column that differs for every key makes that list as long as its open pages.
- A page is worded by the rule as it ran when the change was read. After a restart of every coordinator that is the present rule, so a finished incident that waited through an edit of its limit names the new limit.

## Summaries, and the pages that may have been sent

A summary may stand only for a page that the receiver has surely never had, or that page stays open there for good. A new leader cannot know what the last one sent after its last note.

- Taking every unheard page of an earlier term for sent is safe, but then a storm that meets a takeover is never summed up.
- Taking the first so many in the order for sent needs the same order at every replica, which a cold start does not give.
- So each note names the pages that may leave next, and a page that opened within 5,000 epochs after the note needs no name. This is the old window, without its part in the promise about 1,000 ids. `no_summary_stands_for_a_page_that_the_last_leader_may_have_delivered` shows it.

A request that got no answer also makes its page one that may have been sent. While a receiver is away, one new page a second is tried, so the bound can be passed at that rate.

A summary first resolved as soon as it had been heard. By reading, a slow receiver would then get a new one at each look, so it stays open until the receiver has caught up, and its count grows.

## When a storm gets its summary

The design asks for a summary first when a plain webhook cannot take a storm in 3 s. The first version guessed 30 ms for a page until it had an answer. That gave a summary to a receiver that takes a thousand pages in a fraction of a second, whenever the storm was a leader's first work.
It now goes by the quickest of the last four answers, and by 1 ms before the first. So a leader that has yet to page sends a slow receiver one page, and then the summary.

That still paged on-call for nothing on a busy machine. Four answers of 4 ms, or a new leader's first of 25 ms, made a thousand pages look late, and a fleet test found the summary among them in 3 of 12 runs beside other load.
The answers that it goes by must now also have taken 100 ms together, which replaced an allowance for connecting. A receiver that really stays slower than 3 ms is owed the summary, so the two fleet tests of a thousand pages,
which cannot say how fast their machine is, now set one summary aside and demand that it resolves. That none comes needlessly is demanded by the pure tests, whose answers take known times.

## What was left as it is

- **Only the leader sends.** A standby that sent an unacknowledged page could take a webhook's epoch back, which is the third promise. So [a leader whose posts alone fail](bugs/leader-whose-posts-fail-is-replaced-late.md) is still replaced after 20 s.
- **The `incident` label.** Alertmanager 0.25 notifies nobody of a second incident under the same labels.
- **A backup's waiting pages** may have been delivered since, or not. Sending them repeats finished incidents, and dropping them is silent. They are counted in a summary, and resolved.

## What the tests found

- A page's annotations were filled in from the present table. When a row was removed, the resolution that this caused had lost the row's words. A page now falls back on the table as of its last change.
- Explanations were kept in memory alone, and a restart changed them. They are saved with the tickets.
- One of the first 150 seeds of the seeded test left a page open at Alertmanager. Its model never gave a keyed rule a status of its own, which the leader waits for before it resolves a page from before its own start. Every real term gives one, so the model now does too.
- A new leader queued the newest pages first. An incident that opened in the midst of a storm then lay under the rest of it: with a million keys and a takeover every 3 s, one took 71 s at Alertmanager and 14 s at a webhook. Each rule now keeps the ids that rank before any storm, and they are queued first.
- Seed 2 of the test with real Alertmanagers lost short incidents in 4 of 7 runs: on-call was told only of their ends. One replica had restarted, and three leaders followed within 15 s.
  By reading, the other replica had taken over while it still listed the dead peer, and so held its copy of the group for 15 s. Only the leader of that moment knew of the wait.
  The note that says that a replica stood by now stays until that wait is over, and a new leader that finds it allows for a whole one. Five runs of five then passed. A short incident may resolve up to 15 s later after such a takeover.

## Figures

[Performance](../docs/performance.md#pages-in-a-storm) has the benchmark's. In its runs with takeovers, 240 incidents open beside a million keys, and 40 of them just as a term begins.

| The slowest of the 240 | At `282028e6` | At `17f2d31e` |
|---|--:|--:|
| Alertmanager | **71 s**, and 13 had not come after 120 s | 0.74 s |
| A plain webhook | **14 s** | 2.9 s |

- All but the run of 0.74 s shared their three cores with other work for most of the time.
- A takeover every 3 s slows the storm itself. By reading, each leader compares every open page with the store, and sends Alertmanager again what had not been shown for 2 s.
- Each of those incidents has a moment of its own. With real processes, a key that crossed while the leader was being replaced [was still late](bugs/storm-across-a-failover-is-late.md).
- The leader saved 1 MiB of notes for the million, and 4 to 7 MiB with 40 takeovers.
- The earlier pager gave the stand-in 700,000 pages in 23 s, in a release build with no standby. No run compares the two like for like.
- The sources of `notify`, without their tests, went from 9,734 lines to 7,922. **The aim was 7,500.** The migration from the earlier notes is 336 of them.

## Why it is still over 7,500 lines

It had 7,746, and the fall from 7,922 is only that blame has moved to `protocol`. Every file was then read for a mechanism that could go. None of these was removed, since each keeps a promise of b222729a's manual, and has a test.

| Mechanism | Lines, about | Without it |
|---|--:|---|
| A leader that cannot reach its receivers gives way | 200 | No page comes, although a standby could send it |
| `updates = "every-minute"` | 145 | A rule with that label notifies at each second of a storm |
| Counting what a replica of Alertmanager has delivered | 100 | One that is stuck is never relieved |
| More requests than the declared number while some are slow | 70 | A page on which a webhook hangs holds up every rule for 5 s |
| Naming in each note the pages that may leave next | 60 | A storm that meets a takeover is never summed up |
| Smaller requests after a timeout | 35 | Nothing reaches Alertmanager over a narrow line |
| Ranking a large storm on another thread | 30 | Its words name the worst of its first 2,000 groups |

Letting no page leave ahead of its note [was tried](bugs/relabelled-page-stays-open-at-a-webhook.md), and would save about 15.

Four mended bugs then added about a hundred lines, after the parser of time zones had given way to a library and the duplicates in tickets and posts were joined. **It now has 7,847.** A search for repeated runs of four lines finds no more logic that is written twice.

**Under 7,500 was built, and lost.** 39384a79 has no paced storms and no leader that gives way, and 7,483 lines. Four tests of storms fail with it, and so do the four tests of giving way that ended within 200 s.
With it a leader that cannot reach its receivers pages nobody for as long as it leads, and the README's own example rule notifies at each second of a storm. It was taken back.
Moving the words of a page to `store` would also meet the number, and would remove nothing.
