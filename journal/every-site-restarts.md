# The target, with pairs and a restart of every site

**The question.** [The third run](where-the-time-goes-after-the-mends.md) left healthy sites that a new leader called missing, and a quick rule that fell silent whenever sites restarted. Both have had a mend, which was tried only in the simulator.
Do the mends hold at 800 real sites with a million customers, also while every site restarts, and while pairs on two machines each lose a member? And of which kinds are the 4.7 messages for each site and second?

One machine holds about 100 such sites, so this takes the same 164 hosts. A rehearsal on one machine, with 24 sites, a pair and the same faults but for the power loss, broke no promise.

**The answer is no.** A takeover still leaves rules without an answer for seconds, and [a restart of every site overloads the leader](bugs/restarts-of-many-sites-overload-the-leader.md).

## The runs

    safezone-lab testbed plan plan --hosts … --sites 800 --scenario FILE --coordinators-apart 70ms --seed 10401 --pair HOST,HOST,wipe-a,415 …

The hosts and the network are [those of the third run](where-the-time-goes-after-the-mends.md). The file is `scenarios/target.toml`, with a duration of 945 s and its curves moved to these times.

| At, in s | What was done |
|--:|---|
| 309 | Eight sites were cut off, and from 360 another took the place of one each minute |
| 340 to 410 | Calm. From 441 the plain rule crossed or recovered every 40 s |
| 415 to 560 | Eight pairs, at all four distances, each lost a member. Five were killed and lost their disks, and three were paused for 5 s |
| 470 to 520 | A storm of 10,000 customers |
| 601 | The leader was killed, just as the plain rule crossed and one absent site took the place of another |
| 681 | The next was paused for 8 s |
| 761 | The third lost power for 5 s, with its member of etcd |
| 810 to 1,122 | Every site was stopped, 20 every 8 s, and was back after 5.4 to 9.5 s. A pair's members were stopped 160 s apart, which excused nothing |

That pace was chosen to fit the run. It is 2.5 times that of the third run, and has a fortieth of the fleet away at a time.

**The fourth run** was of `43b00fdf` with the first mends of the takeover, which became `64173d97`. Its coordinators were AMD EPYC of family 26.

**The fifth** was of `89b6f889`, and was stopped after 155 s. The hypervisor took 42% of the leader's time, and 60% at first. That leader kept the lead, and called no site missing, but never got through its cold start: keyed rules had no status for 45 to 120 s. Its answers were not judged.
So a leader with half of its processor time does not give way, and does not cope either.

**The sixth** had the same code, seed and story. Of six new hosts, its coordinators were the three that lost least to the hypervisor. They were of family 25, the slower kind. `awk 'BEGIN{for(i=0;i<60000000;i++)s+=i}'` took 2.3 to 2.5 s on all their cores at once.

## What the messages are

The log of steps now counts them. These are for each site and second, in the fourth run.

| | Calm | Storm | Restarts |
|---|--:|--:|--:|
| Reports at beats, taken to be one a second | 1.0 | 1.0 | 1.0 |
| **The leader's orders** | **1.76** | 2.62 | 2.61 |
| **The other reports to the leader, which are replies** | **1.57** | 2.25 | 2.22 |
| Probes, on all routes | 0.15 | 0.24 | 0.25 |
| Answers to probes | 0.15 | 0.24 | 0.26 |
| Reports by way of a standby | 0.11 | 0.11 | 0.11 |
| All the rest | 0.02 | 0.02 | 0.08 |

**So 70% of a calm fleet's messages are the steps of rounds, and probes are 6%.** The count does not say which rule an order is for. But the log of steps shows that the quick rule asks all 792 sites in most rounds, about a few dozen keys, and in some rounds twice.

## What the fourth run found

- **Healthy pairs changed their active member**, 11 times among eight pairs in 720 s, and all at 140 or 200 ms. One lost packet made the active member's answer to a call later than the leader's patience. Seven times the site was then called missing, and the quick rule had no status for up to 3.4 s. `65d2733c` mends that.
- **After the kill, 205 sites stood still and 11 were given up**, so no handed-over status was served. [`ac4618de` mends the first](takeovers-and-restarts-at-the-target.md).
- **The restart of every site overloaded the leader**, from about the 170th site on.
- **One answer was wrong by the checker**, and was not traced. A customer's page was held for a pair that had been called missing for 2 s in the storm. The checker has no sums of a site that no fault names, so it may be the one that errs.

Its report up to 746 s took 3 minutes. It had that wrong answer and 45 late ones, among 403 incidents and 1,039 cuts, and could not judge 306 cuts. The report on the whole run keeps the sums of 792 sites, in 28 GiB. It was stopped after 10 minutes, with three rules still to judge.

Two rules were then removed, to count the messages of the nine slow ones alone. That count is of no use, since the leader was still behind 100 s later.

## The sixth run

[The earlier figures](earlier-figures.md#the-target-with-030) have both runs' times with no answer. Those are from the read leases in the coordinators' logs, and the polls agree within a second, except where a lease came back only for a moment.

**Up to the kill it was much like the fourth.** It had no wrong answer and 27 late ones, all in or after the storm. Four sites were called missing twice as the storm began. Healthy pairs changed their active member three times in 805 s, against 11 times.

**From the kill on, no leader caught up.** Each lost 18 to 32% of its time to the hypervisor, and its driver had no time to spare. The quick rule had no status for 45, 15 and 70 s. The leader after the pause called 40 healthy sites missing, and the one after the power loss over 300.
**We cannot tell the hosts from the code.** The fourth run's leaders were faster, lost 1%, and were served again 7 s after the kill. No run has `ac4618de` on such hosts, so it is neither shown to help nor cleared of harm.

The restarts began on a leader that was already behind, and three slow rules had no status in all their 330 s. The hypervisor then took only 8%. [The bug's entry](bugs/restarts-of-many-sites-overload-the-leader.md) has the profile.

Its report up to 805 s has 46 late answers, by up to 11.6 s, and 12 wrong ones. Eleven of those are silences that outlasted their deadline by over a lease. The twelfth is again a page that was held for a healthy site that had been called missing, and was not traced.
**The answers during the restarts have no verdict** in either run, since those reports were stopped after about 10 minutes.

**Not run:** the commits after `89b6f889`, a slower restart of every site, and any run twice on the same hosts. The three runs and their reports took 333 core-hours.
