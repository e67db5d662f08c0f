# A site of two machines

A site was one process with one disk. With it killed, most of a site's requests failed for 50 s and nobody was paged, a lost disk lost acknowledged records, and every upgrade was an absence.
[How a pair works](../docs/internals/pairs.md) has the rules that came out.

## Choices

| Choice | Instead of | Why |
|---|---|---|
| The standby keeps a copy of the data directory, and a takeover is an ordinary recovery that has been read ahead | A standby that applies each frame to a live window | One way to come to a state, which every crash test already covers. The price is the open segment, which is read at the takeover |
| The sets are in the store's lineage record | A key of their own | They are committed, fenced and restored with the fleet, by code that exists |
| Each member has a channel of its own to every coordinator | Asking on the site's uplink | A standby has no uplink, and a calm one sends nothing on this |
| A random number in each segment's header | A generation on each frame | Two segments with one header differ only in length, so finding the fork reads no frame. A lone site's frames stay as they are |
| The active member writes before it sends | Both at once | A killed process is then never behind its partner. The two syncs still overlap |
| The promise to stamp no batch with a tick rides on the writer's rounds | A message of its own | No new wait |
| The leader calls both members when it has to wait for the site | Beats from the standby to the leader | A calm pair costs what a lone site does |

## Holes in the design

Found on paper:

- **An old disk whose saved set says "alone".** It would serve at once. A member that starts now hears a coordinator first, or waits a second.
- **A backup with a divergent tail, under a disk's listed id.** So a disk gets a new id whenever it catches up from outside the set.
- **An invitation must be on the active member's disk before it is asked for**, and the joiner must be waited for from then. Otherwise a restart forgets a member that the store lists.
- **An announcement from before a restore can arrive after it.** Hence the promise that each member makes to the restored store, and the wait for both.
- **Two lone disks can each claim a first set.** The store takes one, and the other disk is outside.
- **A standby's horizon is 10 s ahead**, as after any crash, so a takeover would have stamped batches in the future. It starts from the promised tick.
- **A repeated idempotency key** was answered from memory before the partner had the batch that was recovered.
- **A segment could be removed from the copy** before the checkpoint that covers it had arrived.
- **A stale replica's announcement** could block every invitation.

Found by the model:

- A power cut, and then a late drop of the partner, left the only listed member believing that it was not whole. Nobody could ever serve.
- An invited member that came back on an old disk stayed whole although it was behind, and could take over without acknowledged batches.

## The exhaustive check

    PAIR_FAULTS=3 PAIR_DELAYS=0 cargo test --release -p safezone-protocol --test pair_model -- --nocapture

| Start | Faults | Messages | States |
|---|--:|---|--:|
| in sync | 1 | in every order | 122,897 |
| in sync | 3 | in order, with each fault at any moment | 2,801,287 |
| in sync, with copied and moved disks among the faults (`90d656df`) | 3 | the same | 3,361,603 |
| in sync, with damaged disks and lost ends too | 3 | the same | 4,523,146 |
| two empty disks | 2 | the same | 699,700 |
| a lone site's disk and an empty one | 2 | the same | 799,696 |

The first version had 169,220 states with no fault at all. Taking the timers out of the member, into a watchdog whose suspicions the model raises at any moment, is what made it small.

## The simulator

    safezone-lab sim --pairs --seeds 0..400

Every site is two machines that run the real member and watchdog, over a modelled copy of the log. A seed's own faults hit both, and 2 to 16 more hit one member each.
In a third of the seeds only those are left, one at a time in each pair, over round trips of up to 60 ms. The checker then excuses nothing. A run ends only once every pair is in sync again.
It has no clean stops, and takes a disk only from a pair that is in sync.

The model says only that a pair heals once its faults are over. So it could not see what the first 150 seeds found:

- **A member that can send, and not receive, won the lead and never knew.** Its site was missing for as long as that lasted, in 5 seeds. A member now has the leader call it after 250 ms of silence, and asks for the lead only once that call has come.
- **An active member that hears the coordinators, and cannot reach them, is replaced late.** It hears the first calls, so its partner suspects nothing until TCP stalls. That was the only failure left in the 400 seeds, and [is mended](#a-member-that-hears-and-is-not-heard). In 7, statuses were UNCERTAIN for 0.1 to 0.6 s. With `--restores`, a cut both ways did that once, for 0.1 s.
  Failing over whenever a report goes unanswered would mend it, and would have every pair fail over under a leader that is overloaded.
- **A disk that is lost just before a restore stops its pair**, in 2 of 100 seeds with `--restores`. For all that anyone knows, the lost part of the store had made that disk the only one. It [now goes on](#a-disk-that-is-lost-beside-a-restore).

## On real processes

A script that is not in this repository ran `safezone local --pairs --coordinators 3`, with a plain rule and a keyed one, on a development build at `b743902a`. Two clients sent 500 records about every 10 ms, and went to the other member after 250 ms.
It had a crossing acknowledged, and at once signalled a member. Each row is the worst of three runs. No poll of the plain rule found it UNCERTAIN.

| Signal | Member | Longest time with no acknowledgement, s | From the crossing's acknowledgement to FIRING, s |
|---|---|--:|--:|
| KILL | active | 0.27 | 0.84 |
| KILL | standby | 0.02 | 0.51 |
| STOP | active | 0.71 | 0.75 |
| STOP | standby | 0.46 | 0.49 |
| TERM | active | 0.15 | 0.50 |
| TERM | standby | 0.05 | 0.49 |

With the leader killed at the same instant as the active member was killed or paused, input stopped for up to 0.74 s and the crossing fired within 0.80 s, in four runs.

With no crossing, the pair sent the coordinators 223,149 bytes in 90 s, and a lone site 222,805. That leaves out TCP's keepalives, of which a pair's six idle channels each add one in 230 s.

## The outside check

`checks/pairs.py` was written from the design and the public interfaces, by someone who had not read the code. It has three pairs under about 12,000 records a second, three coordinators, and a crossing in each fault.
On development builds from before ff766296, on a busy machine, it played 40 single faults and 60 of several at once, with losses of power on loop devices. Every record counted once, every cut of the plain rule was true, and `audit` matched at both members.
After a single fault no status was UNCERTAIN, the crossing took at most 2.0 s, and input stopped for at most 1.0 s, or 0.38 s for a clean stop. Its cuts are both ways.

Its first judge called a recovery a wrong SAFE, since a status can have a `checked_through_tick` from before its own `cut_tick`. It now takes the later. A record with a lost batch, a doubled one or a wrong SAFE put into it is caught.

## An old copy of a disk

Both members are down, and one starts on a backup that is newer than the site's last report. It took the lead, and served SAFE without the batches since the backup.

| Option | Outcome |
|---|---|
| A member that has started never leads before it has met its partner | Safe for any copy, but a pair that loses power and gets only one machine back needs an operator. It also does nothing for a member that was alone already, which is the usual case while a partner is down |
| The change time of a file that is never written | A recursive `chown`, as Kubernetes does at each mount, would make every start a copy |
| The inode and birth time of the `pair` file | `rsync` skips a file that has not changed |
| **The inode and birth time of the state's file** | Chosen. That file changes every few seconds, so no tool skips it |

The first draft gave a copy a third standing beside whole and behind, with new cases in the comparison of logs and a race with stale announcements. **A copy is simply another disk**: it takes a new id, so no set lists it, and the rules that existed do the rest.
One rule is new. If both listed disks are gone, as when a pair is moved, the longer copy takes its former id back.

A snapshot of the whole device, or a copy that is written over the files in place, still looks like the disk itself. That is [a stated bias](../docs/reference/edge-cases.md). The price of the fix: moving the data of a member that is alone in its set takes `accept-loss`.

## Damage

The feed cut from the standby whatever the active member's directory lacked, so damage spread at every handover and new link. A member that returned with a damaged segment of the right length was also listed as in sync.

- The feed now cuts by what the log *should* hold. A damaged checkpoint is not taken either.
- A member that starts reads its whole log, unless it is alone. If that or its checkpoint is damaged, it is another disk, as a copy is, and so waits for its partner.
- Either member asks the other for the frames of a hole, and writes them in place. It does so before it recovers or follows, and from then on with half a hundredth of a core.

Counting a log as only as long as its intact start would have needed no new message. It fails when both logs are damaged, since the loser's good segments are cut away.
The first patches were a segment's intact *start*. The outside check damaged both copies of one segment at different places, and a batch was lost that one of them had. Patches are now single frames.

## Two bad disks

[An outside check](outside-check-of-storms-and-restarts.md#pairs) found two faults.

**A shorter log won.** One member had lost the end of its log and could not tell, and the other was a copy or damaged. Logs were compared only between listed disks, so the longer was cut.

| Option | Outcome |
|---|---|
| The longer log wins, whatever its disk | An active member that is killed is often one write ahead. If it is damaged too, it would displace a sound partner, and no damaged checkpoint is mended. So one bad disk could lose input. The model refuses this |
| The listed member takes the longer log's end, as it takes a hole | Not built. An old disk's state and rules would be older than its log, which no crash can leave |
| The listed member is told what was acknowledged, and disowns itself | Not built. It needs a new field in what members tell each other and the coordinators |
| **The longer takes its id back if the listed disk lacks more than its last write** | Chosen. A write begins only once the one before has been acknowledged, so that proves the listed disk bad too. No message changes |

The listed member asks for no lead while its partner is longer and remembers a listed id. The partner either takes that id back or forgets it.

**A member forgot which disk it was**, at its second start on a damaged directory. It now keeps its former id unless the set lists its present one.

The model has three more faults: one damaged disk, two, and a lost end beside a damaged disk. It had missed the second fault because it let an operator rescue any pair that had lost a disk. Two bad disks of one set now get no operator.
Each part of the change was switched off in turn, in a build that was not committed:

| Without | The model's failure |
|---|---|
| Comparing with a listed disk | After `LoseEnd`, a member lacks an acknowledged batch, or the pair stays down |
| The listed member's wait | After `LoseEnd`, a member lacks an acknowledged batch |
| The exception for the last write | After `Write, Damage`, the damaged disk serves although the other is sound |
| Forgetting the id | After `Write, Damage`, the pair stays down |
| Keeping the former id | After `DamageBoth, Kill`, the pair stays down |

In that build, each of the two new tests on real processes failed without its fix, and the test of `MOST_MIRRORED` failed without that guard.

Two cases are left, and are known issues:

- **A listed disk that has lost exactly its last write** looks like one that never got it, and is trusted. That write is lost, and nothing says so unless the leader's mark is past it. A test of the model shows this. Taking the write would be wrong in another history: a copy can hold a write that a power cut undid, in a tick that has since been sealed.
- **A damaged member that dies between the commit of its lead and the news of it** is disowned again, and the set then lists nothing else. It needs `accept-loss`. This comes from reading the code, and the model allows an operator there.

A member on an old disk that reaches a leader before it meets its partner still goes on alone. That is the bias of [an old copy](#an-old-copy-of-a-disk).

### The cover that was put back

- The plan `first/2-pairs` has been `2-pairs` since `90d656df`, and `first/` is only for known failures. What it had lost was its snapshots, so `2-pairs-snapshots` is the same plan with even ages.
- `an_old_disk_that_passes_for_the_members_own_gives_way_to_the_longer_log_even_of_a_copy` rolls back either member and keeps its state's inode.
- `a_frame_that_would_keep_a_standby_from_its_pings_is_not_mirrored` is back, as a test of the leader's recorder with an update and a reply. It runs no standby.

### What was run

All of this was on the final code, in a development build, on three cores at idle priority.

| Run | Outcome |
|---|---|
| The model's six tests, and `PAIR_FAULTS=3 PAIR_DELAYS=0` from a pair in sync | They pass. The deep run has 4,523,146 states |
| The protocol's unit tests, and the other crates' with `pair` or `mirrored` in their names, which include the simulator's first 48 fleets of pairs | They pass |
| The ten fleet tests of pairs, one at a time, on a disk in memory | They pass. The two new ones passed five runs of five, and take 29 s together |
| The outside check's script: a cut log beside a copy four times, and two damaged disks with a second start twice | SAFE with all 1,000 records, with nothing set aside and no `accept-loss`. In none of the four did the member notice its cut |
| The plans `2-pairs` and `2-pairs-snapshots`, which are the only ones with pairs | They pass, under their one timing |
| Formatting, clippy, and the checks of links and of planted bugs | They pass |

The replay of all saved plans was stopped after eight minutes with no result. These were not run: the protocol's stories and its other integration tests, the rest of the suite, the fault scripts, `checks/pairs.py`, fresh seeds, a release build, members of two releases, and a real disk.
The simulator has no damaged disks and does not tell a member what was acknowledged, so only the model and the real processes reach the new way to win.

### A second reader's check

A pair took 60 batches, and both members and the coordinator were killed. Each disk was then left alone or spoiled in one of eight ways: copied, a bad byte, an old copy, half its log cut off, its last write cut off, no log, and two mixtures. That makes 81 cases, and in about half of them each member started twice.

| Outcome | Cases |
|---|--:|
| Every batch was kept, and `audit` matched at both members | 39 |
| Neither disk had some batch. The pair kept the longer log, and in 4 of these it reported the loss | 38 |
| The listed disk had lost exactly its last write, which a copy or a damaged disk had. This is the stated bias | 4 |
| The pair stayed down | 0 |

The losses that went unreported were of the last second before the kill, which neither the state's file nor the leader had noted yet. A lone site cannot see those either. Nothing needed mending.
`checks/pairs.py` has two more faults for this, `lost-end` and its opposite, `lost-end-of-copy`. Six of them under load gave no complaint.

## A disk that is lost beside a restore

The lost part of the store may have made the lost disk the only one, and no node that is left can tell. Coordinators could save each set before they announce it, but that proves something only if every one of them keeps its disk.
Waiting brings nothing back, though, once the member has spoken from another disk. So the survivor goes on under a new log id, and reports lost input, as a lone site with an empty disk does. It takes records and pages. It is UNCERTAIN for a window, or until `accept-loss`.

Of 100 seeds of `sim --pairs --restores`, none stays down. Seed 9 takes this way. It failed until the simulator excused the new id and the doubt, which it does only in a run with both faults.

## A member that hears and is not heard

The standby used to ask whether its partner had *heard* the leader's call. What matters is whether the leader hears the partner. Now both answer a call, to that coordinator alone, and the leader makes the standby active if only its answer has come for 350 ms.
Both answers wait in the same queue, so an overloaded leader replaces nobody. The members' comparison of calls is deleted, and a probe of a pair costs two small messages more.

Going by an unanswered probe would have cost no message, but a member that is busy with a million keys would be replaced for it. Of 400 seeds of `sim --pairs`, none is wrong or late, where 7 were late.

## The outside check, again

It has five more faults, which the author of the pair added: a full disk, damage at one member and at both, an old copy while the partner is down, and a restore of etcd that a failover follows. These runs are of development builds, on three cores beside compilers.

| Build | Faults | Answers | Complaints |
|---|--:|--:|---|
| just before `90d656df` | 40 | 93,432 | One clean stop of an active member held up input for 0.69 s |
| `90d656df`, in two runs at once | 46 | 119,748 | Input stopped for 0.80 s, 10 s after a standby's clean stop. All three pairs of that run had the gap at the same instant, and no link timed out, so it seems to have been the check's own process |

Every record counted once, every cut was true, and `audit` matched at both members. After a single fault no status was UNCERTAIN, the crossing took at most 1.70 s, and input stopped for at most 1.05 s. A full disk stopped it for at most 0.26 s.

The other four clean stops of an active member took 0.14 to 0.20 s. In the slow one, the new set came 0.62 s after the signal. A handover waits in turn for the requests, the writer, the last files and a commit, over a round trip of up to 160 ms there.
Which of them was slow is not known. The commit [has since been taken out of that wait](#a-clean-stop).

## A clean stop

A member that was told to stop finished its requests, and only then had its partner ask for the lead. So input waited for a round trip to the leader and a commit, on top of the work at the site.

| Option | Outcome |
|---|---|
| Ask as soon as the requests have ended | Not built. Input would still wait for the whole round trip |
| Ask at once, and take over as after a failure | Not built. Requests that are under way would have their connections closed, and the sources' last state would not be saved |
| **Ask at once, and put off the news until the engine has finished** | Chosen. To the state machine that is a slow announcement, which the model covers, so no rule of safety changes |

Over a round trip of 200 ms, a clean stop of the active member held up input for 0.43 s before and 0.13 s after, in one run each of a development build on a busy machine.
With no leader, input used to stop for the whole 5 s that the member waits. It now flows until then, as `a_member_that_is_told_to_stop_takes_records_until_its_partner_has_been_given_the_lead` shows. That test fails on the earlier build.
The stop of 0.69 s was not reproduced, so the round trip is its likely cause, and not a proved one.

## A pair that is far from the leader

Take a round trip of 200 ms, and an active member that is paused as a cut begins. Its partner asks for the lead after 0.6 s, and has it at 0.8 s. It then needs three round trips to dial with TLS and say hello, and one and a half to be asked and answer. That is 1.7 s, and a cut waited 1.4 s.

- **The leader knows that it has changed the active member**, so the new one owes nothing from before then. Of 75 simulated faults at different moments, 2 were UNCERTAIN without this, for up to 0.6 s, and none with it. The plan `far-pair-takes-over` is one of the two.
  The price: if the new member dies too, the site is missed up to 1.1 s later than a lone one.
- **A standby begins its handshakes as it asks for the lead.** By the count above that saves the round trip of its ask, and the commit. It was not measured by itself, and the simulator, which has no TLS, does without it.

The outside check was run over 200 ms, with relays that also took two round trips to open a connection. Before, one of ten faults was UNCERTAIN for 1.1 s. After, none was, and the crossing took at most 1.94 s.

**One case is left.** A calm site's heartbeat is due a second before its lease ends, and a takeover from afar takes longer than that. So a member that fails just before a heartbeat lets the lease end.
A site that reports at every beat, as one with keyed rules does, has its whole lease in hand. These are simulated faults of a calm pair's active member, at 60 moments that are spread over one heartbeat. Each cell has how many gave UNCERTAIN, and the longest time.

| Round trip, ms | Paused | Killed | Cut off from the coordinators |
|--:|--:|--:|--:|
| 40 | 0 | 0 | 0 |
| 100 | 1, 0.19 s | 0 | 0 |
| 200 | 4, 0.72 s | 1, 0.24 s | 0 |

| Option | Why not |
|---|---|
| Extend the lease when the active member changes | The lease bounds how old a SAFE may be, and the standby's ask proves nothing about the sums |
| A pair's heartbeat comes a beat sooner | A fifth more traffic, where a tenth is allowed |
| It comes every 8.2 s, between beats | That would just cover 200 ms, for just under a tenth more. Not built: floors are checked and heartbeats are expected only at beats. It is the next thing to try |
| Dial after 250 ms of silence, and report without waiting for the welcome | About 0.4 s by the count, which is too little. Not built |

### Healthy pairs changed their active member

In a run of 800 sites on many machines, with 1% loss, the four pairs that were 140 to 200 ms away changed their active member 11 times in 12 minutes with no fault. The leader gave the active member's answer to a call 350 ms more than the standby's, and at that distance one lost packet costs more.

- The leader now times the standby's answer, and waits three such round trips, which is TCP's own timeout on an idle connection. In 40 simulated runs of five pairs at 200 ms and 2% loss, 8 changes became none. A member that really is cut off is replaced up to 0.3 s later, and the simulated cuts above still give no UNCERTAIN.
- Taking any report as an answer was not built. A member that can send and not receive would then never be replaced.
- The longest time that a site may take over large updates also begins again with a new active member. That run had called one missing for a wait from before it was active.
- A standby gave up reading ahead for a minute if a segment was removed just as it listed the log. The listing now passes over such a file.

The last two have no test of their own, and none of this has run on many machines.

## Becoming a pair

A lone site had to restart once, to take its flags. That held up input for 0.05 s, and with a million keys for [0.5 to 1.4 s](quick-restart.md).

| Option | Outcome |
|---|---|
| Keep the port open, and open the engine again with a mirror | Not built. Input would wait as long, and the leader would see a new process |
| A request to the site that makes it a member | Not built. It would be kept in the data directory, so a member that lost its disk would come back as an empty lone site |
| **Every engine has a mirror, and the site watches `--pair-file`** | Chosen. A lone site differs from a member that is alone in its set only in its tenure, so the running engine is handed from one to the other, in either direction |

A bad file or a taken port leaves the site as it is. A member whose file is removed stays one until it is alone in its set and has no link.
`a_lone_site_becomes_a_pair_and_a_lone_site_again_with_no_restart_and_no_recovery` goes to and fro under load, and the guide's test checks that the process is the same.
A running lone site always counts as having records. So two that are both made members each claim a first set, even if one is empty, and stay duplicates until one is emptied.

## The outside check, a third time

These runs were of a development build with the changes above, but for those after the run on many machines. The machine had a load average of over 100.

All 44 faults of `checks/pairs.py` gave 91,278 answers. Every record counted once, every cut was true, and `audit` matched at both members. It had two complaints, of one moment: 6 s after a standby's clean stop, input stopped for 4 s and the rules were briefly UNCERTAIN.
The machine's one disk had stalled. All three pairs dropped their standbys within 0.3 s of each other for writes that took too long, and etcd logged slow requests. It was not run again.
In the other 21 single faults no status was UNCERTAIN, the crossing took at most 1.72 s, and input stopped for at most 1.20 s.

Twelve clean stops of the active member in a row, near the leader, held up input for 0.03 to 0.06 s. In 18 more, either member was stopped or killed within 20 ms of the signal, and all 5,607 batches counted once.
In 90 calm seconds, a pair sent the coordinator 160 bytes in 10 packets, and a lone site 157 in 10. Of 150 fresh seeds of `sim --pairs`, with round trips of up to 200 ms, none was wrong or late.

## Speed

    safezone-lab bench-site kestrel --duration 25s [--pairs]
    safezone-lab bench-site customers --customers 1000000 --rules 3 --duration 25s [--pairs]

Release builds of `c42a5499` and `65d2733c` ran in turn, three times each, on an idle machine of 32 cores. The two loads ran side by side on its one disk, and every sum was checked. In 25 s the second load reaches 521,976 keys.

| ms | No keys, before | After | Keys, before | After |
|---|---|---|---|---|
| A lone site's p99 | 38.3, 3.6, 4.1 | 3.7, 5.0, 4.9 | 5.3, 4.3, 4.8 | 3.6, 5.2, 4.3 |
| A pair's p99 | 6.0, 7.2, 6.1 | 6.5, 7.4, 7.1 | 6.7, 7.9, 7.3 | 7.5, 7.2, 7.0 |
| A clean stop of the active member | 18, 25, 17 | 11, 118, 17 | 42, 29, 43 | 41, 35, 43 |
| Catching up from an empty disk | 93, 123, 114 | 95, 116, 90 | 405, 453, 372 | 376, 495, 444 |

A pair's p99 is 1.4 to 1.8 times a lone site's in five of the six, and 2.1 times in one, where 2 is the target. These runs show no cost of a lone site's mirror beyond their own spread, and no gain in a clean stop, since the leader is on the same machine.
A million keys were not measured again. One attempt, at idle priority on a full machine, timed out in its check of the sums.

## Races in the tests

- A cut between the members was expected to leave the active one alone. Both time out within one beat of each other, which is all the lead that it has. Either may now go on.
- A backup was copied before its process had stopped, so a draft could vanish under `cp`.
- Input may flow because a stalled standby has just been dropped. The tests then emptied the only disk in the set.
- A request that was meant to be refused could be logged first. And the first refusal may have other words than the later ones.

Each test of `pairs::` then passed ten runs of ten, all at once on three cores beside a sweep.

## What is left

[A later page](pairs-and-bad-disks.md) has what was done about damaged files, lost ends and disks that hang.

- One simulated pair [was never in sync again](query-faults.md), on an earlier build. That seed passes under 25 timings now, and its cause is not known.
- A member must reach the leader itself. No replica relays what it asks.
- After a restore, a member that dies before the new store has heard from both stops the pair until it is back.
- If a store is restored while no member serves, and no coordinator notices, the pair cannot change its members.
- Over a round trip of 100 ms or more to the leader, a calm pair's failover [may outlast the lease](#a-pair-that-is-far-from-the-leader).
- A calm member's channel to a coordinator that has lost power is found dead only when it next asks, or after 230 s. Until then it hears none of that one's calls.
