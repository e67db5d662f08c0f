# Keeping pulses ahead of the sites

Unless it says otherwise, a run here was on a 32-core machine shared with other work, at load averages of 28 to 136. CPU times mean
something; delays are upper bounds.

## The duel

The first layout had two runtimes: one for the API, and one for links, the store and the other coordinators. With
`safezone bench-leader --sites 6000 --coordinators 3`, which kills both leaders at each crossing, most runs passed.
One had no vouching leader for 90 s, and left no logs.

The first guess was that the benchmark's stand-in sites were starved. Pinned to one core they were, by 6 s, but the
coordinators then said UNCERTAIN and held their terms. That hid the real fault until a run with logs showed **a new term
about every 1.2 s**. Late sites are asked again through every standby, so a pulse queued behind thousands of relayed
messages, and its task and the store's took turns with 6,000 links. A standby took over, asked every site again, and
was deposed the same way.

Now site links have a runtime of their own, and a coordinator's own messages overtake what it relays. The two changes were
not measured apart. Both builds ran at the same time, twice; the old one is the parent of the commit
"let no pulse or commit wait behind the sites". Six kills make 7 terms.

| Load average | Build | Terms | Stand-ins late by | Alerts within 3 s | UNCERTAIN changes |
|--:|---|--:|--:|---|--:|
| 60 | old | 12 | 1.4 s | 6 of 6, worst 2.4 s | 0 |
| 60 | new | 8 | 4.2 s | 6 of 6, worst 1.2 s | 5 |
| 65 to 136 | old | 32 | 17 s | 0 of 6 | 29 |
| 65 to 136 | new | 7 | 17 s | 0 of 6 | 32 |

The duel is gone, but **neither run of the new build passed**: sites that seal seconds late are rightly missing. It needs a
quiet machine. That the 90 s without a leader was this duel is likely, and not shown. 10,000 sites with three
coordinators were not run, because the stand-ins need 30,000 open files and the limit was 20,000.

## On a quiet machine

With nothing else running, every run passed, and none had an UNCERTAIN. Each had six crossings. With three coordinators, both
leaders are killed at each crossing, and the mean is for all three together. Stand-ins were up to 0.4 s late.

| `safezone bench-leader …` | Commit | Cores, mean | Worst second | MiB | Alerts, s |
|---|---|--:|--:|--:|---|
| `--sites 6000 --coordinators 3` | 5dc21c9 | 0.38 | 0.99 | 121 | 0.58 to 0.69 |
| | 504b3b2 | 0.40, 0.40, 0.38 | 1.13, 1.09, 0.96 | 125 | 0.58 to 0.79 |
| | 26adc98 | 0.55, 0.54 | 1.34, 1.16 | 125 | 0.66 to 0.87 |
| `--sites 10000` | 5dc21c9 | 0.15 | 0.62 | 184 | 0.24 to 1.41 |
| | 504b3b2 | 0.20, 0.19 | 1.21, 0.73 | 191 | 0.26 to 1.52 |

26adc98 ran on another machine, where the sites of `bench kestrel` also took half as much again. So its higher figures are
probably the machine's. The limit on open files was the same, so **a failover at 10,000 sites has still not been run**.

With 800 real sites and 64 rules, in the [runs against Prometheus](prometheus-rival.md), the leader took 0.056 core and
164 MiB with a 10-minute window, and 0.069 and 168 with one minute.

## On the busy machine

These are from before the duel was mended.

| `safezone bench-leader …` | Cores, mean / worst second | MiB | Alerts | Stand-ins late by |
|---|--:|--:|---|--:|
| `--sites 10000 --window 10s` | 0.11 / 0.33 | 183 | 1.0 and 1.5 s | 0.2 s |
| `--sites 10000` | 0.32 / 0.52 | 186 | 0.7 to 1.6 s; failed, with 2 UNCERTAIN changes | 1.3 s |
| `many-rules --sites 800` | 0.04 / 0.09 | 115 | 0.1 to 1.1 s | 0.1 s |

An earlier run of the first row, at load 89, failed with 11 UNCERTAIN changes and an alert after 12.9 s. The benchmark did
not yet measure its own lateness.

## Viewers

A stream is a cursor into the shared history, and has no queue. 1,000 streams, 100 of them never read, and 40 viewers
asking for five documents a second, against none; 20 sites, three alternating runs of four alerts each
(`cargo test --test fleet what_a_crowd_costs -- --ignored --nocapture`):

| | Messages per site per second | Mean alert delay | Cores | MiB |
|---|--:|--:|--:|--:|
| alone | 0.701, 0.701, 0.668 | 762 ms | 0.02 | 18 |
| with the crowd | 0.668, 0.700, 0.700 | 710 ms | 0.12 | 38 |

The delay depends mostly on where in a beat the crossing falls, so twelve alerts cannot resolve 10%. The part that a crowd
can affect, from the decision to a stream's reader, took a median of 8 to 14 ms and at most 48 ms. The rule was paced
throughout, and the unread streams never filled their socket buffers.
