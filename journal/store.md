# The store: a log of records, and one transaction

The store must fence a deposed leader, commit again within 0.7 s of losing etcd's leader, take 64 rules' cuts in one
commit, and never make a replica serve an older epoch, even if it goes backward itself. [docs/replicas.md](../docs/replicas.md)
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
