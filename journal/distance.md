# Coordinators in three regions

**The problem.** At 30, 70 and 150 ms apart, two healthy replicas answered 503 over 90% of the time, and with 2% loss a failover took up
to 4.6 s. Three things assumed that coordinators are close. A status waited 250 ms for a linearizable read, which takes up to two round trips.
A request to etcd was repeated every 20 ms, each time on a new connection. And the time budget had 200 ms to spare.

## The choices

- **Measure with the pings that the election already sends.** The least sample of 3 s leaves out queues and retransmissions.
- **A class of distance is fixed for a term.** Changing the beat within a term would give floors that hold at some beats and not at
  others. A new term costs one cut, and needs no new case in the kernel.
- **Beats of 1.5, 1 and 0.5 s only**, since sites keep keyed sums in panes of 0.5 s. At 70 ms the budget would allow 0.8 s, so pushing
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
