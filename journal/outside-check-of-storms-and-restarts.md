# An outside check of storms, restarts and pairs' disks

A model that wrote none of `062dafbb..ce1326cf` read its changes to the protocol, the site, the store and the pager for a wrong SAFE, a lost page or record, a falling epoch, or an upgrade that fails. It then tried its best leads.
All runs were of development builds on three cores of a busy machine, so they say nothing of deadlines.

**It found no wrong SAFE and no falling epoch.** It found two faults in how a pair treats damaged and copied disks. Each takes two bad disks, and neither is silent. [Both have since been mended](pairs.md#two-bad-disks), but for two narrow cases.

## A rolling upgrade from b222729a

Three coordinators and three sites had 60,000 customers, under a quick keyed rule, a slow one with a window of an hour, and a plain one. One node after another was upgraded, and after each, 700 more customers crossed.
Then twice 3,000 crossed, and the leader and every site were killed. A client polled every coordinator throughout.

| Order | Runs | Checkpoints at the kills | Outcome |
|---|--:|---|---|
| The runbook's | 1 | Format 3, and a replay of the log since | The firing customers were the true ones after every step, and all 1,268,100 records counted once |
| Two sites first, then the leader, with three more kills of a leader among mixed coordinators | 2 | Format 5, after an edit | The same, with 1,988,100 records. Each of 3,000 rows of three queries had its true value |

No firing rule was served as SAFE, and no epoch fell. In the first and the last run the pages were counted: each of the 21,805 alerts had one incident at the webhook.
Whether an update went in parts, or a standby took a snapshot, was not observed.

## Pairs

A pair took 100 batches in about 3 s. The coordinator and both members were then killed, and the disks were changed as below. Member a had been active.

| Member a | Member b | Outcome |
|---|---|---|
| Has lost its state, its log, or the second half of its log; or has lost its `pair` file and has a bad byte | Intact | SAFE with every record |
| A bad byte | A bad byte elsewhere | The same |
| A copy, with a bad byte or started twice | A copy | The same |
| Has lost its state | A copy | Every record, and UNCERTAIN with `lost_input` |
| **Has lost the second half of its log** | **A copy, or a bad byte** | **53 batches are given up** in two runs of three. In a fourth, with 12 s before the kill, none was |
| **A bad byte, and is started twice before b** | **A bad byte elsewhere** | **The site stays down** in both runs. In one, `accept-loss` was given, and it then had every record |

### A longer log gives way to a shorter one

A member knows that its log has been cut only if its state has a later position, and that is saved every few seconds. So member a passed for whole.
Member b had left the set, and two logs are compared only if the set lists both. So b followed a, and moved the batches that only it had to `log.set-aside`. The rule was UNCERTAIN with `lost_input`.

By the code, the longer log would have won before `e0bf75a2`. A snapshot under a should do the same as the cut, and was not tried.
A cure would have the member that is in sync take the end of a longer log with the same id, as it takes a hole.

### A damaged member forgets which disk it was

Each start on a damaged directory calls `Saved::disowned`, and the second overwrites `former` with an id that no set ever listed. So `succeed_former_disk` never applies.
It should keep `former` unless the set lists the present id.

## The simulator

1,756 fresh seeds of 19 kinds were run. Two more sweeps were stopped before they gave a result. Eight seeds were wrong or late. Each was replayed at `062dafbb`, and **none is new**, though one moves to another timing.

| Seed | What happens | At `062dafbb` |
|---|---|---|
| `--still` 9929088 | A page of `sum(size_kib - 50)` `below` 0 ends on still data, and pages again 11 s later. One site returns as another leaves, and both have negative parts. It looks as if the returning part passes for a halving of the others' total, which drops the last word | The same |
| `--restores` 9910010 | A customer pages 15 s late, after a restore while its only site ran twice | The same |
| `--dense --sources` 9945012 | A customer's page stays open 41 s too long | The same |
| `--dense --sources` 9945003 | A region's partial finding is across for 1.6 s, on a count over no site | The same |
| `--dense --sources` 9945011 | A held page names a site that cannot be what keeps it open | The same, under another of seven timings |
| `--clocks` 9947045 | Rules stay UNCERTAIN with `maintenance` for 38 s, and an alert is 15 s late, after the leader twice restarts on a wrong clock | The same |
| `--clocks` 9947024, `--pairs --restores` 9930044 | UNCERTAIN for 1.4 s and 0.1 s too long | The same |

None was traced here, so the checker may be at fault in some. [Four were later](six-wrong-pages.md).

## Read, and found sound

- A rule's own end in the read lease is never after a site's lease, and a rule that is held back keeps the earlier of its two ends.
- An inherited status is checked against the circumstances at every step for as long as it is kept.
- A slow rule gets its extra round only if every site has spoken of that tick, and every firing key is across there.
- An update in parts holds up the round until its last part, and a snapshot has the parts that have come.
- No round lists a key twice, which would now stop the leader. No dictionary is swept between the ticks that a replay adds up together.

## The changed tests

[An earlier review](review-of-tests-changed-after-a1867fe9.md) has most of them, and this one agrees with it. No assertion was loosened without a cause. But three changes took away some cover, and their commits do not say so.

| Change | What went with it |
|---|---|
| `a_frame_that_would_keep_a_standby_from_its_pings_is_not_mirrored` was replaced | It was the test of `MOST_MIRRORED`. That guard is still needed, since a site of b222729a sends no parts, and no reply goes in parts |
| The simulator takes an old disk of an odd age for a copy | Both old disks of the plan `2-pairs` have odd ages, so it became easier as its mark was taken off. With even ages it passes too, under 12 timings |
| A member recognises a copy | The backup in `either_member_may_be_killed_paused_stopped_or_lose_its_disk` is one. So no test on real processes now has an old disk that passes for the member's own. The model and the simulator do |

Three more are weaker, each for a stated cause. A ticket's test waits 12 s for stopped input where it waited 4. The rotations behind nginx have only usual names. And [a planted bug](planted-bugs.md#after-the-five-redesigns) was replaced, so no test needs the kernel's own limit for an open key.
