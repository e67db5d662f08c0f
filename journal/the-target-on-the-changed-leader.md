# The target on the changed leader

**The question.** With a million customers under ten rules at 800 sites, [the last runs](every-site-restarts.md) left keyed rules without an answer for 7 to 330 s.
Since then the leader has been relieved of much of its work for holes, restarts, takeovers and storms, and each change was measured with at most 400 sites and a leader of one core.
Do those gains hold at the target, on a leader of eight cores? What does each phase wait for now? And if a million customers still break a promise, which is the largest number that does not?

One machine holds about a tenth of the target's load, and a leader's work grows with sites times keys. So this takes the 164 hosts of the earlier runs.

**The answer.** Takeovers and storms now cost 2 to 3 s, on hosts of the kind on which they had cost over a minute. **A restart of every site still takes the slow rules' statuses away, for up to 70 s.** No smaller fleet was run, so the largest that holds is not known.

## The run

    safezone-lab testbed plan plan --hosts … --sites 800 --scenario FILE --coordinators-apart 70ms --seed 11207
    scripts/where-the-time-goes.py collected/ --start … cold=0..60 calm=340..410 storm=420..560 kill=579..615 pause=619..670 restarts=680..1030

It is one run of `39afdbb8`, which has [cheaper holes](holes-and-last-words.md) in part, [kept statuses](takeovers-when-sites-differ.md), [goodbyes](goodbyes.md) and [errands](errands.md). It lacks [hysteresis](hysteresis.md) and all later work.
There were 160 hosts of two cores, three coordinators of eight, and an observer. A quarter of the sites each were 20, 80, 140 and 200 ms away, the coordinators were 70 ms apart, and all those paths lost 1% each way.
The file is `scenarios/target.toml` with a duration of 730 s, one customer in 1,000 judged, and its curves moved to these times. There were no pairs, no receiver and no loss of power, and packets could have 60,000 bytes.

| At, in s | What was done |
|--:|---|
| 307 | Eight sites were cut off, and from then on another took the place of one each minute |
| 425 to 475 | A storm of 10,000 customers |
| 580 | The leader was killed, as the plain rule crossed |
| 620 | The next was paused for 8 s |
| 680 to 992 | Every site was stopped cleanly for 5 s, 20 every 8 s |

The coordinators were AMD EPYC of family 25, and the loop of [the sixth run](every-site-restarts.md) took 2.0 to 2.2 s on them, against 2.3 to 2.5 s then. But they lost only 0.4, 2.5 and 0.5% of their time to the hypervisor, where that run's lost a quarter.
**So the gain is surer against the fourth run,** whose faster hosts lost as little. The median host lost 0.4%, nine in ten under 2.6%, and the worst 26%.

## The table

Times are in seconds. The method and the limits are [those of the second run](where-the-time-goes.md#the-table), with a commit of 0.07 s. Times with no status are from the read leases in the coordinators' logs.

| Phase | Took: median, worst | Limit | Half, 90%, last of the sites | Rounds waited for: leader, updates, replies, other | Leader's host: computing, kernel, stolen, idle | Why the last were last |
|---|--:|--:|--:|--:|--:|---|
| Cold start, a slow round | 4.3, 10.7 | 0.57 | 0.28, 0.44, 1.21 | 83, 2, 8, 7% | 27, 13, 4, 55% | Two of the four that were most often last share a host |
| Calm, a quick round | 0.64, 2.2 | 0.37 | 0.09, 0.15, 0.22 | 0, 73, 16, 11% | 22, 8, 1, 69% | The four named were 200 ms away |
| Calm, a slow round | 3.9, 4.5 | 0.57 | 0.39, 0.57, 1.24 | 70, 4, 12, 14% | the same | Most often the busiest site of one slow host. See 3 below |
| Storm, a quick round | 0.90, 3.4, and no status for **2.8** | 0.37 | 0.13, 0.18, 0.23 | 6, 47, 22, 24% | 36, 10, 1, 53% | The same site |
| Storm, a slow round | 4.8, 8.6 | 0.70 | 0.45, 0.63, 1.57 | 87, 2, 8, 3% | the same | The same site |
| Kill: no status for the plain, quick and slow rules | 0.3, **2.2**, 0.3 | 0.84 with no kept status | 0.40, 0.65, 1.54 | 87, 3, 6, 4% | 43, 11, 1, 45% | The same site, and one that was 140 ms away |
| Pause: the same | 0.3, **2.1**, 0.3 | the same | 0.43, 0.62, 1.27 | 78, 3, 7, 12% | 38, 10, 0, 52% | The same site |
| Restarts, a quick round | 0.95, 3.3, and no status for **3.3** | 0.37 | 0.18, 0.22, 0.40 | 3, 36, 26, 36% | 50, 10, 1, 39% | The round before had not ended |
| Restarts, a slow round | 8.3, 23.7, and no status for **6.5 to 70** | 0.57 | 1.14, 1.14, 2.14 | 66, 1, 3, 30% | the same | The round before had not ended. See 1 below |
| A batch's acknowledgement when calm, ms | 11.7; slowest 1% over **131** | 1.4 | | 2.6 ms of disk | Sites' hosts: 36, 7, 1, 53%, and 2% on disk | A tenth of the hosts had 43% of the slowest 1% |

The leader took 1.9 cores when calm, 3.1 in the storm and 4.1 in the restarts. It held 7.7 GiB when calm, and 11.2 GiB two minutes into the restarts. Sites exchanged 4.3 messages a second when calm, and 5.6 in the storm.

**The answers have no verdict.** The checker keeps the sums of every site that a fault names, which here is all 800. It had run for 25 minutes in 18 GiB when this was written.

## What stands in the way

1. **Each wave of restarts makes a slow round begin again.** A wave changes the set of sites about three times in one round. By the log of steps, each change costs `customer-errors` 2 to 5 s, so its rounds take 14 to 18 s and meet the next wave.
   By reading, every bucket is judged again, and the keys that the leavers had lent for are settled again. Counting a bucket's sites tops the profile. A round could finish over the sites that it began with, and a change could judge only the buckets that it can open. Neither was built.
2. **Slow rounds wait for a leader that is half idle,** for 70 to 87% of their time. One errand has all nine rules, and waits for its slowest. The book and the coder lead the profile when calm and in the storm.
3. **A site's report is late when it checks the slow rules on a busy host.** Healthy sites were called missing 36 times, after 1.4 s. Of the 18 that were read, 17 were on one host with 14% of idle time, each just after a slow tick. That costs the quick rule its round.
4. **The quick rule still has no slack.** It waits for the last site's update for half to three quarters of its time, so one such site, or one lost packet in a takeover, takes its status away.
