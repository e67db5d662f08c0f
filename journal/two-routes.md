# Urgent orders on two routes

**Not kept.** The patch is `journal/two-routes.patch` at `93d6036b`. It applies to `5ac6ad66` with the beat of 1 s, and `SZ_X` chooses its variants.

## The problem

Under 1% loss, every cut of 800 sites loses some 16 packets, and waits for the unluckiest. A model with independent losses said that a copy through a standby would take the median cut from 0.59 to 0.23 s.

## What it measured

`safezone-lab bench-failovers`, with 800 sites, 8 of them unreachable, 1% loss and the coordinators 70 ms apart. Bytes are for each site over the whole run.

| | Runs | Median alert | Worst | No answer, median and worst | Bytes |
|---|--:|--:|--:|--:|--:|
| A failover at the commit | 24 | 1,926 ms | 2,255 ms | 1,385 and 1,518 ms | 17,508 |
| … with the takeover's orders on two routes | 24 | 1,949 ms | 2,214 ms | 1,381 and 1,733 ms | 18,601 |
| No fault | 16 | 770 ms | 1,067 ms | | 15,724 |
| … with every cut on two routes | 16 | 683 ms | 1,001 ms | | 21,250 |

A takeover gains nothing for 1.1 kB. A cut gains 87 ms for twice its messages, in a case that has 2 s to spare.

It keeps no state, so it costs no memory. Since these runs a large fleet is relayed on [16 connections](overload.md), which weakens the first reason below. They have not been repeated.

## Why the model was wrong

These are from reading the runs' stories, and were not measured apart.

- **The second route is one lossy TCP connection.** 800 copies and their answers queue on it, so its losses are not independent, and it needs several round trips for them.
- **The leader already uses it for the stragglers alone.** Once all but 3% have answered, it asks those again on every route. That was not in the model.
- **A new leader waits 450 ms for sites that were missing**, which is about as long as the stragglers take.

Not built: the site sends a copy to a standby, which holds it, and passes it on only if the leader lacks it. That would take a cut to about 0.3 s, but gains nothing while any site is missing at a takeover.
