# The last wrong answers

**The problem.** At f6a0d66, 8 of 150,000 fresh seeds gave a wrong answer, and about twenty older seeds had not been traced. [The earlier census](triage.md) had taken the large classes.
What was left had one or two seeds for each cause.

**The method** was the same: shrink, find the rule that was missing, keep the plan, and sweep fresh seeds again. Sweeps of 100,000 seeds under each policy were needed to find the next cause.

## What was missing in the product

| What happened | Seed | The rule that was missing |
|---|---|---|
| `keep_firing_for` began again after a failover | 43015982 | A new leader looks back 3 s for any wait of a plain rule, and not only for `for`. Those ticks serve only the wait |
| A wait went on over a dip | 45245047 | A judged tick that floors did not prove is cut, even if the next has come. This uses the same look back |
| `pending_since_tick` was untrue | 41203567 | Only a cut starts a wait, since a lost report can undo a proof |
| A page resolved 1 s after a failure of 10 s | the outside check | A partial finding that is back does not count towards `keep_firing_for`, as it does not towards `for` |
| A page resolved between the limit and `recover_at` | 32500702 | A firing alert judges a partial finding by its own limit |
| A wait was dated back to when a site was away for maintenance | 41038190, 51029184 | It starts no earlier than that site's return. The read lease tells the next leader |
| A new leader skipped the start of a key's wait | 48434714 | Open keys are cut before a whole cut of a later tick |
| Keys that fail read SAFE for a moment | 50292217 | A closed round takes a stream only once that has caught up. A start that is sent again is of an earlier tick |
| A site that had returned went missing every 1.4 s | 45056841 | A leader that drops a stream asks for a new one, and no start is sent again after 30 s |
| A rule had no read lease for as long as a storm lasted | 47004242 | The first statuses wait until each key has had its turn, and not for a moment when all are settled |
| Keys stayed unwatched long after a flood | 43228349, 43207118, 45045371 | A key with no records gives its room back, at the site and at the leader |
| An old customer lost its turn to a flood after a takeover or an edit | 44208014, 30004976 | Keys take turns by the site that has their records. An earlier leader's directive gives no priority |
| Keys that were waiting to recover starved the others | 50061303 | Floors keep such a wait going, so it takes no room in queries |
| A blind rule was SAFE for a moment | 45124375, 47309547 | Blindness is handed on through an edit and a takeover |
| A key of another region was UNCERTAIN for a few milliseconds | 45021314 | A replica waits for the view that speaks of the rule's last change. That removed its two guesses at what the view would say |
| No wait could start for 22 minutes | 44240361 | A fleet that is dated in the future is stored again |
| A restarted site was called a duplicate | 51011050 | A report that was held up says nothing against a process that is known only from the store |
| A site stayed missing after a lone coordinator's clock had stepped back | 52013162 | No time is set by a wall clock that is behind the store |
| A slow new leader started its pager again and again | the outside check | The pager looks whether it leads before it looks at the time |
| A second incident paged nobody | the outside check | A partial finding that a new leader restates still counts for a turn |

[The election](election.md) and [the late seeds](late-seeds.md) have the causes that lay there.

## Choices

**A site that is back from maintenance.** The value over all sites had been across for all of `for`, so the page was not false, and the checker could have allowed it.
But the statuses of those ticks had left the site out. Refusing the ticks costs a rule with a short `for` at most 3 s. A slow rule still takes them, since each return would put its alerts off by all of `for`.

**Asking for a new stream.** An order said `have = 0` both when a start was on its way and when the leader had thrown the stream away. A site could tell those apart by the tick that is asked for,
but a slow transfer would then start again at every beat. So the leader says which it is.

**Room for dead keys.** Retrying a refused stream with a growing pause needs no count of keys, but it ends the doubt as long after the flood as the flood lasted. So the leader counts what a new start would need.

## Where the checker was wrong

Each of these excuses something that was not excused before, and was [reviewed](independent-check.md). The checker also became stricter: about `keep_firing_for` while a site is missing, about an alert's
first change after a rollback, and about a slow rule once a silent site is heard.

| It asked for | Seed |
|---|---|
| The page of a removed rule to stay open, when it was added again before any coordinator ran | 44230603 |
| SAFE from a rule whose new region had only records without keys | 30004976 |
| An earlier recovery to hold by a `recover_at` that came with a later edit | 48237116 |
| A true `pending_since_tick` while a clone passed for a site that could not be heard | 48038639 |
| A page to resolve at a SAFE that no coordinator could read before the next change | 50220091, 51285215 |
| One value of a cut that either a site or its clone could have given | 48082344 |

## Wrong guesses

- **That two small mends were safe because their own plans passed.** With them, 144 of 300,000 seeds failed, where 11 had before. One left a wait uncut if it ended at a judged tick, and the other resolved a page over other sites.
  Neither showed in the 3,000 seeds that were run before they landed.
- **That the early resolve of 32500702 was only about `recover_at`.** The outside check found the wider fault under it, which the checker had allowed too.
- **That a site's return from maintenance needed no word to the next leader.** That gap was about 1 seed in 100,000.
- **That a sweep with no failing seed had passed.** Each one of 2,000 seeds or more exited with an error, since it waited for a report too large for its link, which no site can send any more.
- **That a sweep which did not end had hung in the product.** The generator had let a tiny site surge to billions of records.

## The sweeps

`safezone-lab sim --seeds A..B --policy P`, on fresh seeds, as they first came out. The checker changed between the rows.

| Seeds with a wrong answer | Seeds under each policy | shipped | none | random | Only late, shipped |
|---|--:|--:|--:|--:|--:|
| f6a0d66 | 50,016 | 6 | 1 | 1 | 44 |
| 70c025d | 50,016 | 2 | 1 | 1 | 25 |
| fae844a | 100,800 (random: 96,600) | 7 | 2 | 2 | 53 |
| ca69d0f | 100,800 | not run | 5 | 2 | |
| be516c5 | 100,000 | 32 | 41 | 71 | 22 |
| d46a5e4 | 76,800 | 2 | 1 | 4 | 23 |
| **72d823e**, from seeds 53000000, 53100000 and 53200000 | 50,000 | **3** | **2** | **0** | **15** |

At 72d823e, 123 of 182,517 changes were late under loss, key by key. Lateness was excused for 6.5% of the time, where it had been 5.1% before only a majority could lead.

## What still fails

Each sweep finds a few causes that no earlier one did, so the rate has stayed near 1 in 30,000.

| Class | Seeds | What is known |
|---|---|---|
| A clone passes for a site whose disk hangs, under loss and cut links | 52466057 (random) | A status rests on the clone's shorter log. Shrunk to six faults, and not traced |
| With tiny queries, a key that was given up fires for too long | 52473336 (random) | Probably as 50061303, but floors cannot keep a wait going under `recover_at` |
| A silent key that a site had turned away is SAFE after an edit | 52450428 (random) | Probably the checker goes by the edited bounds. Not confirmed |
| A new leader leaves out a site that has leave and has just returned, under loss | 51213563 (none) | The site has 0.35 s, and one packet is lost |
| A blind rule's key is SAFE for one poll as one site is added and another retired | 53131976 (none) | Probably blindness ends with the site that it names, before another's report is counted |
| The checker holds a blind recovery to a `keep_firing_for` that came with a later edit | 52442577 (random), 52219416 (none) | The complaint is false. Its mend in 72d823e also passed a falsified record, and was taken back. The last sweep ran with that mend |
| An epoch goes backward | 53106178 (none) | The store, the only coordinator and the only site have all forgotten the term, and the clock is 20 days behind. Promise 3 assumes otherwise, and the checker does not excuse it |
| With tiny bounds, a key does not fire after the store has gone backward | 53030267 | Shrunk to that one fault, and not traced |
| Lost input is reported for too long | 51080021, 52066112, 53000699, 53008797 | In the first, the store and the only coordinator forget that it had been noticed. The others were not traced |
| A lease runs from a clone's last message | 51063004 | No design could know. The checker does not excuse it |
| State is larger than the line | 42133672 (random), `flooded-leader` | Wrong under about one timing in twenty. A new leader would have to move less |

On real processes, [a flood of 25,000 keys that fire](pages-on-a-bad-day.md) still delays other rules' pages by seconds, and [the last outside check](independent-check.md) did not pass.
