# Standbys that mirror the ledger

**Built, in 936ae991.** [Its page](../docs/internals/mirror.md) says how it works.

## The problem

A new leader started new streams, and every site stated all that it had. That is millions of statements at the target size, and on a narrow line it made four saved plans late.

## The options

Only the last was built, so the reasons against the others are estimates.

| Option | Against it |
|---|---|
| Sites send to the standbys too | It trebles the traffic that the product exists to save |
| The leader sends the steps that it has applied, and a site finds the standby's digest among its last few | The leader would encode every change again. And a new codec would not know which buckets are held, so each row would cost its id once more: the restating would only be spread out |
| The leader forwards the stream's own bytes, and a standby runs the same codec | A mistake in a codec or a snapshot could give statements that the site never made |

The first design rejected forwarding for that last reason. The site's digest removes it: a copy that is wrong in any way starts a new stream.
Marks that are hashes of the bytes, and not offsets, let one transcript serve the site, the leader and the standbys across forks of a stream.

## What it gains alone

`safezone-lab bench-failovers --seed 102 --runs 6 --sites 100 --missing 1 --keys 100000 --busy 5000 --crossing 10` at `9b094f97`, with 1% loss and the coordinators 70 ms apart.
Bytes are the mean for each site over a whole run, with packets' headers.

| | Bytes | Beyond no fault | A change, mean and worst | Late changes |
|---|--:|--:|--:|--:|
| `--no-fault` | 53,612 | | 1.37, 1.74 s | 0 of 66 |
| `--no-mirror` | 78,486 | 24.9 kB | 2.58, 3.56 s | 20 of 66 |
| With the mirror | 56,104 | **2.5 kB** | 2.05, 2.60 s | 0 of 66 |

With 100,000 sparse, healthy keys at 800 sites it gains nothing, since there is nothing to restate: the medians of three runs were 20,867 bytes before and 20,677 after.
On four real sites, `safezone-lab bench many-keys --rate 20000 --duration 30s --faults failovers` resumed every stream at each of four takeovers.

## What it costs

- **Traffic.** In the runs with no fault, the leader sent each standby 28 kB for each site, which is half of the bytes on that site's links. A site's traffic grows by one bit in each order of a rule.
- **Memory and processor time.** A standby holds a book and the codecs, as the leader does, and decodes every frame. Every node keeps up to 64 entries of each stream. On 800 real sites with a million customers under ten rules, a standby held 4.5 GiB beside the leader's 6.5. A standby that lags can cost the leader 64 MiB more.
- The leader hashes each change twice, for the digests.

## The misses

**A takeover costs up to 2.7 kB, where the target is 2.** A plain rule's takeover alone takes 1.2 kB, and one with sparse keys over 2 kB, with nothing to restate.
By reading the runs' stories, those bytes are messages of about 150 bytes each: a candidate asks every site, asks again once it leads, and sends a new reference, and each site tests its link to the lost leader.

**No rule answers for up to 1.5 s, where the target is 1.** From seeds 3 and 4 of `bench-failovers --story`, in which etcd elects too:

| Step | Takes |
|---|--:|
| A standby gives up on the leader | 0.48 s, or 0.59 s if the second one wins |
| Nine sites in ten have answered it, while it claims the term | 0.20 s |
| The last one has, whose packet was lost | 0.32 to 0.37 s |
| The first commit | 0.11 s |

A new leader also waits 0.35 s for sites that were missing, so with no loss at all the steps would add up to about 1 s. Less needs a shorter timeout, which loss would then trip.

## A quicker takeover

The second standby waits out the first one's claim, the last few sites are asked again sooner in a term's first 3 s, and a resumed stream gets its old window.
The three were measured only together, at `9b094f97`, and were kept after 19,000 seeds, 4,000 of them with `--successions`. Two were wrong, as they had been without them.

| | Without | With |
|---|--:|--:|
| A plain rule, 24 runs: no answer, median and worst | 1.19, 1.43 s | 0.81, 1.42 s |
| 100,000 sparse keys, 6 runs: a change, median and worst | 2.13, 3.07 s | 1.93, 2.79 s |
| … a site's bytes, median | 20,876 | 20,413 |
| Busy keys as above: no answer, mean | 0.90 s | 0.94 s |
| … a site's bytes beyond no fault | 2.5 kB | 2.6 kB |

The time with no answer has two clusters, so its median overstates the gain. In a slow run that was read, the first claim took so long that the second standby won, 0.24 s behind.

## Why streams missed the mirror on 800 real sites

In [three takeovers](run-at-the-target.md#the-last-two) only 6,385, 5,795 and 2,393 of 8,000 streams went on. The logs had no more than that count, so these causes were found in the code, and their shares in that run are not known.

| Cause | Shown by | Now |
|---|---|---|
| The window counted delays in the leader's steps. One answer within a long step became the fastest round trip, every later one seemed queued, and the window stayed at one packet for the rest of the term | Eight simulated sites with 750 new errors a second each. With no other fault 8 of 8 streams went on. After three pauses of the leader, of 150 ms each and 35 s earlier, **none** did | The fastest is taken from the clock. 8 of 8 go on |
| A lane that had unsent bytes took no entries, so a burst that outlasted 16 entries cost a snapshot of each stream | Reading only. It was in the build that mended the first | A lane queues 4 MiB |
| Under a rule that fires on silence, a small site pushes every key. A new leader offered it other terms, and dropped the copy | A story in `mirrors.rs` | It goes on pushing |
| A candidate that began again dropped each copy for which it had written a request, as it always has under a table | Reading only | It keeps them |
| The count was taken after 3 s, when a busy leader had not read every answer | | The log tells copies that were too old, unanswered and absent apart |

Frames of over 131,072 statements are still not mirrored. At 800 sites no frame comes near that, and lifting it takes a decoder that can stop in the middle of a frame.

## What went wrong

| Guess | What happened | Now |
|---|---|---|
| Bytes bound a standby's work | A storm's frame has 700,000 statements. Both standbys read for 2.5 s and sent no pings, so every rule got 503 for 1.9 s | A step is bounded by statements too, and a frame of over 131,072 is not mirrored. Reading on another thread would lift that limit |
| A window can be judged by the latest delays | They were of the last window, so it doubled twice, and queued 230 ms on a narrow line | It is judged by one whole window that was sent since |
| A leader that steps down can work out its digests later | That takes a pass through the book for each site | The book keeps them |

## Tests

The stories in `mirrors.rs`, and `sites_go_on_from_a_new_leaders_mirror` on real processes. The planted bug `a-new-leader-trusts-its-mirror` serves a false SAFE, and is caught.
Of 2,000 seeds of `sim --successions`, none was wrong. In 7101892 a page is 0.7 s late, under about as many timings with no mirror, and that is not traced. In 7101647 the leader crashed as an edit took a site out of a rule in the middle of a round, which is fixed.
[The outside check](outside-check-of-the-mirror.md) ran takeovers on real processes.
