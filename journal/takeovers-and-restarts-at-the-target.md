# Takeovers and restarts at the target

**The problem.** In [the third run at the target](where-the-time-goes-after-the-mends.md#what-stands-in-the-way-now), a new leader called 26 healthy sites missing, which ended every handed-over status. And while sites restarted, the rule with the 3 s deadline had no status for 41 of 85 s.

Neither showed in the simulator, whose sites take no time to answer. The first mends (`64173d97`) therefore came from reading. They also made the leader log what a site owed when it is given up.
A run at the target on those mends then showed the causes, and `ac4618de` mends them. **That run still had no status for up to 7.1 s after a kill, and collapsed in a longer rolling restart.** See [what is left](#what-is-left).

## Why healthy sites were called missing

**A site's first answer to a new leader can be too old to be believed.** That answer has the start of all ten streams, and a busy site takes over half a second to make it. A report that is over 700 ms old, from a process that the leader has yet to hear, was dropped with all its bytes.
A probe repeats a short chunk, which mended the slow rules' streams. The quick rule's chunk is longer, so it showed as a gap, and a leader whose line seems slow waits 700 ms before it asks for a gap again. The site's 1.4 s ran on meanwhile.
In the later run's step log, 205 sites stood still like this for 0.7 s, answered a probe, and delivered only after 268 further orders. The log does not name the dropped reports, so that first link is inferred from their times.

**A stream that began anew was late from the start of the round.** A slow round can be seconds old, so the site was given up in the same step. The new log line showed this in calm stretches too: "has waited 3484 ms for it. Its last report came 4 ms ago. Bytes: 0 received". Why those streams began anew was not traced.

| Mend | What it gains by itself, in its story in `takeovers.rs` |
|---|---|
| The largest answer that was too old is kept, and read with the first report that is believed. To a stream, it has only been overtaken | The rule has its own status as that report comes, and not a round trip and the gap's wait later |
| While a site's bytes are being fetched again, only its silence counts against it, as for large parts | A site that speaks, and whose bytes are lost for 1.8 s, is no longer missing |
| In a first round too, a probe of the last few sites repeats up to 4 KiB, if the stream goes on from the mirror | 480 ms to a status after a lost answer, against 560 |
| A stream that begins anew has its 1.4 s from then, once in a round | A site that restarts 3 s into a round is no longer missing |

To enter an unbelieved site's bytes at once was not built. A round could then close on a site that holds no lease, and whose log nobody has checked.

**A wrong guess.** The window for a resumed stream was suspected. A site that waits for room has announced over a packet, and was already judged only by its silence.

## A handed-over status outlasts a short absence

It used to end for good at any difference. It now lasts until its instant, and is served whenever the circumstances match. Once they have matched, only the doubts need stay the same: a status that is already UNCERTAIN goes on when one more site is missing, and names that site.
If the new leader has meanwhile been without doubt, it may have stored a SAFE, and so must have no doubt to go on. **No story fails without that guard**, since the leader's own status was always the later one.

**The model check then found an older defect.** With one site busy and another silent, a new leader stored a key as UNCERTAIN by its stored cut alone, before it had a round. The rule's inherited FIRING was served beside it for the rest of a lease. Such a key now waits for the first round (`618dd688`).
The model had missed it because both of its sites used to be given up at the same instant.

## Rounds while sites restart

    safezone-lab bench-failovers --seed 7511 --sites 200 --missing 2 --loss 3 --keys 2000 --busy 100 --firing 700 --restarts 4 --no-fault --cores 1 --message-us 700

This restarts four sites every 8 s while about 780 keys fire. **It does not make the rule lapse**, so it shows only which way a change goes. With 1,200 µs for a message the leader could not read its messages even before the restarts.
Each cell has the rounds of over a second among 50 in the restarts, and their median in ms. They come from a trace of each step that is not in the product.

| | Seed 7511 | 7512 | 7513 |
|---|--:|--:|--:|
| Before | 14, 740 | 11, 774 | 11, 738 |
| A restarted site is briefed at once, keys are restated less, and a site that returns is not asked for its word | **21, 948** | **23, 937** | 12, 682 |
| The first two, and a round that lacks only names waits for no other reply | 8, 678 | 6, 661 | 3, 682 |

The last row had no status for 0.18 s in one run, and no row had a wrong answer. The middle row had changes that were 11 ms late in one.

- **Briefing.** A new process knows no modes, so it opened every key that fires or that all others push. It is now told to push those as its stream begins. In a story with 3,000 firing keys, none opens, against all.
- **Restating.** Any return had every open incident restated, by a step of all sites. Now only those are whose last change lacked a site that is back. In a story that is no key, against 773.
- **Names.** Briefing alone made rounds slower. More keys stay pushed by every site, the leader forgets their names, and one that then crosses lacks only its name. The round took that as a reason to await every reply, and under loss the last takes 400 ms more. It now looks again when a name comes.
- **Not asking a returning site for its word** spared a round trip, and was wrong. A paused site has more to say than its last promise, and three stories had a false page or resolution. It is in `64173d97`, and `e57c106d` takes it out.

A stopped site's last sums were not built. Each wave still costs a round 0.7 s, or 1.4 s if no site has gone missing within a lease.

## The benchmark that missed its alerts

`bench-failovers --seed 9418 --runs 4 --keys 100000 --crossing 100 --busy 1500` had three runs that missed their alerts for over a lease. **That was the simulator's charge.** Its leader had one core, and a cold start of that workload takes 3.8 million statements, at 2 µs each.
A real leader of 800 sites has eight cores, and keeps half of them busy. The benchmark now has `--cores`, with 8 as the default, and statements are charged by half of those. No other plan's charge has changed.

With that, none of 404 changes is late: the median is 1.58 s and the worst 2.23 s. So its figures compare with earlier ones only under `--cores 1`. The rule's first status after the cold start still takes 5.7 s.

## A key is served through a long round

[A lease on one key](validity-of-a-key.md) lasted only one round more, since the book is at one tick. But the sites' later updates wait beside it, decoded. If none of them changes the key's bucket, its proof holds at those ticks too.
In the story whose storm takes a minute to cut, a calm key had no answer for 43 s of 60, and now always has one. **This was not measured on real processes.** It gains nothing once sites are held, as they are in a storm of a million directives, nor for a key whose statements change.

## What is left

- **A rolling restart of all 800 sites overloads the leader**, at 20 sites every 8 s. Slow rounds took up to 43 s, and one rule had no status for 153 s. By reading, each restarted site has a hole for a whole window, and judging a key goes through all such sites. That has had no fix.
- **A handover is lost if the missing sites differ as the new leader first hears them all.** The later run's kill fell on the second in which one absent site took the place of another.
- **A new leader gives a site 1.4 s to be heard**, and 11 busy sites took longer.
- **After a pause, the quick rule took its ticks one by one**, each 2.3 to 2.8 s late, and had no status for 5.5 s.
- **[A full site can still page a healthy customer](bugs/full-site-pages-a-healthy-customer.md).** Asking that site to sum the key from its log was not built. A query does that in 1.5 s at a large site, where the time budget has 0.4 s to spare at most, so every such page would be late.
