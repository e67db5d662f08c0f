# Ending the wrong seeds

**The problem.** The goal is no wrong answer in 20,000 fresh seeds, nor in 10,000 with tables, nor in 5,000 each under no advice and random advice.
At `3df884b9`, 10 of about 8,400 fresh seeds were wrong, and 4 of about 3,300 with tables.

**The method.** Sweeps ran all the time on the newest build. Each wrong seed was traced, by printing the kernel's sums, sides and stand-ins at each round beside the checker's guesses, and saved as a plan.
Nearly every one had a cause of its own, so the count falls slowly. Only two causes had over two seeds each.

**A faster simulator** would have helped most, but its profile is flat. A seed takes about 0.35 s of a core. The allocator has 12% of that, the oracle 10% and the wire 6%, and no other function over 4%. A second profile, at 0.43 s a seed, was as flat. Nothing was changed.

## The sweeps of record

Each ran once at `83205b65`, as `safezone-lab sim --seeds A..B`, on seeds that nobody had run. Together they took 15 minutes on 26 cores. **The goal is met under bad advice, and missed in the other three.** [The bug's page](bugs/rare-wrong-pages.md) lists the seeds.

| Arguments | First seed | Seeds | Wrong | Only late | Crashed | Changes late under loss |
|---|--:|--:|--:|--:|--:|--:|
| none | 7700000000 | 20,000 | 1 | 3 | 0 | 1,024 of 72,350 |
| `--tables` | 7701000000 | 10,000 | 4 | 5 | 0 | 2 of 41,526 |
| `--policy none` | 7702000000 | 5,000 | 0 | not judged | 0 | 13 of 16,562 |
| `--policy random` | 7703000000 | 5,000 | 0 | not judged | 0 | 5 of 15,775 |
| `--successions` | 7704000000 | 20,000 | 1 | 1 | 0 | 13 of 92,789 |

That is 6 wrong where there were 12, which is too few to prove a fall, and the judge was corrected in between. With tables there is none.
The first sweep also misses the guarantee under loss: 1.4% of its changes were late, counted key by key. With at most ten for a run it is 0.1%. Seed 7700010338 has 1,008 of them, at most 175 ms late.
The last sweep also ends with a complaint that no run left a coordinator lost, which `--successions` never draws.

## Hunting with denser seeds

A third profile was as flat, and an incremental build, which takes 15 s after a change to the judge, ran as fast as a full one. So the gain had to come from the seeds.
These sweeps were stopped at each new build, so their sizes are estimates.

| Seeds, at about `32091c4a` | Run | Wrong | |
|---|--:|--:|---|
| `--like` over the 314 cheapest saved plans, with up to three more faults of any kind | 13,000 | 20 | Only two families: a mistake of the judge's, and lone coordinators on wrong clocks |
| Two to four sites with many absences and refusals | 5,000 | 1 | No better than `--tables` |
| The same with 24 keys that turn often under three rules, which is `--dense` | 25,000 | 30 | At 0.6 s a seed. With `--policy random`, about one in 450 |

So wrong pages go with the number of incidents that meet a fault, and not with the number of faults. Each find was traced from the kernel's sums and stand-ins at each round, which was quicker than shrinking it.
For the first time the causes repeated: a missing site that had only held a floor, an incident that only refused records held, and stored sums from before a site's return. [The incidents' journal](incidents.md) has the rules that replaced them.
After those, 28 of the first 31 finds passed under three timings, and about one dense seed in 2,500 was wrong. `--never-whole` then found more, at about one in 1,000.
Of the six seeds of record that are left, two have a lone coordinator and repeated rollbacks, and two have second processes. `--dense` draws neither more often, so hunt there next. These were the judge's or the simulator's:

| Plan | Its mistake |
|---|---|
| `4003003672-random-advice` | It took a site that lied about its term to be unheard, although cuts had it |
| `4004018281-successions` | With a site absent, it did not let a key be forgotten between two pages |
| `4003003457-random-advice` | It forgot that a new leader's last sums may be 10 s old |
| `checker-site-that-is-back-has-forgotten-a-key` | It held a site that was back to its sums from before an outage |
| `checker-restore-forgets-a-silent-key` | It wanted a page kept open for an incident that the store had lost, and a key that only a missing site knew |
| `checker-past-is-unknown-on-a-partial-cut` | It allowed `unknown_past` only if the whole value was across |
| `checker-held-recovery-meets-a-longer-wait` | It held a recovery that was complete to a later `keep_firing_for` |
| `forgotten-key-keeps-its-partial-page` | It refused a first page that a takeover had put off until its incident was held |
| `checker-only-a-longer-window-shows-a-key` | It wanted a key remembered that no rule at its site had ever seen |
| Dense seed 5030003084 | The end of a second refusal at one site also ended the first |

## The sweeps before that hunt

Each ran once at `2da8082a`, as `safezone-lab sim --seeds A..B`, on seeds that nobody had run.

| Arguments | First seed | Seeds | Wrong | Only late | Crashed | Changes late under loss |
|---|--:|--:|--:|--:|--:|--:|
| none | 4000000000 | 20,000 | 2 | 2 | 0 | 73 of 69,500 |
| `--tables` | 4001000000 | 10,000 | 4 | 2 | 0 | 3 of 38,797 |
| `--policy none` | 4002000000 | 5,000 | 1 | not judged | 0 | 12 of 18,579 |
| `--policy random` | 4003000000 | 5,000 | 2 | not judged | 0 | 2 of 14,412 |
| `--successions` | 4004000000 | 20,000 | 3 | 6 | 0 | 9 of 95,358 |

Three of those were mended afterward: 4000012611 and 4004010330, each a false SAFE, by `31a54783`, and 4002002084 in the judge. Another 20,000 at `31a54783`, from 4010000000, had 2 wrong and 5 only late. Part of the fall from the earlier sweeps comes from corrections of the judge.

## Causes that were found before those

| Plan | The cause | The rule now |
|---|---|---|
| `site-returns-between-a-querys-rounds` | A query's rounds were made while a site was missing, and judged over several steps. Once it was back, the last passed for whole, and a firing key was SAFE | A round is flawed if a site has returned since it was made |
| `2001002705-tables` | A lost site no longer bounded the read lease, while its rule's keys took several steps to turn UNCERTAIN | The rule is not served meanwhile |
| `2003001245-random-advice` | A new leader ignored a site's word that its records lack keys, since the site was an edit behind | Only the rules that it has yet to learn are unknown |
| `2004006623-successions` | That no incident ends before an edit was only in the leader's memory | It is stored |
| `2002001530-no-advice` | A site forgot four seconds of late records at its first good batch | A run of a second stays a gap |
| `refusal-drains-to-a-stand-in-of-nothing` | A site at fault stopped holding once its refusal was under half of the window | A refusal that was ever so wide holds until it has left |
| `edit-dates-a-wait-before-its-row` | After an edit of the lease, the new monitor judged 12 s of the past by a new row's limit | An edit of a table bounds every later look back |
| `new-disk-is-stretched-into-a-failure-elsewhere` | Without its only site a total was 0, which was stretched into a crossing | No young window is stretched to find a failure elsewhere |
| `first-round-outlives-its-names` | After quick edits a site gave no names for a first round. Its keys then counted as having had no room, for all of `for` | Such a round counts as filling. Why the site had no table was not traced |
| `2000016651` | A clock was set back between the taking of watermarks and their commit | They are bounded as they are sent |

[Blame and holders](incidents.md#two-rules-in-place-of-the-patches) account for most of the rest. These were the judge's:

| Plan | Its mistake |
|---|---|
| `2000001888`, `2001007703-tables`, `2004001561-successions` | It let a wait begin without a missing site, but not without one that had no room for the key |
| `2000017789` | It presumed the sums of a site that lied about its term, although the cut had that site |
| `2003002565-random-advice` | It compared ticks with the true time after most clocks had been wrong |
| `2003001191-random-advice` | It took a silence of under a second never to make a site missing |
| `2000016657` | A site whose last sums alone kept a total across was not at fault |
| `checker-drought-refuses-nothing` | It counted records as turned away while none came |
| `checker-holder-fails-again-before-it-is-cleared` | It took a holder's own relapse for a failure elsewhere |
| `checker-disk-is-lost-twice` | It took a second loss out of a cut that came before it |

Three first tries were too wide. Excusing any page whose cut lay ahead of it let a falsified page through, which a test caught. A second reader narrowed those for the liar and the drought.

**Variations.** `sim --like` moves a saved plan's faults and adds a restart. Of about 640 variations of 77 recent plans, 31 were wrong, against one fresh seed in 4,000.
But 29 of those repeated a failure that was still open. So it tells a fix from a lucky throw within a minute, and finds few new causes.
Eight of the plans above lost their marks by hand once their causes were mended, without the 300 timings of `--unmark`.

## The earlier sweeps

Each ran once at `1fc27e84`.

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
