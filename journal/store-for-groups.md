# A store for thousands of groups

[The store](store.md) was made for 64 rules. With `by`, one commit can hold 10,000 changes, each alert can have a wait that must
survive a failover, and the records were still the protocol's own types in postcard, so that any new field made an upgrade an outage.

## What was quadratic

These were found by reading, and were not timed. Each change searched the record's cuts by comparing all their inputs. A record that was
too large was packed again and again until it fitted. Each commit walked the whole history to trim it. Each `GET /v1/cuts` unpacked the
whole record, and each status searched the list of rules.

Now a record is filled in one pass, a cut is packed once for each `Arc`, and history is a queue. Which records may be deleted is worked
out only at a sweep. With a cut of 800 sites and five movers for each group, on three members of etcd on loopback, in the test
profile, at a load of about 60 on 32 cores (`cargo test -p safezone-coordinator groups -- --nocapture`):

| Groups that fire | Stored | Committed, and in a standby's copy: median of 5 (range) |
|--:|--:|--:|
| 1 | 12 kB | |
| 1,000 | 115 kB | 33 ms (18 to 42) |
| 10,000 | several records | 282 ms (266 to 375) |

Of the 103 bytes for each group, 88 are the value and the movers' figures, which do not compress. We kept them at full precision.

## The format

Postcard with types of its own and a version would have been the smallest step. But during an upgrade the *older* release must read what
the newer leader writes, and postcard cannot skip a field. Every new field would have needed two releases. So records are Protocol
Buffers, written as Rust structs with `prost`, which needs no `protoc`. A reason that a release does not know is served as `unrecognized`.
A record of this release is checked in as bytes, for later ones to read. The old format is not read: that would have meant freezing a
copy of the old types for a single upgrade.

## Waits, and groups that came back from the dead

Storing all alerts' states in each commit is simple, and costs the number of alerts at every beat. Storing differences is cheap, but a
record is kept for as long as any one of its changes is in force. Suppose that 600 groups fire in one record and 599 recover in the next.
The second record is deleted and the first is not, so a replica that starts would find all 600 firing.

So the leader writes a checkpoint of the states, and of the epochs in force, once the differences outnumber the states. The first plan put
it all in the claim. Keys come from outside, so 10,000 long ones would have outgrown etcd's limit and no leader could ever have been elected.
A checkpoint therefore goes in parts of 128 kB, one in each record, between the other writes.

## The storm that no leader survived

The same test on real processes (release build, four sites, three coordinators, load 20 to 110) makes every group cross with one batch.
These are single runs, with a stand-in for Alertmanager.

| Groups | First at Alertmanager | All there | Leader's memory | Then one more group, as the leader is killed |
|--:|--:|--:|--:|--:|
| 10,000 | 1.2 s | 1.4 s | 128 MiB | 0.7 s |
| 40,000 | 2.1 s | 4.0 s | 430 MiB | 1.4 s |
| 100,000, at first | never | | | |
| 100,000, now | 7.0 s | 15 s | 1,047 MiB | 3.6 s |

At 100,000 the commit took seconds. After 300 ms the leader took that for a stalled store and stopped its heartbeat, as it is meant to.
The next leader had to restate the same groups, and went the same way, for as long as we watched. Now a commit is stalled only if no
*part* of it has been stored for that long. That run then paged 99,999: the history holds 100,000 changes, and the rule's own made one
more. Pages now also read the statuses that are in force but have left the history.

So the 3 s do not hold for 100,000 groups at once, and the lead still changed in that run; we did not trace why. A client of the event stream can also fall out of the history then, and gets 410.
