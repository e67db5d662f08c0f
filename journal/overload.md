# Overload that feeds itself

## The problem

[With thousands of sites](bugs/thousands-of-sites-overload-the-leader.md) the simulated leader called healthy sites missing, and never recovered. In seed 102 of `bench-failovers --sites 10000 --missing 100`
6,375 sites were missing at the first cut, and all of them 1.4 s later, before any leader was lost. The checker calls that wrong, since it lasts for over a lease.
[Real machines](full-scale.md#10000-sites) had collapsed in the same way, and the bound of 1,000 probes in 350 ms had only slowed that down.

## The loops

| A message that waited in the leader's own queue | So |
|---|---|
| was 350 ms late | Its site was probed, and answered three more times |
| was 700 ms late | It renewed no lease, and its site was asked again |
| was 1.4 s late | Its site was missing, and had to join again |
| had a reading of a clock, as each answer to a probe does | The clock looked wrong, which cost two more messages |

The driver now tells the state machine how long its oldest unhandled message has waited. Probes, deadlines, timeliness and clocks go by the instant at which that one came.
A lease that is held still ends by the true time, since it is a promise. The daemon stamps a message as it is decoded, so time in a socket's buffer is not seen.

The other loop was between the coordinators. Each site sends one routine report in a heartbeat interval through a standby, keyed updates included, and every probe goes through both.
All that shared one connection with the pings, and it carries 250 kB/s over 70 ms with 1% loss. Sites beyond the first 25 are now relayed on 16 other connections.
Each carries an empty message every 250 ms, so that a dead one is found before it is needed. That is 128 messages a second from each of three coordinators, and none to a site.

| Not built | Why not |
|---|---|
| Send large routine reports directly, and test the standby's link with another message | It doubles a calm site's messages |
| Stop all probes while the queue is long | A lost packet would wait for the queue to drain, and one that never drains would hide a dead site |

## What a message costs

The simulator charges 120 µs, which was the worst second of all of a leader's threads, divided by its sites. These are from the kernel's count of each thread's time, and the leader's count of messages,
over 25 s of `bench-leader` on three busy cores, without TLS. They include its steps, and what it sends.

| For each message received | The protocol's thread | The two threads for links, together | Sum |
|---|--:|--:|--:|
| `hover --sites 3000`, at `4510a915` | 29 µs | 15 µs | 44 µs |
| `--sites 10000`, at `e552eec8`. The cores were saturated, and as many were sent as received | 26 µs | 26 µs | 52 µs |

Those threads run side by side, so 50 µs is still cautious for plain rules. Keyed reports were not measured. Tests and sweeps keep the 120, and `bench-failovers --message-us` sets another.

## What it gains

| | Before | After |
|---|---|---|
| The queue's delay alone: 20 sites at 40 ms a message, and no fault | All are missing after 3.5 s, for good | None is ever missing |
| 4,000 sites with keys, at 120 µs | Wrong in three runs, and most keys over 15 s late | One run: not wrong. **The keys took 5.0 s** |
| … at 50 µs | Not run | Three runs: at most 2.8 s |
| 10,000 sites, at 120 µs | All are missing, and no change comes | One run: the change took **6.2 s**, two healthy sites went missing, and **the checker still calls it wrong** |
| … at 50 µs | Not run | Three runs: at most 2.6 s |

The new connections were not measured alone. At 120 µs, 10,000 sites that push once a second need 1.2 s of each second, so that queue grows with no probe at all. Only [relays](relays.md) or a longer beat would cure that.

**Test.** `answers_that_wait_in_the_leaders_own_queue_make_no_site_missing`.
