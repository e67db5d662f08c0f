# Floods of keys

Anyone on the internet can choose a rule's keys, by choosing a `Host`. The aim: a flood of keys, long or many, from requests or from a lying site, leaves at most
new keys unwatched, says so, and names the site. [groups.md](../docs/internals/groups.md#too-many-keys) has the result.

## The problem

Each of these was seen on real processes at fc11f08.

| Cause | Effect |
|---|---|
| 20,000 hosts of 250 bytes, within both of the rule's limits | The honest site's report passed 4 MiB. Its link was closed again and again, and every rule flapped |
| One host of 300 bytes in each window | Any customer that the site does not serve could neither fire whole nor resolve |
| A site names 120,000 keys | The leader's table was full. A customer that failed elsewhere had no finding, and the reason named the honest site |
| A site names keys of 1 MB | The leader passed them on, and after the next edit all honest sites went missing |
| A site dates its updates in the future | UNCERTAIN with no site named, and 1.9 GiB in the leader's queues |

The bounds were counts for the whole fleet, and there was one bit, "crowded", for every way of lacking room.

## Sharing the leader

| Option | |
|---|---|
| An equal part for each site | At 800 sites that is 150 keys, but the first lender must name every customer |
| Evict the newest key of the site that has most | Every stream that numbers the key must then be mended, and its floors taken out |
| **A dynamic threshold** | A site may take more while it has less than is free. It needs no eviction and no setting. It costs twice the capacity, so that one honest site can still bring `max_groups` |

The same rule shares key numbers, and the bytes of the names in orders. An order must be bounded where it is made. Sending directives in parts was rejected: a site cannot answer a
query until it has them all, and would go missing meanwhile. So was evicting old directives, which sends the same names to 800 sites in every round.

## Reports that fit

Splitting one update over several reports would leave nothing unwatched. But an older leader would take the first part for the whole, and 30 MB would still be ahead of the heartbeat.
So a site puts statements off, and says which keys that leaves unwatched. It has no model of the encoding: it makes the update, measures it, and makes it again with fewer keys if it must.
The budget is not in the order, as it is one constant at both ends.

The bound on a site's entries is gone. It let a flood's dead entries keep an old customer's exception out. A site now drops the entries of keys that have left its table as soon as it has more than `max_groups`.

## Which keys are in doubt

A site that has no records for a key cannot tell "none came" from "I turned them away", unless it remembers something.

| Option | |
|---|---|
| Remember the customers, which are bounded, and not the flood | A site knows only its own. Telling every site every customer is the traffic that the method exists to avoid |
| A Bloom filter of 128 KiB | By the usual formula it mistakes 1.5% of customers at 100,000 keys, and 84% at a million. It cannot forget, so it needs generations, and a sparse form for the wire |
| **A hash of each key, up to 32,768** | The same 128 KiB. It mistakes one customer in 130,000 at worst, forgets each key on time, and a change is just the hashes that came or went. Past its bound it stands for every key |

Neither outlasts a serious attack, which can bring millions of keys in a window. The filter would hold out about five times as long, for more code. Past the bound, a customer
that the site does not serve has a partial finding, which still pages.

The replicas need the hashes too, to answer SAFE for a calm key. The read lease goes ten times a second, so each link remembers the last set and sends only the difference.

## What the simulator said

`safezone-lab sim --seeds 19000000..19001500`, with every feature on. Other fixes landed between the runs, so only the failures that name `too_many_groups` or a flood's key are this work's.

| With | Seeds with a wrong AlertInTime | with a wrong UncertainOnlyWithCause |
|---|--:|--:|
| one kernel, and the old bounds | 38 | 65 |
| fair shares, reports that fit, and hashes as far as the leader | 15 | 32 |
| silent keys, and asking for keys that a stream leaves out | 4 | 23 |
| hashes in the read lease | 7 | 6 |

The last row's rise is of causes outside this work, but for two: an edit made the kernel forget for a moment that keys were unwatched.

Guesses that were wrong:

- *Twice `max_groups` is enough for the leader.* Sites are flooded with different keys, and an old customer that then failed at one of them was refused. A low `max_groups` now
  does not shrink the leader's table, and a reserve is open to a site that names just a few keys.
- *A key that a stream leaves out has a partial finding.* Its value then left out a site that has its records, and matched no cut. Such a key is now asked for.
- *A key that was turned away matters for a window.* If silence fires the rule, it matters for `forget_after` more.
- *A threshold alone shares key numbers fairly.* It gave the second of two honest sites less than half.
- *Dropping an update that is dated in the future makes the liar go missing.* It came back with its next report, and was named in 14 ticks of 200. The whole report is now dropped.

What is left: a new leader does not know which keys are old. With the simulator's tiny bounds it sometimes refuses an old one, or gets its name a few rounds late, and says UNCERTAIN.
