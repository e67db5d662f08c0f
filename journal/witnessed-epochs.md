# Witnessed epochs

**The problem.** After a cold start a backup looks like an intact store. Three mechanisms guessed at the difference: lost terms, reminders of the alerts that fired, and the pager's bookmarks.
A reminder held 2 kB, so [the 71st key was SAFE](bugs/forgotten-alert-that-no-site-remembers-is-safe.md). It could only add alerts, so [a finished one fired again](bugs/restore-revives-finished-alert.md).
Applying one exactly once took three lists in the store. The last commit with reminders is `9b00d4f1`.

**The choice.** Do not rebuild what was lost. Find out only that something was, and let the kernel call it unknown. [The store's page](../docs/internals/store.md#witnessed-epochs) has the rule.
It took 1,130 lines out and put 500 in, tests included. The price is that an alert which a reminder kept FIRING is now UNCERTAIN.

| Question | Tried or considered | Chosen |
|---|---|---|
| Who is told of a change? | The fleet's first three sites. But a region is judged as soon as its own sites are heard, which may be before those | Three sites of the change's own cut, filled up from the fleet |
| Of which changes? | All of them, and then all that have an incident. Both took a story of three sites and 24 keys with a long `for` to 201 messages, against its bound of 135. The guess that waits were the cause was wrong: the keys fired | A term's first change, each end of an incident, and the other changes of an incident whose rule has `recover_at`, `keep_firing_for` or a short `for`. At most one message a second to a site |
| Which terms list what they skipped? | Only those after a cold start, as before. That needs a flag in each process, and misses a rollback that a running standby never saw | Every term. The list goes with the first commit, so a takeover has no further write |
| What keeps a site from forgetting the evidence? | Having it decide from what each leader says is intact, as reminders did | The leader sends 0 in place of an epoch until it has heard the site, and to a witness until the restore is stored |
| Is one witness enough? | It would survive the loss of two keepers, and a liar can fake its sums anyway. But one faulty disk would then put a fleet in doubt for `keep_firing_for` | Two, or an alert's only site |

**What it costs.** One bit in a report or an order while the epoch stands still, and three messages in each term. The test of an ask's size went from four bytes to five, because its example had lacked the edition that every real order carries.

**What cannot be known.** Put the sites' disks back together with the store, and every byte is as after a long stop. The stored alerts then stand.
