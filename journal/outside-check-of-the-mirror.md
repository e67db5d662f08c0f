# The mirror and the stored last sums, checked from outside

**The problem.** Standbys now mirror the ledgers, keyed rules run on worker threads, the store keeps the sites' last sums, and the store, the pager and a site's sums were made faster.
A model that wrote none of that ran [the promises](../checks/promises.md) on real processes, added faults and stories that aim at those changes, and read the changed tests.
