# The store: a log of records, and one transaction

The store must fence a deposed leader, commit again within 0.7 s of losing etcd's leader, take 64 rules' cuts in one
commit, and never make a replica serve an older epoch, even if it goes backward itself. [docs/guides/replicas.md](../docs/guides/replicas.md)
says what was built. The figures are from loopback, etcd 3.4.23 and the test profile, on a machine busy with other work:

    cargo test -p safezone-coordinator measure -- --ignored --nocapture --test-threads 1

## One key for each commit

A key for each rule's status and cut would need over 128 operations for 64 rules, which is etcd's limit. So a commit is
one record, and redb and etcd share all the code above "append if the head is this". That layout was chosen on paper;
the other was not built.

| One restatement of 64 rules | JSON | postcard | shared cuts, in columns, with zstd | claim | commit, and a standby's copy |
|---|--:|--:|--:|--:|--:|
| 800 sites, 1 window | 4.1 MB | 1.0 MB | 12 kB | 5 ms | 6 ms |
| 800 sites, 64 windows | 4.1 MB | 1.0 MB | 138 kB | 6 ms | 26 ms |
| 10,000 sites, 1 window | 52 MB | 13 MB | 144 kB | 25 ms | 24 ms |
| 10,000 sites, 64 windows | 52 MB | 13 MB | 1.7 MB | 21 ms | 225 ms |

The last is over etcd's 1.5 MiB, and so could be the backlog of a long outage. Such a commit is written in pieces.
The times are medians of 10, through etcd's JSON gateway. They are small enough that gRPC was not tried.

## Never waiting for an attempt

etcd's leader is killed or paused, and a commit is made at once. Median / worst of 20, in ms. The last two rows
were measured by editing `etcd/race.rs`, and are in no commit.

| Election timeout | A new attempt | Killed | Paused |
|--:|---|--:|--:|
| 100 | every 20 ms | 138 / 199 | 125 / 185 |
| **250** | **every 20 ms** | **303 / 430** | **318 / 465** |
| 500 | every 20 ms | 666 / 908 | 602 / 904 |
| 1,000, etcd's default | every 20 ms | 1,200 / 1,700 | 1,300 / 1,900 |
| 250 | every 200 ms | 419 / 627 | 441 / 817 |
| 250 | after an error, or a 5 s timeout | 5,100 / 5,100 | 10,100 / 10,100 |

250 ms is the longest of these that fits the budget; 100 ms leaves no room for distance between members. A standby's copy
had the commit about 1 ms later (worst 9 ms), because it follows every member and so never has to notice a dead one.

## Haste that kept etcd slow

Each attempt that waits needs a connection of its own. Where those are dear, the attempts are the load. An
[outside check](independent-check.md) met that on a starved machine, as 503 from every replica for seconds. To make it happen at will, all
links of a real cluster go through one thread, in which each new connection costs some time, and the links to etcd stall once, for 0.5 s.
The table gives how long the replicas then answered 503, in one or two runs each. "Never" is the 30 s that we watched.

| A connection costs | 8 ms | 20 ms | 40 ms |
|---|--:|--:|--:|
| full haste for 2 s of each request (b2ad2f0) | never | never | never |
| each request slows down by its own age | 2 s | never | never |
| the same, and writes that lose are left to finish (12 s watched) | | never | never |
| **all requests slow down by a shared backlog** (05c358f) | **1 s** | **3 s** | never |
| all requests take turns by a shared backlog | 1 s | 2 s | 6 s |

Slowing each request did little, since a candidate gives up its claim every 700 ms and makes a new one. Taking turns does best, but a
commit could lose every turn to the reads, so we kept the form in which a first attempt never waits. The other three are in no commit.
At 20 ms there was a second spell of up to 2 s some 18 s later, with no stall; we did not trace it.

The price is a later retry after an election. With a timeout of 250 ms, in three runs of 20 kills and 20 pauses, the median commit went from
278–339 ms to 297–336, and the worst from 469 to 525. The budget has 700.

**We twice believed a fix that was none.** The experiment first charged for connections from the start. etcd's first election then
filled the pool, so the stall needed no new ones, and both b2ad2f0 at 8 ms and the second row at 20 ms seemed to recover at once.
A count of zero new connections gave it away.

## A linearizable read for each status

The leader's word alone would let a client see a change on one replica and then its predecessor on another. One read of
the head answers everyone who was waiting when it began. On a standby, one client saw a median of 2.1 ms, against
0.14 ms on a lone coordinator; 16 clients made 4,424 calls on 685 reads. The price is 503 while etcd elects. Streams need
no such read, so alerts do not pay it.

## What was wrong

- **A record's stamp named its coordinator, not its process.** Two processes with one name that claimed in the same
  second wrote the same head, and each took it for its own. Found by reading; the test written for it then showed both
  winning. Fixed in 2a59be3.
- **A redefined rule kept its old status** until its first cut, so `rules apply` could be followed by a SAFE for a
  limit that no longer ran. The copy now forgets it.
- **Records had no checksum**, on the guess that redb would notice damage. Overwriting part of a file made redb panic
  instead. Records now carry one; the panic remains.
