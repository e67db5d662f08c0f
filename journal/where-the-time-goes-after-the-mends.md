# Where the time goes after the mends

This run was to answer [the question](where-the-time-goes.md#the-next-question) that the first two left. **The gaps of a takeover are not closed.** Neither a power loss nor a rolling restart gave a wrong answer, but the restart is now the hardest case.

    safezone-lab testbed plan plan --hosts … --sites 800 --scenario target --duration 12m --coordinators-apart 70ms --seed 9417
    scripts/where-the-time-goes.py collected/ --start … cold=0..60 calm=372..480 crossings=480..588 storm=602..690 kill=744..775 pause=816..847 power=894..925 roll=930..1015

It is one run of `ce1326cf`, on 160 hosts of two cores, three coordinators of eight, and an observer. A quarter of the sites each were 20, 80, 140 and 200 ms away, and the coordinators 30, 50 and 70 ms apart. All those paths lost 1% of their packets each way.
The story is two minutes longer than before, to make room for the restarts, so the storm lasts 50 s and not 42.

| At, in s | What was done |
|--:|---|
| 307 | Eight sites were cut off, and from 360 another took the place of one each minute |
| 745 | The leader was killed, as the plain rule crossed |
| 817 | The next was paused for 8 s, as that rule recovered |
| 895 | The third lost power for 5 s, with its member of etcd |
| 930 to 1,002 | Eight sites were stopped every 8 s, 80 in all. Each was back after 5.5 to 9.0 s, of which 5 are the test bed's pause. Reading its disk took a median of 0.6 s, and at most 2.1 |

**Not run:** pairs, which the test bed cannot place, and a restart of every site, which at that pace takes 13 minutes.

**The machines' speed.** All were AMD EPYC of family 26. `awk 'BEGIN{for(i=0;i<10000000;i++)s+=i}'` took 177 to 313 ms on the coordinators, before and after the run, and 157 to 615 ms over all hosts.
The earlier runs did not record their loop, so those times do not compare. The calm leader took 1.9 cores, against 2.0 in the second run, so we take these for the faster kind. **The slower kind still has had no run since it collapsed.**

## The table

**The checker found no wrong answer, and 14 late ones.** It judged 549 incidents and 2,256 cuts, and could not judge 72 cuts. It does not object to a healthy site that is called missing while others truly are, and **31 were**.
The columns, the limits and the method are [those of the second run](where-the-time-goes.md#the-table), whose figures are in brackets. Times are in seconds. One run of each, on other hosts and seeds, cannot show a small gain.

| Phase | Took: median, worst | Limit | Half, 90%, last of the sites | Rounds waited for: leader, updates, replies, other | Leader's host: computing, kernel, stolen, idle | Why the last were last |
|---|--:|--:|--:|--:|--:|---|
| Cold start, a slow round | 4.4, 8.4 (5.3, 11.5) | 0.54 | 0.26, 0.42, 1.17 | 49, 15, 31, 5% | 24, 12, 1, 62% | 31 of 46 were 200 ms away |
| Calm, a quick round | 0.71, 2.3 (0.96, 2.0) | 0.34 | 0.13, 0.17, 0.22 | 0, 63, 24, 12% | 21, 9, 6, 63% | 8 of 11 were 200 ms away |
| Calm, a slow round | 3.7, 6.1 (3.7, 9.2) | 0.54 | 0.42, 0.56, 1.25 | 47, 9, 33, 11% | the same | Of 98, 76 were 200 ms away, and 26 on one host |
| A calm crossing, the plain rule's cut | 0.59, 1.0 (0.56, 0.67) | 0.10 | 0.10, 0.15, 0.59 | the sites alone | 23, 9, 4, 64% | A tail of 0.4 s, which is about what TCP takes to repeat a packet |
| Storm of 10,000, a quick round | 1.2, 3.0 (1.2, 2.9) | 0.34 | 0.28, 0.28, 0.32 | 9, 31, 30, 30% | 33, 10, 2, 55% | The round before had not ended |
| Storm, a slow round | 4.6, 9.1 (5.3, 8.5) | 0.67 | 0.45, 0.64, 1.02 | 60, 8, 28, 5% | the same | Of 62, 56 were 140 ms away or more, and 24 on two hosts |
| Kill: no answer for the plain, quick and slow rules | 1.8, **7.2**, 1.3 to **7.7** (2.2, 8.3, up to 7.4) | 0.77 | 1.51, 1.66, 26 were left out | 50, 7, 22, 21% | 41, 13, 5, 40% | The leader's first steps took up to 0.25 s, and 36% of its first second was stolen. See 1 below |
| Pause: the same | 1.7, 2.0, up to 1.9 (under 1.8, 2.4, up to 2.0) | 0.77 | 0.99, 1.07, 1.93 | 52, 14, 30, 4% | 34, 11, 1, 54% | Not traced |
| Power loss: the same | 1.7, **2.5**, 1.9 to **3.9** | 0.77 | 1.03, 1.08, 4 were left out | 54, 14, 30, 2% | 34, 11, 1, 53% | Those four were on hosts with 3 to 20% of idle time |
| Rolling restart, a quick round | 1.8, 3.6, and no answer for **5.9** | 0.34 | 0.93, 0.93, 1.08 | 18, 10, 20, 53% | 42, 11, 4, 43% | The round before had not ended. See 2 below |
| Rolling restart, a slow round | 6.3, 13.0, and no answer for **2.7** | 0.54 | 0.51, 0.67, 1.16 | 56, 10, 25, 9% | the same | 76 of 80 were 140 ms away or more |
| A batch's acknowledgement when calm, ms | 10.6; slowest 1% over **113** (13.2, 131) | 1.4 | 11, 33, 113 for 99% | 1.4 ms of disk | Sites' hosts: 34, 7, 2, 56%, and 1% on disk | 89% of the slowest 1% fall in the 2 s of every 9 in which sites check the slow rules |

Times with no answer are between two polls that were answered, so they overstate a gap by up to a second. By the logs, the three takeovers themselves left every rule without a read lease for 1.2, 1.2 and 1.5 s.
Of the 14 late answers, eight are alerts at the storm's start, by up to 0.4 s, and one is a recovery, by 8 ms. Five are silences of the quick rule: as the first sites left, after the kill, and three times in the restart.

## What the mends gained

Many changes lie between the two runs, so none of these belongs to one alone.

| | Second run | Third run | Goal |
|---|--:|--:|--:|
| Late answers | 34 | 14 | 0 |
| The 75 or so alerts with no `for`: median, worst | 2.5, 4.0 s | 2.3, 3.4 s | 3 s |
| Messages and bytes for each site and second, when calm | 5.5, 2,992 | 4.7, 2,478 | 2.0, 1,500 |
| The driver's busy time, when calm and after a kill | 59, 96% | 57, 93% | |
| The longest step of a cold start | | 0.19 s | 0.1 s |
| The leader's memory | 11.9 GiB | 11.1 GiB | 4 GiB |
| Changes that a new leader stored in its first 3 s | up to 36,000 | 14 to 88 | |
| Statements a second into a restarted standby's mirror | 250,000, in the first run | about 530,000, so 105 s in all | |

A rule's lapse no longer takes the others with it. The quick rule lapsed over 20 times outside takeovers, and all rules together only once: for 0.9 s, while one commit of 28,734 changes took 1.3 s as the first sites left.
In each takeover, at least 7,916 of the 7,920 streams of sites at hand went on from the mirror.

## What stands in the way now

Every phase is still more than twice its limit. The first two of these break promises. Neither has had a fix.

1. **A new leader calls healthy sites missing, and that ends every handed-over status.** After the kill it served all eleven rules from 1.8 s. At 2.5 s it gave up 26 sites, on 18 hosts and at every distance. After the power loss it gave up four, at 2.1 s.
   Other sites at hand are other circumstances, and by its code `check_handovers` then drops the handovers for good, although the sites were back within 3 s. Rounds that had closed were opened again, and took up to seven more steps. After the pause no site was given up, and the handovers held.
   **Those sites had answered all nine slow rules, and owed only the quick rule's first update.** After the kill, the number that owed it fell to 28 and then stood still for half a second, so lost packets alone are unlikely.
   The step log does not say what they waited for. One guess is the window for a resumed stream's first frames, in `Grant::resuming`. Another is the sites' check of the slow rules, which fell in that half second. Log each stream's grant when a site is given up.
   [The guess that was called wrong](a-busy-leader.md#a-handed-over-status-was-dropped-too-soon) was half right: the round is reopened, but because the circumstances have changed.
2. **Each site that leaves or returns costs the quick rule a round or more.** In the restart that rule had no status for 41 of 85 s. Its 1,430 firing keys were opened again and again, 70 of its 78 rounds took over a second, and one that ends 3 s after its tick has no validity left.
   Even one absent site taking the place of another left it with no answer for 2.9 s as the storm ended, and for 4.1 s later on. A site that is stopped cleanly could give its last sums before it goes, so that no round need wait for it.
3. **The quick rule has no slack under loss.** It takes two steps in most rounds, and the second asks all 792 sites about a handful of keys. Some site nearly always loses a packet, so 32 of 108 calm rounds took over their second, and 59 of 88 in the storm. With the storm its pushed keys grew from 3,000 to 15,000, and they had not fallen six minutes later.
4. **The slow rounds still wait for a leader that is over half idle**, for 47 to 60% of their time. When calm its workers take 1.2 cores and its driver 0.5, and no function of the product has over 0.09. So only fewer statements, or more of them side by side, will help.
5. **Messages are over twice their goal.** The metrics do not count them by kind, so this run cannot say which they are.

The 31st healthy site was called missing at 704 s, while the hosts' records were being copied, which may have caused it.
The run took 131 core-hours. Its report took 7 minutes and 6.5 GiB, the second half of them on three cores or fewer, since it judges each rule on one.
