# On a narrow line, statuses are late after a takeover or a site's return

**Open** for a rule's start, and for a standby that has no mirror yet. With [the mirror](../mirror.md), the last three plans below passed under 300 timings each, and have lost their marks.
So have `30019470` and five others, at `32091c4a`. There `flooded-leader-on-a-narrower-line` failed under its 76th timing, and `flooded-leader-is-late-past-a-lease` under its 130th. These fail too:

| | What happens | Not tried |
|---|---|---|
| `7300047-tables`, first under its 50th timing at `2fad6a0f` | A leader with no mirror needs 84 kB over a line of 90 kB/s, and a key fires 0.1 s late | Pacing by the line's measured speed |
| `lone-coordinator-restarts-on-a-narrow-line`, first under its 173rd there | After a second's wait, 20 kB must cross 39 kB/s. A recovery is 0.2 s late, which the checker calls wrong under a lease of 3 s | It could ask the sites during that second |
| Seed 2000004974 | At a cold start, 290 kB must cross a line of 149 kB/s, and the leader is cut off before they have. 2,000 keys fire up to 1.6 s late. That is nearly all the lateness under loss in [a sweep](../wrong-seeds.md#the-earlier-sweeps) | Two rules could share their keys' ids |

At `8ebd7f20` those two flooded plans passed under 300 timings, and lost their marks. `7300047-tables` failed under 2 of 300, and `lone-coordinator-restarts-on-a-narrow-line` under 9.
Any change to the messages picks other timings, so CI seldom shows either. `leader-with-no-mirror-on-a-narrower-line` and `lone-coordinator-restarts-on-a-narrower-line` are the same plans on half the line.
Each failed under all of 24 timings, and is expected to.

At `59d67a28`, `lone-coordinator-restarts-on-a-narrow-line` passed under 300 timings, and lost its mark. `7300047-tables` failed under 2 of 175, and one of those is now among its own, until the messages change again.
Under the other, with `seed = 7300196`, it does worse than its mark allows: a key is UNCERTAIN for missing sites while FIRING is owed, which the checker calls wrong for 467 ms. That one is not traced. Shrunk, it is the known failure `7300196-tables`.

[The ledger](../ledger.md) sent 7 bytes for a key whatever its name. Regular names had compressed better than that, so four plans failed from then until the mirror:

| Plan | Line | How late |
|---|---|---|
| `30019470` | full for 1.8 s at the first start | 0.07 s, under one timing |
| `takeover-restates-a-crowd-first` | 1.5 Mbit/s, 5 sites of 1,000 debts | 0.3 s. The first update no longer fits a packet, so it takes one more round trip |
| `flooded-leader`, `seed-840` | 1.2 Mbit/s, 24 sites of 1,000 debts under two rules | 3.1 s. The first updates take 345 kB, and a second takeover begins them again |

The rest of this page is about the streams of names.

Found by the simulator, in the plan `flooded-leader`, and then taken up by the outside review of `010f926` with more plans.

**How it shows.** The line into the coordinator is narrow beside what the sites have to say of their keys: 1,000 failing keys at each of 24 sites on 1.2 Mbit/s, or names of 1,000 bytes on 0.3 to 2.8 Mbit/s.
A keyed rule is then about 0.5 s late.

**Cause.** A new leader trusts nothing of the old one's, and a site that returns starts a new stream. So every exception is spelled out again before any key of the rule is judged. The leader's window
for fetching also starts at 8.4 kB and doubles with each round trip, which takes a second at 200 ms.

| Plan | Bytes | Time on the line | Time from the announcement to the deadline |
|---|--:|--:|--:|
| `seed-840`, `flooded-leader` | 131 kB | 0.9 s | 1.45 s, of which the first fetch, a query and a commit take about 0.6 s |
| `failover-on-a-full-line` | 246 kB | 0.7 s | 1.65 s |
| `stream-start-overfills-a-narrow-line` | 13 kB | 0.3 s | 1.85 s |

So the first needs fewer bytes. In the other two the bytes would fit, for a leader that knew the line's speed beforehand. It does not, and TCP loses packets once a burst is over 100 ms of the line.

**What is fixed.** A part that the leader fetches is now compressed with DEFLATE, if that halves it. Names had shared only their first 62 bytes with their neighbours, and sums and floors nothing.
The four plans above and `takeover-restates-a-crowd-first` now pass. Each but `seed-840`, which is `flooded-leader` with other timings, was run under 20 timings: before, the three in the table failed under 20, 10 and 10.
Their names are regular, as numbered customers, hosts and paths are. A list of paths becomes less than a quarter as long. Random ids gain nothing.

**Review.** The plans were then run under 300 timings. Three of them never failed. `flooded-leader`, and so `seed-840`, failed under one, which is saved as the known failure `flooded-leader-rarely-doubts-too-long`.
A site that was cut off one way has returned, the line is full for 1.8 s, and the rule stays UNCERTAIN for 31 ms too long. The checker calls that wrong, because it comes a lease after the fault. No fix was tried.

**Cost.** A site keeps the bytes of each part that it has announced, and compresses them once. A compressed part is padded to a sixteenth of its length, which bounds the work that a hostile site can cause.
Only a leader that speaks wire version 6 is sent one.

**What was tried for random names, and failed.**

- *A window that also counts half of what is in transit*, so that far sites can fill the line. It reached 60 kB in place of 33 kB, but packets were lost and TCP slowed down. `failover-on-a-full-line` was late under the same 10 of 20 timings.
- *A first fetch of 4.2 kB in place of 8.4 kB.* On 312 kbit/s even that overflows the queue, and there are more round trips. `stream-start-overfills-a-narrow-line` then failed under all 20 timings.
- *Every key's age in the start of a stream* made `seed-840` worse.

**Not tried.** Standbys could keep the streams' names, which would mend a takeover and not a site's return. A rule could be judged from an update's most urgent keys before the rest have come.

**Tests.** The five plans, and the tests in `message/keyed/piece.rs`. `failover-on-a-full-line-with-random-names` and `stream-start-overfills-a-narrow-line-with-random-names` are expected to fail.
The simulator now draws long names with random letters, so that they fill its lines as they did before.

So are `flooded-leader-with-random-names` and `takeover-restates-a-crowd-first-with-random-names`, whose names have 18 bytes in place of about 9. The second is 0.3 s late. The first is over 2 s late, and the checker calls that wrong
where it comes a lease after any fault. So compression hid these failures, and did not remove their cause.

A new leader also called healthy sites missing while its line was full. That line was full of [reminders](reminders-fill-the-line.md), and not of names, which is fixed.

`restarted-site-waits-for-the-next-beat`, in which a keyed rule is whole only at the next beat after a site's restart, passes under its own timings. Its timing 106 is saved unchanged as `restarted-site-with-regular-names-is-whole-in-time`.
With random names it is `restarted-site-is-whole-only-at-the-next-beat`, which failed [for another reason](query-overtakes-its-names.md), and is fixed.

**Review.** A hostile site [could stop the leader with its parts](fetched-parts-stop-the-leader.md), which is fixed. By reading, a standby of the last release is harmless: an order that passes through it turns compression off,
it relays pieces unread, and a part keeps the bytes in which it was first announced. Those five plans pass only because their names compress, as said above. All now have twins with random names, but for `seed-840`, which would have the same one as `flooded-leader`.
23 other saved plans had long names of dots, and so no longer filled their lines. They now have random letters, and still pass.

**The plan that is wrong.** In `flooded-leader-with-random-names` two rules each name 1,000 keys at 24 sites. A new leader fetches about 650 kB, at 110 kB/s on a line of 149 kB/s. So no order or window of fetching can keep the 3 s,
and only fewer bytes can. Leaders there follow each other within 6 s, and the second rule has no status for 11 s. Two keys that were due to recover meanwhile start their `keep_firing_for` again, and are FIRING when they should be SAFE.
Sites then go missing by turns until the run ends, so those keys never recover, and the checker counts 43 s. Its mark had also allowed a wrong partial finding and a wrong status past a lease. Under 12 timings those were only late, and the mark now allows no more.

Compressing every part that this makes an eighth shorter, and not only those that it halves, was built and tried, since random letters and digits take six bits in eight. The plan was wrong for 11.1 s in place of 11.7,
and the other three with random names failed under the same timings as before. It was not kept, since it costs the leader time in every storm. What is left is to name a key once for all rules and sites, which is a new protocol.

**No fix mended `flooded-leader-rarely-doubts-too-long`.** It already passed at `2495329b`, the first build that was tried after it was saved, so only the simulator's dice had moved. Some 460 other timings have passed since,
which says little of a failure that came once in 300, so it keeps its mark. At `e27d5a00` it failed again under timing 48, which is now its own: the line is full for 1.8 s, and a key fires 175 ms late. On a line of 900 kbit/s in place of 1,192 the same plan is 0.4 s late under one timing in six. That is the known failure `flooded-leader-on-a-narrower-line`.

At `b7264784` the dice had moved again, and both passed. The first also passed under 298 other timings, so it now shows nothing. The narrower line failed under three of 130: it was 54 and 326 ms late, and once 0.9 s late beyond a lease,
which the checker calls wrong. It is saved with the second of those. `flooded-leader-is-late-past-a-lease` shows the wrong answer.

**Since the ledger: stating everything twice.** Under a rule that fires on silence, a leader with no mirror learnt only from a site's first update that it had few keys, and then began its stream again to have them all pushed.
In a variation of `7300047-tables` that was 72 kB and then 84 kB, on 90 kB/s. The store now lists those sites. Of 24 variations of `4001005362-tables`, 9 were wrong and 6 late, and now 2 and 1 are. Of 24 of `7300047-tables`, 2 were late and now 3 are.
Guessing from the size of the announced update was not built, since a wrong guess has a large site push every key. Nor was switching a few sites in each round, which leaves the others without stand-ins. A new rule still states everything twice.

`lone-coordinator-restarts-on-a-narrow-line` is one of those that were left, and was 25 ms late. The coordinator waits a second before it leads, and then 20 kB take 1.5 s on 39 kB/s, since its first window overflows the line's queue.

**So a small fleet's first window is now spread over a round trip.** That was judged on 80 variations of five plans with narrow lines, with the deadline after a fault 0.6 s shorter.

| That window | Late runs | Their lateness, in all |
|---|--:|--:|
| At once | 25 | 10.0 s |
| Spread | 16 | 7.6 s |

It has a price on a fast line: twelve sites that are 100 ms away take 600 ms for 7 kB each, in place of 330. So it is done only until a term's line has gone 3 s without being slow, for under 24 sites, and for no more bytes than could be in time on a narrow line.
Letting a stream's last bytes go with the grant before, to save their round trip, was worse: of 50 variations 22 were late in place of 15, by 30 s in all in place of 6.

There has been no time to try pacing by the line, or sharing ids between rules.
