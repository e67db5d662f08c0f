# Ending the wrong seeds

**The problem.** The goal is no wrong answer in 20,000 fresh seeds, nor in 10,000 with tables, nor in 5,000 each under no advice and random advice.
At `3df884b9`, 10 of about 8,400 fresh seeds were wrong, and 4 of about 3,300 with tables.

**The method.** Sweeps ran all the time on the newest build. Each wrong seed was traced, by printing the kernel's sums, sides and stand-ins at each round beside the checker's guesses, and saved as a plan.
Nearly every one had a cause of its own, so the count falls slowly. Only two causes had over two seeds each.

**A faster simulator** would have helped most, but its profile is flat. A seed takes about 0.35 s of a core. The allocator has 12% of that, the oracle 10% and the wire 6%, and no other function over 4%. Nothing was changed.

## The sweeps of record

Each ran once at `1fc27e84`, as `safezone-lab sim --seeds A..B`, on seeds that nobody had run. **The goal is missed in all.** [The bug's page](bugs/rare-wrong-pages.md) lists the seeds.

| Arguments | First seed | Seeds | Wrong | Only late | Crashed |
|---|--:|--:|--:|--:|--:|
| none | 2000000000 | 20,000 | 5 | 6 | 1 |
| `--tables` | 2001000000 | 10,000 | 6 | 8 | 0 |
| `--policy none` | 2002000000 | 5,000 | 1 | not judged | 0 |
| `--policy random` | 2003000000 | 5,000 | 4 | not judged | 0 |
| `--successions` | 2004000000 | 10,000 | 2 | 2 | 0 |

In the first, 2.8% of the changes under packet loss were late, counted key by key, where the guarantees allow 1%. All 2,063 were in eight runs. With at most ten for a run it was 0.2%.
The first 15,000 were run again with the changes of `4510a915`, but for that to the clocks. Four had 2,021 such changes, of 56,789, and loss is the cause of few. In 2000004974, 2,004 [waited for a narrow line](bugs/state-outgrows-the-line.md) at a cold start.
In 2000007353, with 14, a lone coordinator and its only site both restart on wrong clocks, so [the fleet's time](../docs/internals/time.md#when-most-clocks-are-wrong) stays 10.5 s behind. The other three were at most 0.2 s late, and were not traced.

The fall from about one seed in 900 to one in 4,000 comes from changes to the judge as well as to the product. Each row below mends one to five seeds.

## Causes in the product

| Plan | The cause | The rule now |
|---|---|---|
| `key-finds-room-in-an-interrupted-step` | A key left the read lease's list of unwatched keys as it was judged, a step before its FIRING was published. It was SAFE in between | The list does not shrink during an interrupted step |
| `takeover-dates-a-wait-before-its-row` | A new leader looked back at ticks from before a row's edit, and judged them by the new limit | Watermarks are stored with each edit of a table, and bound the look back. An edit waits for a monitor that is starting |
| `wait-begins-on-a-wrong-clock` | A wait that began on a clock which was a day ahead kept its key FIRING for that day | A new leader ends waits from the future |
| `new-site-ends-blindness` | A new site said nothing of a rule that it did not run yet, which counted as having a key | Such a site says nothing either way |
| `only-peers-know-of-a-rollback` | Only sites could witness a rollback, and all were missing. An ended incident paged again | A peer's later epoch is a witness too |
| `revised-round-lacks-a-present-site` | A round was judged again, without a site whose new stream began after it | Such a round is void |
| `brief-return-loses-a-stand-in` | A stand-in was dropped as its site returned, before that had sent any sums | Only a cut drops it |
| `old-disk-replaces-the-last-sums` | A site's first sums from an old disk took the place of its last good ones | They do not, until it knows of its loss. Keyed rules still lack this |
| `bystander-holds-a-total-after-a-takeover` | A few errors tipped a total that was only just back, so their site was stored as failing | It takes a tenth of the limit, or all of it if the site had left before the incident |
| `edit-adds-a-wait-to-a-held-incident` | The data at hand counted as recovered, although the alert had fired again on a whole cut | They then wait as long as the presumed value |
| `unknown-incident-is-found-not-across`, `edit-drops-a-wait-that-has-lost-sight` | A partial finding said "not across" of a value that was | It is null |
| `retired-site-ends-an-incident-in-the-past` | A new leader ended an incident on a tick from before its sites had changed | It ends none there |
| `key-waits-a-beat-for-first-records` | A cut that was put off was asked for again at the same tick, until the next round | It is asked for at a later one |
| `shorter-lease-makes-the-past-unknown` | The time between two rounds under the old lease counted as a gap under the new | It does not |
| `pause-as-the-store-is-first-read` | A pause was added to a wait that began after it, so nobody led for 4.6 s | The pause is counted first |

[Four more](bugs/rare-wrong-pages.md) were in the stand-ins of sites that refuse records or have lost a disk.

## Causes in the judge

A second reader checked these changes against [the guarantees](../docs/guarantees.md), and found two too wide. One was narrowed. For the other, the last row, the guarantees were changed.
The checker also became stricter: a takeover no longer lets a silent total wait.

| Plan, or seed | Its mistake |
|---|---|
| `checker-witness-has-an-unknown-part`, `checker-site-leaves-before-it-sends-every-key` | It did not know that a site with many keys, or under a new rule, sends only some. And it took a page after a SAFE for a repeat |
| `checker-site-keeps-a-total-across` | A site with most of a total was not at fault unless it was across by itself |
| `checker-site-left-failing-before-the-incident`, `checker-key-may-have-moved-to-an-unheard-site` | It cleared a site by sums that a takeover had lost |
| `checker-guesses-the-data-at-hand` | Its search missed the plainest guess, which is what is left of a lost disk |
| `checker-site-learns-a-rule-late` | It wanted a silent key remembered from before any leader could tell the site of the rule |
| `checker-refusal-starts-no-wait-again` | It started `keep_firing_for` again for records that never counted |
| `checker-disk-lacks-the-note-of-a-start` | The simulator dated a site's start before its disk had it |
| 1130001934 | A site that was leaving had to remember a silent key |
| 1140007906 | It missed a rollback between an incident's opening and its page |
| 1130005713 | It wanted a new page for a failure during the `keep_firing_for` of an incident that was not held. Cutting at every beat of that wait was the other option, and would cost a fleet two messages a beat for minutes |

## Wrong guesses

- `brief-return-loses-a-stand-in` was first blamed on the checker, which was changed for it. The seed still failed, and the change was undone.
- A running monitor was also made to end no incident on a tick from before an edit of its sites. It then served an old FIRING past its deadline, in seed 1171001610 with tables. That was undone, and the checker allows such a cut as it does for any site in doubt.
- Equal blame for sites that fail alike did not mend `checker-key-may-have-moved-to-an-unheard-site`, and was not kept.
- `new-site-ends-blindness` failed once more after both of its fixes, and has passed under ten timings since other changes moved the dice. So a third cause may be left.
