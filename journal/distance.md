# Coordinators in three regions

**The problem.** At 30, 70 and 150 ms apart, two healthy replicas answered 503 over 90% of the time, and with 2% loss a failover took up
to 4.6 s. Three things assumed that coordinators are close. A status waited 250 ms for a linearizable read, which takes up to two round trips.
A request to etcd was repeated every 20 ms, each time on a new connection. And the time budget had 200 ms to spare.

## The choices

- **The distance is a setting**, `coordinators_apart`. At first it was measured: [see below](#from-a-measurement-to-a-setting).
- **Measure with the pings that the election already sends**, to warn of a wrong setting. The least sample of 3 s leaves out queues and retransmissions.
- **Beats of 1.5, 1 and 0.5 s only** ([70 ms now gets 1 s](beat-under-loss.md)), since sites keep keyed sums in panes of 0.5 s. At 70 ms the budget would allow 0.8 s, so pushing
  costs 2 messages a second where 1.25 would do. [docs/guides/replicas.md](../docs/guides/replicas.md#coordinators-that-are-far-apart) has the prices.
- **gRPC through `reqwest` and `prost`**, with the dozen messages written out. `etcd-client` needs `protoc`, and would not use the TLS
  settings that follow renewed certificates. Attempts now share a connection, so the shared backlog of [store.md](store.md) is gone. The first
  repeat waits half as long again as the usual answer takes.

## What it measured

Four virtual machines: three coordinators, each beside its member of etcd, and eight sites and the client on the fourth, 190 ms away. The build
was that of the commit that added the model check. A proxy in front of etcd froze the leader and etcd's leader for 4 s as the first commit
after a crossing passed through it, so that commit arrived only after the takeover. Each of the 23 alerts came from the next leader.

| | |
|---|---|
| 70 ms apart with 2% loss, 23 freezes | median 1,221 ms, **worst 2,675 ms**, never UNCERTAIN |
| 30, 70 and 150 ms apart, 12 clients for 20 s | 415 answers from the three replicas, no 503 |

Every crossing began about 0.1 s after a beat. It was so steep that its commit came after about 0.4 s, and a gentler one may take 0.3 s more. Six of
the 23 took over 1.8 s. We did not trace those; a split vote in etcd would explain them, and the budget has no room for two.

In the simulator, with the same freeze and etcd's longest election, 60 runs each:

| Apart | Median | Worst |
|---|--:|--:|
| close | 989 ms | 2,022 ms |
| 30 ms, 2% loss | 1,163 ms | 1,861 ms |
| 70 ms, 2% loss | 1,392 ms | 1,805 ms |

Its first run at 70 ms broke the 3 s, through a fault in the new [election](election.md#wrong-guesses).

## From a measurement to a setting

Until 455080d the coordinators chose the beat from the round trips that they measured. A class of distance was fixed for a term, so each change began a new one.
We patched that twice, with hysteresis between classes and with 30 s before a rise. But a full line still looks like distance, and every new term sends all
keyed sums again, which fills the line. In seed 30019470 that gave three terms in a row, and a wrong UNCERTAIN. Operators know where their coordinators are, so we now ask them.

| Option | Outcome |
|---|---|
| Measure, and change the beat within a term | Not built. A measurement under load would still restart every rule |
| A flag on each coordinator | Not built. Replicas could disagree, and a change would need three restarts |
| A setting in the rule file | Chosen. It is stored once, and changes as the lease does, by laying the rules out again |
| Let reads of etcd wait only as long as the setting says | Not built. That is the 503 at the top of this page, for anyone who forgets the setting |
| Let them always wait as if for 200 ms | Not built. A replica that is cut off would hold each client for 1.8 s, and not 0.25 |

So the measurement keeps one use besides warning: a read of etcd waits for the longer of the two distances. Orders still carry the class, since a leader
of an earlier release measures it. The protocol lost 45 lines, and the warnings added more than that outside it.

Seeds from 34000000 on, with the shipped policy. One in four or fewer has distant coordinators.

| | Seeds | Wrong | Only late | Median alert | p99 |
|---|--:|--:|--:|--:|--:|
| Measured (b66e4a8) | 8,000 | 2 | 10 | 579 ms | 1,653 ms |
| The true setting (b66e4a8 with this change) | 8,000 | 2 | 11 | 561 ms | 1,639 ms |
| The default setting whatever the distance (6bd1f90) | 4,000 | 1 | 3 | 654 ms | 1,699 ms |

**The sweep shows no gain.** The same two seeds are wrong before and after, and 8,000 are too few to see a rarer fault. The evidence is the shrunk seed 30019470,
which now passes, and that no code is left that could begin such a term.

**Wrong guess: that a change of the setting is just like a change of the lease.** The generator never edits it, so we ran 4,000 seeds in a build where every rule file set another beat.
In two, a keyed rule was UNCERTAIN for 0.4 s. In the one that we traced the beat had grown to 1.5 s, and the leader asked for the last of the new beats, at which the site had kept no groups. Sites now keep them
at the default beats too, which is more work only at a beat of 1 s or under a short lease. Fourteen more seeds were the checker's mistake: it took a lone coordinator's beat to be 1.5 s.
