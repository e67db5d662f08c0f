# When a new leader calls a site missing

**The problem.** A new leader has heard no site, so it has no leases to go by. If it gives up on a site too soon, a healthy fleet turns UNCERTAIN. If it waits
too long, the partial finding is late. Seed by seed, six rules had grown around that:

1. A site that the last read lease called missing was missing at once, unless all were.
2. One that the store called silent, or had never heard of, had 0.7 s.
3. Any other had 1.4 s.
4. The claim extended each wait to at least 0.7 s from then.
5. A coordinator that began another term carried its waits over.
6. So did a candidate whose first cut had grown stale, if it had stood for under 1.4 s.

Several served a leader that might be cut off from everything. Since only [a majority leads](election.md), such a leader no longer exists.

## The rule

A site that a coordinator has yet to hear has a **first lease**: 1.4 s, or 0.35 s if the last leader was going without it. It ends like any other lease.
See [`Lease::first`](../crates/protocol/src/sites/lease.rs).

| We considered | Why not |
|---|---|
| 1.4 s for every site | A site that has been away for an hour would delay the partial finding at each failover, and the budget has 200 ms to spare |
| Missing at once, if the last leader was going without it | The last leader may have been the one that could not hear. Rule 1 needed its exception for that. A candidate's cut takes 0.3 s anyway, so one question costs next to nothing |
| Carry the real leases over, in the store | Marks are stored every 10 s, which is a whole lease |
| Take the missing sites from the store alone | It would have to be written at each loss and return. The read lease has them for nothing, and the store is there for when that is lost |

Only the chosen rule was built. On the same 12,000 seeds (`safezone-lab sim --seeds 47200000..47212000 --without customers,bounds`):

| | Wrong | Late |
|---|--:|--:|
| Six rules | 0 | 12 |
| One rule | 0 | 11, all among those 12 |

Two known failures, `5010054` and `5023912`, passed their three timings with it, and had not just before.

## What else went

- **The pardon.** A site that was lost just after the leader's own pause did not count as flapping. That mattered while flapping held SAFE back. Now it only saves a cut.
- **Counting flaps.** Three losses in 180 s, for 45 s, became two in 90 s, for 90 s.
- **Guessing whose link is left.** A restarted site that had spoken on the only link, and was then cut off from the leader, was not believed through a standby: the link might have been
  the old process's (seed 44221928). But the leader had seen that it was not. It now remembers how many links there were when a process last spoke on one.
- **A candidate's probe held back the leader's first.** No standby relays for a candidate, so only the leader's probe can show an old process to be gone. A restart during a failover is believed
  up to 350 ms sooner, and an old disk gets its new log id that much sooner too. Seed 32505170 had reported lost input for too long.

With these changes, the shrunk plans of 44221928 and 32505170 went from 26 and 3 wrong runs in 300 timings to none.

## What is left

A site that dies while no coordinator leads costs the next leader the whole 1.4 s, however long ago that was. With a keyed rule that has a long `for`, UNCERTAIN has then been up to 0.3 s late (seeds 47200579 and 47203871).
