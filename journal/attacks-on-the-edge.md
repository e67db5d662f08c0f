# Attacking the fixes for tokens, disks, links and readers

The fixes for these had passed their own reproductions and a review. Someone who wrote none of them then attacked them in other ways, with real processes on one machine, and compared
each row of the [threat model](../docs/reference/threat-model.md) with the code.

## What broke

All of these are fixed.

- [A mistake in one file of the credentials kept a revoked site in.](bug-bad-file-blocks-revocation.md)
- [Links that a thief left waiting locked the real site out.](bug-waiting-links-lock-out-a-site.md)
- [A site that sent each large update just in time held its rule up for good.](bug-slow-site-holds-a-rule-each-time.md) This one was shown in a story, not with real processes.
- [A reader filled a standby's memory with request bodies](bug-readers-bodies-fill-a-standby.md), and [a site's by reading its sums slowly](bug-slow-readers-fill-a-site.md).
- [Crowds on the calls that take no turns delayed statuses and pages.](bug-crowds-that-take-no-turn.md)
- [A store that was damaged among its notes caused a panic.](bug-damaged-notes-panic.md)
- [Freed memory was kept without end.](bug-freed-memory-is-kept.md)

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

## What was only read

The bounds on what a site can say in a report, on pages that wait and on Arrow streams were compared with their constants. Revocation of coordinators and of etcd's members, and a site on a disk that fills while it runs, were not attacked again.

**Not settled.** In 3 of 32 trials with a crowd of readers, on busy cores, an Alertmanager that held 40,000 alerts showed a change only after over 16 s. In 16 later trials the worst was 4.2 s. It is not traced.
