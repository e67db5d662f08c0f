# Sources say what they cover

## The problem

At b222729a a site guessed whether its input was complete. A source was up while it spoke, a stopped one had two minutes, one pause of the site was
excused, and a new name replaced an old one that had "read some of the same". A gap had no size and no source. So one dead server of 24,000 made every rule
UNCERTAIN, and the leader took one dead `scrape` of five for an outage of its whole site. An outside review put 21 known issues down to that.
[One attempt](bugs/one-dead-source-counts-as-its-whole-site.md) had the leader infer the size from how fast the sums fell, and made a true page 22 s late.

## The design

Each request covers an interval, and a hole is what no request has covered. [The reference](../docs/reference/sources.md) has the rules. The logic is in
`site/src/sources`, with no I/O and no clock. The choices below were made by argument and by the unit tests that are named, unless they give numbers.

### Where coverage is kept

| Option | |
|---|---|
| In each frame of the log | Exact after a kill for sources that send batches. But an idle source has no frame, a weight needs a window of history that the log may have dropped, and every replay would carry it |
| **In `sources.json`**, within a second of a change and else every 10 s | After a kill, a source that was keeping up is taken to have kept its pace until the last batch in the log. Its next request shows whether it did |

What that loses: a `gap_ms` that comes in the last second before a kill, and a few seconds of precision in a hole's start if a shipper and its site die together.

A request is taken in only when its batch's tick is sealed. A woken site seals up to 30 old ticks while the backlog is already arriving, and those must still show the hole.

### Ages are wrong for a request that was held up

A request lies in the socket of a paused site for the whole pause, and its ages are then too low by that much. It would be dated now, and would pass for having caught up.

| Option | |
|---|---|
| Refuse whatever is read just after a pause | Needs a timer, and misses a delay in the network |
| The shipper dates by the site's time from its last answer | The answer can be held up too, and each shipper would need the filter |
| **The shipper gives its steady clock, and the site takes the least difference of the last 2 to 4 s** | A source whose clock stood still is misdated for those seconds |

### A source's share

The share is its part of the records that count for the rule, in the last window that each source covered. Three readings of that were wrong:

- **Worked out afresh at each tick.** In an outage the others' records drain, so one dead server of thirty grows to the whole site, and holds back the outage's page. It is now fixed when the source falls behind.
- **Over the last window of the clock.** A source that returns for a second and dies again has almost nothing in it, and is tolerated. The window is now one of covered time. For the same reason a backlog that is older than every window does not advance it.
- **By the rule's records alone.** `count()` of errors has none on a good day, so half a site could die unnoticed, and the scraper of `errors_total` has 1% of the records of `errors_total / requests_total`. So all records stand in, and sources are also weighed by metric.

- **Over the window alone.** A tester gave a server half of the traffic and killed it within seconds. It had 1% of the window, and the rule stayed SAFE. A rate over the time that it had covered would mend that only
  if its shipper is new too, and not if that has long sent a load balancer's checks. So the share is the greater of that of the window and that of the last 5 to 10 s.
  The first version divided by the ticks that were new to the site. A killed site overestimates what was covered, so the oracle found a gap 7% too large at its seed 14. It now divides by each request's own interval.
  At a site with a few records in 10 s, one dead server may so be waited for by chance. That is the safe side.

A moving average would take one number in place of eight buckets. But a server that had half the traffic and was drained a window ago would still have 27%.

### A second holder of a name

| Option | |
|---|---|
| Refuse it while the first is live | A restart after a kill waits out the first one's patience, and a cloned server's records are lost until someone names it |
| The newcomer takes over, and the first gets its place back if it speaks | With three clones they displace each other for ever |
| **Each process gets an entry, and one that began after another's last word is joined to it** | A new clone takes the place of a dead one |

The first version also joined any young entry that fell silent to a live one, for a dead process whose last request arrives after its successor's first.
`clones_that_all_restart_leave_no_entry_behind` and `a_source_that_only_ever_starts_lags` failed on that. Now only an entry whose whole life lies within 2 s of the other's start is dropped so.

Then a tester killed a large clone and restarted a small one, which took the large one's place at once, since its own entry was not silent yet. The site had been choosing by time where the shipper had the fact.

| Option | |
|---|---|
| One id that stays in the state for good | Clones share it, and the site would have to tell one of them to draw another |
| **Each process names the one that saved its state** | The site remembers 16 for each source, so an older copy finds its place too. It also remembers retired ones, which have no place to take |

A process with no state waits until each smaller namesake has been heard or has fallen silent, and takes the smallest silent one. That can leave a needless UNCERTAIN, and no wrong SAFE.

### An older copy of a state

It sent time that was covered, which counted twice.

| Option | |
|---|---|
| The site refuses a batch whose interval is covered | Good batches look so: a buffered flush, the first half of a split batch, a series that returns. And a killed `tail` has saved its coverage only within 5 s |
| The site counts bytes, and `tail` skips as many | Exact for one log. But a machine that goes back to a snapshot takes its logs along, and would skip new lines in silence |
| **The shipper asks at its start for the last batch's number** | If that is later than its own, `scrape` drops its counters, and `tail` skips by its lines' times. Both leave a hole, and the site's write path has no new case |

### Retiring a source

Its hole used to stay, so a held page and `source_down` outlasted the command by nearly a window. Its holes now go with it, as a retired site's last word does.

### Malformed and late lines

"While they outnumber the records in a source's last 10 s" alone blinds a site for two strays a second between batches that come every 15 s, and for one bad line at night.
Weighing them against the last good batch alone [had let one large batch hide a change of format for 52 s](bugs/strays-beside-rare-batches-blind-a-site.md). So that batch counts as 30 to 1,000 records.
That and the 40% which stops a flap are two constants that the design meant to remove, and that stay.

### The central list

| Option | Cost in a calm fleet | |
|---|---|---|
| The list in a site's first report to each leader | none | About a megabyte at each takeover, when the line is busiest |
| The list in the store's log | none | Each claim restates it, and must fit one request |
| **A digest in each report, the list on demand, and a note in the store** | 6 bytes a report, of about 135 with its packet | No status rests on it. A wiped site is UNCERTAIN for a window anyway, which is time enough to hand the list back |

The question travels as one of `explain` does, under the id 0, so a standby of b222729a relays it.

### The past before the first input

A gap for it would have to be unseen, which lets one new site make a comparison with last week UNCERTAIN for a week, or refused, which forbids nothing.
So each report says since when the site has input, for as long as a rule looks further back, and the leader takes the earliest.

## What it costs on the wire

800 sites of `safezone local` had 30 sources each, and steady input for one calm rule over an hour. Each source sent a batch a minute. We read the coordinator's `safezone_link_bytes_total` over 120 s.

| | Reports | Bytes | A report, with 126 for its packet |
|---|--:|--:|--:|
| No names | 11,200 | 156,868 | 140.0 |
| 24,000 sources, all listed as `up` | 10,417 | 200,148 | 145.2, or +3.7% |

Both have a report every 9 s, and differ only in where the 120 s fell. Four sites had given +3.3%.

Our first run had 64,000 reports. Its sources joined one at a time, so that every site's list changed at every beat for a minute. Each change costs four messages, which spent the leader's budget, and the rule was pushed for minutes afterward.
That is the budget's bound at work, and such a fleet is not calm. A changed list could wait for the heartbeat, at the price of a later ticket. That was not tried.

## The oracle

`gaps_lack_exactly_what_the_sources_have_not_delivered` keeps a bit for each tick that each of five uneven sources has delivered. It pauses and restarts them, with and without their state,
and pauses and kills the site. At every tick it compares whether a rule may be SAFE, exactly, and how much the window lacks, to within 4% and 0.3 s, since shares come from eight buckets.
`SEEDS=N` runs more than 40 seeds.

## In the simulator

`safezone-lab sim --sources` gives each simulated site the real `Sources`, with their file and the leader's questions. Even seeds have input with no name, and odd ones ten sources, whose batches `--backlogs` holds back.
The checker is told by other code when a site must be blind, and when it may be. It is off in the other kinds, since the saved plans were shrunk without it.
Its first failure, seed 19, was the checker's, which did not know that `source_down` can hide a recovery as `late_records` does.

At 8902c383, 150 plain seeds from 1,000 had no failure. Of 200 seeds from 100 with `--backlogs`, two failed, and so did two of the first 100 with `--still`.

| Seed | |
|---|---|
| 215 with `--backlogs` | The late records of a site were most of one source's, which the checker had not been told. That is mended |
| 245 with `--backlogs` | A page was held for a site that could not be what kept it open, also without `--sources`. Its plan passes after later changes to the pages, and was not traced |
| 23 and 39 with `--still` | A page ends and comes again. In both, a site goes on maintenance. In 39 it had just restarted and its sources lagged, and rule 8 dropped its last word. That rule now drops it at once only for a site that is missing, and both plans pass |

## What real processes showed

[`shippers.rs`](../crates/safezone/tests/fleet/shippers.rs) pauses, kills and restarts sites, `tail`s and `scrape`s at random under steady traffic, and wants no page. `SEED` and `FAULTS` choose another run.

- **A backlog read as a surge.** Seeds 3 and 4 failed: a site's steady 1,200 records in 12 s read up to 1,352. A backlog came in batches of 2 s, each dated by its end, and one under 2 s old was dated now.
  So up to 2 s of records stayed in the window too long. A named batch is now dated by its own time from half a second on, and a shipper cuts a young backlog into half seconds.
- **A restart forbade SAFE for input with no name.** Only a growing hole was marked as nameless, so `checks/promises.py` saw `source_down` once the hole had closed. Both are marked now.

## Tests that failed by chance

We ran the 25 fleet tests of sources, `tail` and `scrape` ten times each, up to 45 at once on three cores, and the five of `shippers.rs` twice. One run failed.
The test behind nginx rotated its log to `access.log.700`, which is no usual name. A starved `tail` that never saw such a file reported a loss, as it must. At 30 at once it failed 13 of 60 runs, and with usual names none of 60.
By reading, the test of a shipper that backs off stopped shipping while it asked for the incidents, so a slow answer would have let the total truly fall. It now ships on.

## Where each condition stands

These are the aims that were set for the sources and the connectors. A figure that is marked *earlier* was not measured again at c92a65e0 or just before it.

| Sources | Figure | |
|---|---|---|
| 1. Each row of SOURCES and TIME is gone, a bias, or a known issue with an attempt | Of 31 rows, 24 are gone. Rows 38, 58, 96, 98, 104 and 105 are biases in whole or in part. [Row 103](bugs/slewing-clock-makes-a-healthy-site-missing.md) is still known: such a site is not SAFE for 4 s of 100, down from 57, and a leader is not mended | Met |
| 2. The review's section 12 is closed, and the older ones still are | 3 of 3. The buffered log was closed in 24 of 24 further runs. Of the older sections, the 37 cases on shippers, imports, seeds and clocks were run, and are closed | Met, as far as was run |
| 3. Real shippers under seeded faults | The five tests of `shippers.rs` passed twice each | Met |
| 4. One dead server of 30, and the bytes of 24,000 sources | Its fleet test passed 11 times of 11. At 800 real sites a report takes 3.7% more, for a limit of 10% | Met |
| 5. `audit` and the oracle, and a site's processor time | 60 fresh seeds of `--backlogs --sources` had no failure, nor had the fleet tests of backlogs. `site_cost.py` gave +3% *earlier*, for a limit of 10%. With every batch old it gave +14%, and [a development build](dated-batches.md#what-it-costs) now takes 14% less on that input | Met |
| 6. A backtest of a gigabyte, and the demo | 993 MB in 68 MB, *earlier*. The review's script is closed. The demo was not run again | Met, but for that |

| Connectors | Figure | |
|---|---|---|
| 1. The review's section 14 is closed, and the older ones still are | 16 of 16, and the same 37 | Met, as far as was run |
| 2. Each row of CONNECTORS is gone or a bias | Of 16 rows, 12 are gone. Rows 17, 24, 25 and 71 are biases | Met |
| 3. The import | No difference from promtool in 2,000 fresh cases, and 37 of 41 public alerts, or 90% for an aim of 85%. Both are *earlier*, and that sample is [an easier one](import-of-vectors.md#evidence) | Met |
| 4. Every way of rotating, under kills | The seeded test's 200 seeds pass, and the real logrotate passed ten times. 8,200 seeds passed *earlier* | Met |
| 5. Fewer guesses, and no more than 3,487 lines | Five guesses are gone. There are 4,309 lines, and [removing every remaining guess](connectors.md#what-it-cost) would leave about 3,800 | **Missed** |

Four rows of other causes had had no attempt either. [Row 35](bugs/upgrade-beside-an-absent-site-pages.md) is fixed, and so is [a missed edit of `weight_field`](bugs/old-seed-file-weighs-records-otherwise.md).
[Row 41](bugs/standby-alertmanager-pages-again-and-never-resolves.md) is narrowed and partly a bias. [Row 107](bugs/finer-steps-are-in-doubt.md) stays, with the measured cost of its fix.
The seeds 9300019 and 9300059 of `--still --sources` and 9300058 of `--never-whole --sources` pass, by the changes to rules 6 and 8 of [the nine](nine-rules.md).
