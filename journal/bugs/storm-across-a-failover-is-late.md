# A storm that meets a failover is late

**Open.** It is less late than it was. This is the outside check's finding AL. The latest runs of `checks/fleet_failovers.py`, with and without `--for 0s`, have [a file of their own](keys-are-late-after-a-failover-under-loss.md).

Found by [the outside check](../independent-check.md), as its finding AL, and then taken up by the outside review of `010f926`.

**How it shows.** In `checks/storm.py`, 3,000 customers with random names of 223 bytes cross 1.3 s before the leader is killed, while 3,000 others fire already. At `928f132` all of them fired late, the first after 3.36 s,
and Alertmanager heard of the first after 3.56 s. At `010f926`, with 1% loss and 800 sites on cores that were saturated, alerts were up to 2.9 s late.

**Cause.** From the kill, in that run:

| Until | |
|--:|---|
| 0.4 s | A standby takes over |
| 1.6 s | Every site names its failing keys again, 4 MB in all. A site that is 160 ms away took five round trips for its 334 kB, since it was asked for 64 KiB and then for as much again as it had delivered |
| 2.1 s | The 6,000 statuses are stored and streamed. Those that fired already came first |
| 2.6 s | Alertmanager is told |

The [budget](../../docs/guarantees.md#the-timing-model) has 0.2 s to spare when a crossing just misses a beat and the leader dies just before its commit. It allows for one round trip to the sites. A link that has been idle
needs five for 334 kB, as TCP starts with 14 kB and doubles. So no way of fetching can keep the 3 s in that worst case. Standbys would have to hold the names beforehand, even those of keys that have only just failed.

**What was done.** A site whose last piece came promptly is now asked for four times as much as it has delivered. And when 100 or more groups of a rule change together, those that did not fire before come first.
Names that are not random are also [compressed](state-outgrows-the-line.md). In one run afterward, 1,000 customers were late in place of 3,000, the first after 3.03 s. Alertmanager heard of 2,000 late in place of 5,176, the first after 3.6 s.
In a second run nothing was late. All runs shared a busy machine, and each run meets the beats at another phase, so those figures are rough.

`checks/fleet_failovers.py --loss 1 --apart 70 --customers 10000 --rate 1000 --for 0s`, scaled down to 24 sites on five cores, had no wrong or late answer at 20 crossings.
With 100 sites those cores were saturated: most answers were late, and none was wrong.

At 800 sites, with the rule's usual `for = "1m"`, that check ran once at `08046af` on an idle machine of 32 cores. None of 913 cuts was wrong. Of 20 crossings, 18 were in time. One fired after 4.45 s when both leaders were killed,
and at one pause of the leader the rules were UNCERTAIN for 0.7 s. The sites' cores were saturated for 1.2 s at each of the two, so the run does not say whether the product or the machine was at fault.

The 4.45 s were [a new leader that stepped down](relays-hold-up-the-pings.md), which is fixed. The 0.7 s were seven sites that had not answered the new leader within 1.4 s. In that run half of all sites took 0.4 to 0.7 s
to answer a new leader, against 0.07 s otherwise, while their cores had no time to spare and the coordinators' were over half idle. Each site states its keys afresh, usually to two candidates. So that part is mostly the test's one machine.

After that fix, `checks/storm.py` kept every promise in two runs on four cores. From the four kills of the first:

| Step | Done after |
|---|--:|
| A standby leads | 0.33 to 0.45 s |
| The plain rule's status is at a client | 0.5 to 0.7 s |
| The names have come, and the first customer's status is at a client | 1.25 to 1.75 s |
| The last of 3,000 or 6,000 is | 1.5 to 2.3 s |
| Alertmanager has the last | 1.9 to 2.4 s |

The names are the largest part, so the worst case above stands.

**Cost.** A site's other reports can wait behind four times as many bytes on its link as it has delivered of a part, if the last of those came within 250 ms.

**Review.** The test of the round trips fails without the faster growth. The leader's window still bounds what all sites send. The sort is stable and stays within one rule's groups, so no alert's statuses change places.
Three sites and three coordinators were upgraded from `010f926` in both orders, and the coordinators rolled back, with 3,000 alerts firing under long names and the leader killed at each step. Nothing resolved or paged twice,
and a new key paged within 1.4 s at every step.

**Tests.** `a_far_site_on_a_fast_line_sends_a_storm_of_long_names_in_two_round_trips` and `a_new_leader_announces_new_alerts_before_it_restates_old_ones` show those two changes.
`python3 checks/storm.py NEW_FOLDER --expect-known-issue` prints the late customers, and fails only for something else. It takes three minutes and is not part of `test.sh`.

**Since then.** A takeover in a storm [now takes one term](../storms.md). With the leader killed in a storm of 100,000 keys, the last now fires after 3.4 to 3.9 s on quiet cores.
In one of those six runs of `checks/mass_change.py --kill-in-storm`, a new key was in the stream after 1.8 s, at Alertmanager after 6.1 s, and not at the webhook after 90 s.
It was not traced. The new leader may have found it on the same cut as the rest of the storm, and it then queues with those.
`checks/storm.py` kept every promise at `5edf1cb2`, in one run on four cores.

**The pager's part.** A new leader paged for a storm's rule only once it had loaded that rule's checkpoint and replayed the changes since, as a group may have an earlier page waiting.
Now the checkpoint's head has a Bloom filter of its groups, and up to 400 new incidents of other groups page at once. A key that stands out from its cut [no longer queues with it](../pages-in-a-storm.md#taking-turns).
A group still waits if a page of its own does, or if it has changed since the checkpoint. By calculation, so do 2% of others, and 6% among 700,000. So do all after a cold start, or an edit during the load.
In one run of `checks/mass_change.py --kill-in-storm --keys 50000`, with a test build of `f03fa23c` on three cores, the new key was in the stream after 1.46 s and at both receivers by 1.55 s.
`a_new_leader_pages_a_key_whose_earlier_pages_wait_before_it_has_taken_over_the_storm_of_its_rule` is expected to fail.

**A storm that has only just begun** took a webhook's whole window. That is [fixed](fresh-storm-blocks-a-webhook.md).

**With [the mirror](../mirror.md)** sites restate no sums, but in `a_storm_of_long_names_fires_in_time_across_a_takeover` 3,000 keys were still 0.4 s late. Its leader dies while it fetches the names, and the next one fetches them all again.
That took seven round trips for 170 kB from each site. The first 48 KiB of names need no turn on the line, and so did not count toward what it had carried: the window still began at 8 kB.
**Now they count, and that story passes.** With 10,000 keys it does not, and `a_larger_storm_of_long_names_fires_in_time_across_a_takeover` is expected to fail. The story has no TCP, whose slow start still stands.

**A key that crosses during the failover** queued with the storm in two of three runs of `checks/mass_change.py --kill-in-storm` at `b123c156`. In both it came in the midst of the storm's rest in the stream, and in the third after it.
So the new leader most likely found all of them on its first cut, and to the pager nothing tells such a key from the storm's own.

**With a hundred rules**, the benchmark below broke 290 promises at `2da8082a`. [That was its own client](../storm-timeline.md#the-benchmarks-own-delay).

    safezone-lab bench many-keys --sites 4 --rate 150000 --format arrow --window 30s --fill 25s --duration 30s --customers 10000 --copies 100 --storm 1000 --faults failovers

**The pager's part is fixed** by [the pager's cells](../pager-cells.md): a new leader pages any key at once, whatever waits of its rule. The tests are `a_new_leader_pages_a_new_key_at_once_whatever_waits_of_its_rule` and
`a_keys_second_incident_takes_its_earlier_pages_past_the_storm_of_its_rule`. A key that the leader finds on the same cut as a storm is still one of that storm.

**With real processes it is still late.** `checks/mass_change.py --kill-in-storm` ran once at each size, with a test build of `4a31ba8c` and all its processes on three cores:

| Keys | The new key was in the stream after | At Alertmanager | At the webhook | Another rule's page |
|--:|--:|--:|--:|--:|
| 100,000 | **3.3 s** | 3.3 s | 3.2 s | 0.6 s |
| 1,000,000 | **20 s** | **not after 90 s** | **not after 90 s** | 0.6 s |

The second was not traced. The storm's own changes reached the stream from 19.7 s on, so the new leader most likely found the key on the storm's cut. Its page then has the storm's moment, and is not among the worst 100.
To tell them apart, an incident would need the tick at which its key crossed, and not the one at which a leader found it. That run was ended before its check of every key.

**The pager's share, on real processes.** 300,000 keys fired at two sites, and most of their pages still waited for a webhook that took 5 ms over each. The leader was killed three times, and six keys crossed in the 4 s after each kill.
All 18 reached that webhook within 0.15 s of their changes, and a stand-in for Alertmanager that took 0.3 s over a request within 0.45 s. But the new leader made those changes only 9.9 s after the kill, since no stream went on from its mirror.
That was one run of a test build on four busy cores.

The same run, on three busy cores, had the first key of each kill decided after 4.7 to 5.7 s at `583bcced`, and after 3.9 to 4.3 s at `209cc6ee`. **That still misses the 3 s, on the leader's side.** From its change, each key took at most 0.31 s to the webhook and 0.54 s to the stand-in, of which 0.3 s are its own.
With no kill, keys took 0.5 to 2.0 s from their records to both.

With release builds on 32 idle cores, the leader was killed 20 s after a storm began at two sites, and a new key crossed just then. The two builds took turns, three times each:

| Keys that fire | At both receivers after, with b222729a | With 823b4994 | Of that, after its change |
|--:|--:|--:|--:|
| 300,000 | 3.1 to 3.5 s | 2.1 to 2.4 s | at most 0.33 s |
| 1,000,000 | 9.5 to 11.0 s | **6.1 to 6.5 s** | at most 0.16 s |

So the 3 s hold among 300,000. Among a million the new leader takes 6 s to make the change, whatever waits for the receivers. The webhook had had only 3,000 of the 300,000 pages by then, for 11,000 to 13,000 with b222729a, since its concurrency is now 1 unless it is declared.
