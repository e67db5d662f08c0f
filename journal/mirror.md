# Standbys that mirror the ledger

**Not built.** The ledger replaced the old keyed path too late for this to be made sound. A new leader starts new streams, and every site states all that it has.
With 100,000 sparse keys at 800 sites that is only 2.2 kB for each site, but those keys are healthy and few have a debt. Busy sites with many debts were not measured.

## Why not forward the chunks

The first plan was for the leader to forward each chunk, and for a standby to apply them. But a stream's codec adapts to all that has passed in both directions, and a reply can be read only beside its request.
A standby would have to follow every request in order too, and one that lags would need a snapshot of the codec's models. A mistake in any of that would give statements that the site never made.

## A design that checks itself

1. A site keeps a **digest** of its statements: the sum of a hash of each bucket and statement. It changes with each update at no further cost. The site also keeps its last few seconds of updates, with the digest after each.
2. After a round, the leader sends the standbys the steps that it has applied, on a connection of their own, so that they hold up no heartbeat. A standby keeps a book, and computes the digests itself.
3. A new leader's first order names the digest that it has for the site. If the site finds it among its last few, its first update holds only the buckets that have changed since. Otherwise it states everything, as today.
4. Mirrored statements count for nothing until that update has come. The planted bug is a leader that counts them sooner.

A standby that lags, restarts empty or has a bug then costs bytes, and never an answer. The codec starts afresh, so the first updates are a little larger.

It would cost the leader a copy of all updates for each standby, and each standby a book. It would not shorten the larger part of a takeover in a storm, which is [taking over and judging the alerts](storms.md).
