# A limit and an owner for each customer

## The problem

A rule had one limit and constant labels, so a tier was a list of names in `where`. Adding a name changed the rule's sums, and left it UNCERTAIN for a window.
Applying one team's file removed every other team's rules. The aims: a million rows, 100,000 of them with limits, at no more than twice the calm traffic; and a row's edit under 200 bytes at a site.

## Who knows a key's limit

| Option | Why not, or why |
|---|---|
| Sites prove the strictest limit in the table, and the leader judges by each key's own | It needs no protocol. But one row of 0.1% would put every key with an error in debt, and each change of the strictest would replace the monitor. Not built |
| Sites prove the default, and keys with stricter limits are always pushed | 50,000 pushed keys is most of push's cost. It was planned as a first step, and skipped once the next turned out to be small |
| The table is a part of the rule source, which sites already get as a patch and keep on disk | The source is stored whole at each edit and holds at most 2 MiB, and sites would get the owners too. Not built |
| **The leader writes limits to each stream, and a site says which edition its statements are under** | Chosen. A stale site's floors are left out for the changed keys alone |

The first option survives for a rule with several fields in `by`, in its extreme form. The leader knows only ids, and cannot tell which of them have a given customer. So every key is pushed and judged by name.

**Editions have numbers, and are not known by their digests.** After edits from A to B and back, a site that last spoke under A may be silent under B. Its digest would pass.

**Limits are sent by name, and not by id.** A rule with no default needs the names, to keep room for those keys. One format is simpler, and front coding makes sorted names about as short as ids.

**The change is encoded once, outside the stream's adaptive coder.** That coder would run once for each site over 100,000 names.

**Rounding limits to a few digits** would bound the number of zones that a site makes. It was dropped: `below = 0.9995` rounds to 1, and a floor under a rounded limit cannot show that a key goes on firing. Zones are made when a key first has records.

## Where the rows are stored

Notes beside the log would have kept large values out of it. But a claim would not have carried them, and each of fencing, backups, `store copy`, a store that goes backward, and the simulator would have needed its own case.
In the log, shards that are named by their digests need no deltas and no compaction, and one row's edit writes one shard and a manifest.

**A bug that a test caught.** A copy kept only the last record of each shard. A shard that an unfinished edit had written again was then kept only after the manifest that listed it, and a replica that started had no tables at all.

## Namespaces

Each file could have been stored and sent by itself. As sections of one source they needed no new format in the store, on the wire or in a site's log, and editions, overlaps and patches work as they did.
The price is that two teams cannot change a shared field one after the other. An administrator applies the whole text.

## Measured

See "Tables" in docs/performance.md. Of 65 ways to save one spreadsheet, none was misread in silence. They did show that a space between thousands was refused.

## The simulator

The first 1,200 seeds of `--tables` had four failures. Two were the oracle's, which did not know that an edit starts a wait again. One (7000027) was 0.8 s late under a new leader that no site could reach, and was not looked into further.
One was wrong: a row was loosened just before a failover, and the new leader dated the recovery back by the new limit, so `keep_firing_for` ended 6 s early. An alert's state now stores the tick of the edit.

## Left

- A site does not keep the limits on its disk, and one that lacks the present edition at a new stream gets all of them, not the difference.
- A table of very many new limits takes effect before the sites have it, so the rule can be UNCERTAIN while they fetch it. Sending first and switching after would avoid that.
