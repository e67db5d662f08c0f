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
- **An active member that hears the coordinators, and cannot reach them, is replaced late.** It hears the first calls, so its partner suspects nothing until TCP stalls. This is not mended. It is the only failure left in the 400 seeds: in 7, statuses were UNCERTAIN for 0.1 to 0.6 s. With `--restores`, a cut both ways did that once, for 0.1 s.
  Failing over whenever a report goes unanswered would mend it, and would have every pair fail over under a leader that is overloaded.
- **A disk that is lost just before a restore stops its pair**, in 2 of 100 seeds with `--restores`. For all that anyone knows, the lost part of the store had made that disk the only one. An operator must accept the loss. The simulated one does not, so those seeds fail.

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

## What is left

Never run on real processes: a restore of the store beside a pair, and a disk that is full or hangs. Only the simulator has those faults.

- A member that starts on an old disk while its partner is down is caught only by the position that the site last reported.
- Damage in the middle of the active member's log is copied over the standby's good copy, and nothing reads the standby's closed segments again for rot.
- A member must reach the leader itself. No replica relays what it asks.
- If a store is restored while no member serves, and no coordinator notices, the pair cannot change its members.
- A standby that is ahead after both have lost power answers 503 until a coordinator leads.
- Over a round trip of 200 ms to the leader, a failover for a pause may outlast the deadline of a cut.
- A calm member's channel to a coordinator that has lost power is found dead only when it next asks, or after 230 s. Until then it hears none of that one's calls.
- Turning a lone site into a pair restarts its process once.
