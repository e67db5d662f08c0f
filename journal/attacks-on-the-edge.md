# Attacking the fixes for tokens, disks, links and readers

The fixes for these had passed their own reproductions and a review. Someone who wrote none of them then attacked them in other ways, with real processes on one machine, and compared
each row of the [threat model](../docs/reference/threat-model.md) with the code.

## What broke

All of these are fixed.

- [A mistake in one file of the credentials kept a revoked site in.](bugs/bad-file-blocks-revocation.md)
- [Links that a thief left waiting locked the real site out.](bugs/waiting-links-lock-out-a-site.md)
- [A site that sent each large update just in time held its rule up for good.](bugs/slow-site-holds-a-rule-each-time.md) This one was shown in a story, not with real processes.
- [A reader filled a standby's memory with request bodies](bugs/readers-bodies-fill-a-standby.md), and [a site's by reading its sums slowly](bugs/slow-readers-fill-a-site.md).
- [Crowds on the calls that take no turns delayed statuses and pages.](bugs/crowds-that-take-no-turn.md)
- [A store that was damaged among its notes caused a panic.](bugs/damaged-notes-panic.md)
- [Freed memory was kept without end.](bugs/freed-memory-is-kept.md)

## What held

| Attack | Outcome |
|---|---|
| A token with seven plain addresses in disguise, such as `HTTP://`, `localhost.example.com`, `127.0.0.1@10.0.0.1` and the second of a list | Each was refused before anything was sent |
| Other methods, and paths with `//` and `..`, with no token or one of the wrong scope | 401, 403 or 404 |
| The least and the greatest numbers and malformed text, in paths, queries and audits | An answer each time, and no crash |
| Withdrawing the tokens of an event stream, and of an upload, an edit and an audit whose bodies were half sent | Each ended within a second |
| Stalling in the handshake of either port, and in a request's head | Closed after 5 s and 30 s |
| A site's first start, killed or given a full disk at each of its `mkdir`, `rename`, `fsync` and `pwrite` calls: 64 cases | The next start took records each time |
| Each of a site's five files removed, emptied, halved, zeroed, scrambled, given a flipped bit, or failing every read: 50 cases | It started each time, with exact sums or with its rules marked incomplete |
| The same files failing to open at all | The same, but for `lock` and `state`, without which it stops with an error |
| Each page of `store.redb` damaged in four ways, and the file cut short, after a clean stop and after a kill: 154 cases | Apart from the four panics, it either ran the latest rules or stopped and said what to do. A file of no bytes is taken for an empty store |
| Crowds of 2,000 on a rule's history, and on the status of a rule with 40,000 firing groups | Another rule's status came within a second |

## The second attack

That left revocation among coordinators and etcd, the new fields of wire version 6, and some bounds that had only been compared with their constants. These broke, and are fixed:

- [Watches piled up in etcd](bugs/etcd-watches-pile-up.md), and kept the connection to a revoked member open.
- [One site's small updates stopped the leader, and its floors were not bounded.](bugs/small-updates-stop-the-leader.md) That was shown in stories, not with real processes.
- [A token that was commented out stayed good.](bugs/commented-out-token-stays-good.md)

| Attack | Outcome |
|---|---|
| Revoking the leader, a paused leader or a standby, without telling it | All links to it and from it closed within a second, or as it woke. The others had a crossing within 1.2 s, it answered 503, and its event stream ended within 2 s |
| Giving that list to the sites and to only one of the other two coordinators | That one answered 503. The revoked leader went on through the other, as the threat model says. **Copy the list to every coordinator** |
| Revoking a member of etcd that went on running, with watches open | No further byte was sent to it. The term stayed, and crossings took at most 1.2 s |
| 3,000 stories in which one site sent the least, the greatest and nearly right numbers in 16 groups of fields, among them editions, reminders, ages, pieces and its last process | No panic and no overflow. No term ended, and each rule was SAFE again after the site had restarted |
| Compressed parts, whole and damaged, and reminders | The [fuzz target](fuzzing.md) now reaches them, and found nothing |
| Arrow streams with a dictionary at the bound, one over it, and over it in two halves; 200,000 views of one text of 4 MiB; a billion nulls; 50,000 empty batches; 5,000 columns | Each was taken or refused as documented within 0.1 s, and the site stayed under 50 MiB |
| 22 waves of 40,000 firing names, while the webhook refused every page | The coordinator levelled off at about 950 MiB, and had 1.2 GiB at most |
| A site's disk filled four times while it took records, twice with a kill and a start on the full disk | 507 while it was full. The sum was then exactly the 80,000 records that had been acknowledged |
| Adding 2,000 sites with long names and retiring the last 2,000, again and again | The 13th edit was refused with the reason. The sites could still be retired, and the next leader had a crossing in 0.3 s |
| Ten waves of 300 failing keys under `max_groups = 50`, with a site paused for most of them, asking every replica for those keys | None was SAFE while it failed, and all were afterwards. While the site was missing, unwatched keys were answered "not across". [That is fixed](bugs/own-finding-leaves-out-unwatched-keys.md), and a second run had no such answer |

## Why Alertmanager was once 16 s behind

In 3 of 48 trials with a crowd of readers, on busy cores, an Alertmanager that held 40,000 alerts showed another rule's change only after over 16 s. Later trials put a relay in front of it, to time the request that carried the change.
The coordinator, which had 80,000 keys across, shared three cores with Alertmanager, the sites and the crowd.

| | Trials | The request left after | Alertmanager showed it after |
|---|---|---|---|
| As before | 30 | 0.5 to 3.2 s | 1.1 to 4.1 s |
| With nine busy loops on those cores too | 15 | 2.3 to 10.4 s | 3.8 to 10.9 s |

Alertmanager showed each change at most 2.5 s after the request, which is the time of one or two looks through its alerts. So **the delay is the coordinator's, and comes from a lack of processor time.** With the busy loops it lost its
read lease and answered 503 for up to 11 s, and it did so in trials with no crowd too. The 16 s itself was not seen again; those trials ran while the machine's load was about 200.
A coordinator with that many keys across needs [cores of its own](../docs/performance.md).
