# Rare seeds give a wrong page or status

**Open.** [The latest sweeps](../wrong-seeds.md#the-sweeps-of-record) found the first six, and denser seeds the rest. Each is saved as a known failure. None is shrunk, and some may be the judge's mistakes.

| Plan | What happens | What is known |
|---|---|---|
| `7700010812` | A page resolves, and comes again within 0.3 s | A lone coordinator's store has gone backward more than once. By reading, the fault is the simulator's: its pager is not told of a cold start, as the real one is, and takes the jump of versions for a missed edit |
| `7701007414-tables` | A rule says for 8 s too long that input was lost | Two more processes had its site's name, across a takeover. The leader remembers only one rival. Letting a third inherit that one's links did not mend it |
| `7704016222-successions` | Keys fire 1.1 s late, a lease after a takeover | The round waits for one site. The leader's inbox has only 102 bytes |
| `small-part-of-a-wide-failure-holds-its-page` | A page stays open 3.8 s too long | A missing site had 9% of the failure, which is over a tenth of the limit |
| `held-incident-ends-after-a-time-with-no-value` | Under some timings a held incident ends without its `keep_firing_for` | A recovery stays complete through whole cuts that have no value |

[Others](state-outgrows-the-line.md) are late past a lease on a full line. Seed 7700010338, in which 1,008 changes are up to 175 ms late under loss, took its sweep over the 1% that may be. It was not traced.

What earlier sweeps left had these causes, and [those](../wrong-seeds.md#causes-in-the-product). Printing both values, the movers and the stand-ins at each round showed each in minutes.

## In the product

| Plan | The cause | The rule now |
|---|---|---|
| `5509100945-successions` | A key was taken to have just found room, although it had had a whole cut at the round before | Such a key has had room |
| `7701008330-tables`, `7701005756-tables`, `5509101885-dense` | One site's word of a restore is never stored, so each later leader doubted incidents that had opened since | Such a restore has a date: the end of its lost epochs |
| `total-falls-with-a-site-that-has-left`, `7701004259-tables` | The fall of a site that had since left shrank another missing site's last sums | Without keys, a site leaves those totals with what it had when the other left |
| `refusal-leaves-a-ratio-with-no-value`, `5509100317-dense` | A key with no value counted as back while a site refused records | That site holds the page |
| `5509100962-dense` | A silent key was forgotten while a site that had a record of it was dark | Any site that left during the incident holds a forgotten key's page for a lease |
| `stand-in-lacks-records-that-were-refused`, `refusing-site-stops-holding-a-page` | The stand-in of a site that refuses records is a guess built on a guess, and a rounding took the value back | A site with a tenth of the blame holds for as long as it refuses |
| `absence-replaces-the-sums-before-a-refusal` | A site's later absence replaced its sums from before a refusal | Failing sums from before a refusal hold a page until that has left the window |
| `refused-records-keep-a-wait-going` | That guess counted toward a wait of `for` once its site went missing | It only ever holds an incident |
| `new-disk-is-stretched-over-a-new-key` | Four records on a new disk were stretched to 706, and hid a failure | What is left of a window that was mostly lost is never stretched |
| `old-disk-counts-again-at-each-absence` | A loss has no known start, so each departure added the last stand-in to sums that lacked little | Filling a lost window adds no more records than the site had |
| `3053240`, under 10 of 24 timings | A key's wait lapsed while its only site was missing for 3 s | Its last sums keep it going |
| `old-disk-ends-an-incident`, `chief-site-stops-holding-a-key-with-no-records` | For a key with too few records, an empty list of unheard sites took the place of its chief movers | Either list holds. And what is left of a window that was mostly lost is no stand-in |
| `held-incident-does-not-resume`, `held-finding-is-lost-at-a-takeover` | That a held incident's finding was across again was only in the leader's memory | It is stored |
| `holder-is-relabelled-away` | A holder that no longer counted never returned, so its incident never resumed | The first cut without it counts as its return |
| `refused-incident-fires-again-after-an-absence` | A site's absence started `keep_firing_for` again, although the counted value had long recovered | A recovery that is complete stays so while the data at hand are back |
| `takeover-ends-an-incident-without-its-site` | The site had been failing since before the cut that blame was measured from | [Sites that fail now are stored too](moved-failure-resolves-with-the-leader.md) |
| `few-sites-fall-and-page-for-all` | Sites with a sixth of a total fell silent, and the dark ones were presumed to have fallen with them | The sites at hand must have had half of it |
| `short-window-drains-before-lateness-grows` | A site reports lateness as it begins, and next after 5 s. The leader's gap stood still meanwhile | Such a gap runs on for up to 10 s |
| `flapping-site-leaves-no-finding` | An old cut was judged again, and left the alert with none. No other was asked for | A plain rule with no cut asks for one |
| `name-is-asked-of-a-site-with-no-records` | A key's name was asked six times of a site that had only a row of zeros for it. Then every key was in doubt | It is asked where the key has records |
| `added-holder-swallows-the-next-failure` | Each new holder started again the time in which a crossing counts as a relapse | That runs from when the incident was first held |
| `excused-holder-swallows-the-next-failure`, `excused-holder-meets-a-takeover` | The fix for `holder-is-relabelled-away` also resumed an incident whose holder was only excused | A new site must have come too, and the holder must have left the rule |
| `silent-key-is-known-only-to-a-dark-site` | A site that states only some keys was taken not to know the others | It may know any |
| `900017372` | A restatement was asked for like the end of a wait. A key that floors prove was never cut for it, and held up the true ends | A stale key takes no proof |
| `leaders-in-a-row-stall-on-the-same-commit` | One commit took the store over 700 ms, so its leader was replaced. 64 leaders in a row then sent the same one | A term that follows a short one starts with small commits. Starting every term so would cost a distant store three more round trips in each storm |
| `4001004377-tables` | A chunk that overtook another by a faster route was dropped, and asked for again after 700 ms, twice | A stream keeps such chunks |
| `restarted-site-is-awaited-from-when-it-is-believed`, `2001004103-tables` | The second for a restarted site's first records began only once the leader believed the process, a second after its start | It runs from the start |
| `4000017662`, `4010007704` | The simulator's pager read any replica's history, and was never told of a gap. So it skipped changes that only a restarted standby lacked | It reads as the coordinator's does. That showed that a store which has gone backward passed for a gap, which resolves pages, and it no longer does |
| `poller-misses-a-change-that-was-rolled-back` | The simulated poller booked a calm key's answer under that key's last change in the replica's history, which lacked a later one | It books no change that is older than one which it has had, unless the answer itself is |
| `refusal-shrinks-a-missing-sites-part` | A total fell because one site turned its records away, and a missing site was presumed to have fallen as much | Refused records count as come, in measuring that fall |
| `site-is-added-on-a-wrong-clock` | A lone coordinator whose clock was six days ahead added a site. No wait of `for` could start before that date, so failing keys stayed SAFE | A date in the fleet's record counts as now at the latest. Nobody has tested the same bound on a maintenance |
| `presumed-time-outlives-its-wall-clock` | A lone coordinator started on a clock that was six days ahead, and heard nobody. The clock was put right. A site that had just started lost the tie with that clock, and the whole fleet took the old, wrong time | Its own time wins such a tie only while its wall clock still shows it |
| `returned-site-shrinks-a-missing-sites-part` | The only site at hand had been away, and its empty window passed for a fall of the whole total | Such sites alone show no fall |
| A week on real processes | A total that fires `below` was blind for two minutes after each takeover, if any site was down | It pages once a total that was enough without those sites has halved. Filling in the mean of the others was not tried, since one site may have nearly all of it. Keyed totals still wait |

## In the judge

[The guarantees](../../docs/guarantees.md) list what each of these now allows.

| Plan, or seed | Its mistake |
|---|---|
| `minor-site-holds-a-page`, 830001443 | It measured blame only against earlier sums, which a leader does not have of a key. A site is now clear only if its absence changes little too |
| `checker-believed-clone-pages` | It never guessed the sums of a clone that is believed. Merging those with a lost disk's was a wrong first try, since it dropped the guess that has only the latter |
| `checker-incident-is-held-on-its-opening-cut` | It looked for the easing only after the page, and not on the cut that opened it |
| `silent-key-ends-while-its-site-is-missing` | It wanted a page kept open for a record that only a dark site had had |
| `clone-hides-late-records` | The simulator booked a clone's lateness under its host's number, which every region then owned |
| 843001220, 844000709 | It did not know that a disk from before a site's last start is in doubt, or that maintenance loses a site's last sums |
| 186, and 18 with `--never-whole` | It counted the two minutes from a site's silence, and not from when it was missing |
