# The shape of the protocol: beats, and floors that sites write

**The problem.** The classic protocol's state is a set of agreements: each site holds a zone that the coordinator gave it, and slack
moves from one site to another only after both have confirmed. On a real network every one of those steps can be cut in half, and
its storms are bounded by nothing but the round trip. We wanted a design in which neither problem arises, before tuning any.

Only the chosen options were built. The rivals in the lab stand for the others, and [silence.md](silence.md) has the measurements.

## Check at beats, not at every tick

| Option | Bound on a site's unasked reports | |
|---|---|---|
| Check every tick | 10 a second | the classic protocol: 7.4 under hover |
| Check every tick, with a budget for each site | whatever the budget is | a site must withdraw its floor and pace itself: one more state, and one more message to lose |
| **Check at every 15th tick, the same for all** | 0.67 a second, which is push | chosen |

A crossing that lasts 3 s contains a beat in its first 1.4 s, so the promise needs no more. Noise between beats breaks no floor.
And a paced report, a heartbeat and a broken floor all fall on the same ticks, so all rules share one message.

The price is delay, since a crossing is seen only at a beat: a median of 715 ms. Extra cuts, timed by the floors' own trends, bring
that to 215 ms.

## The site writes its floor, and the leader only adds up

If the leader hands out allowances, it must know which version each site holds, send again what a reconnect lost, and take slack back
before it gives it away. Here a floor is a statement of the site's, which the leader counts once it has it. A lost order leaves a
beat unproved, and an unproved beat is cut. So a torn reference needs no code of its own.

The price is that the leader cannot stop sites from claiming more slack than there is. It then resyncs.

## A base for each site

The usual argument measures every drift from one cut, so that moving the reference takes the whole fleet. But the sum only needs the
points to add up. So the leader keeps half of the shares for a term of its own, and a site may move its drift there whenever it
reports. Drifts that cancel across sites then cancel before the zone's curvature is charged for them. That is worth 10% of a
slow crossing and 27% of `waves` on correlation. It also makes a missing or returning site a local matter: with 8 sites down, calm
costs the same as with none.

The price is that each site's share is halved, which doubles the curvature that it pays, and that a report carries sums.

## Late heartbeats, and a probe

A heartbeat every 7 s of a 10 s lease leaves time for one to be lost. Instead it comes at 9 s, and one that is 350 ms late is asked for
on every route. That is 16% of all calm traffic. The risk was UNCERTAIN on a lossy network, since TCP may take most of the remaining
second to send a packet again. [At 0.5% loss](full-scale.md) it did not come about.

## Failover inside the 3 s

etcd's leases were not tried: measurements made before this project put their expiry at 2.4 to 4.3 s when etcd's leader dies too.
Standbys watch the leader's pulse instead, and gather their first cut while etcd elects. The worst case adds up to
[2.8 s](../docs/reference/edge-cases.md#the-worst-case), which is why a beat is 1.5 s and no longer.

A new leader inherits no floors. Replicating them would save one resync, about four messages a site, at each failover, and would
put every report through the store.
