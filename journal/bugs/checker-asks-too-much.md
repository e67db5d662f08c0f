# The simulator's checker failed runs that kept every promise

**Fixed.**

Found by the outside review of `010f926`.

**How it showed.** A few seeds in 100,000 failed although the product did what [the guarantees](../../docs/guarantees.md) say. They are shrunk into the plans named
`checker-*`. Each was read against the guarantees, and the checker was changed only where it asked for more. No promise was changed, and the product pays nothing.
Each row has a test in [`excuses.rs`](../../crates/lab/src/sim/tests/excuses.rs), with a falsified record that still fails.

| Plans, after `checker-` | What the checker overlooked | What it now allows |
|---|---|---|
| `alert-fires-on-behind-a-partial-finding` | An alert goes on firing while a site is missing, even if its partial finding is back | If its last whole status was FIRING, it counts as having fired in a blind spell |
| `fault-breaks-the-wait-after-a-blind-spell`, `outage-breaks-the-wait-after-a-blind-spell` | After a blind spell an alert that fired is UNCERTAIN until its `for` is over, and a fault may break that wait like any other | The wait runs from the end of a fault that comes while the doubt may last, unless a wait must outlast that fault |
| `blind-recovery-held-to-a-later-wait`, `blind-recovery-of-a-key-held-to-a-later-wait` | An alert that recovered while its rule was blind was held to the `keep_firing_for` of a later edit | It is held to the one that was in force |
| `region-left-to-a-site-on-leave`, `plain-region-left-to-a-site-on-leave` | A region whose only site is on maintenance is blind at once. The checker saw that only if it lasted 3 s | A region need not be SAFE while some of its sites are out of the fleet and all the others are moving |
| `lease-runs-from-the-clone` | A second process that is heard while the first cannot be looks like a restart, so the lease runs from its last message | A loss of input may stay hidden for that lease, if the site stays away |
| `doubt-runs-from-the-new-log-id` | A site is not trusted within a window of getting a new log id, which may come a little after its return | The window runs from the first new id, if that comes within a lease and 2 s of the return |
| `two-long-names-fill-a-report` | A report holds its window and framing too, so two names of 1,000 bytes do not fit in 2,048 | Keys may go unwatched once they come within 96 bytes of the bound, which is 4 MiB outside the simulator |

Four more plans had been blamed on the checker, but the guarantees excuse none of them. They are the product's, and three were renamed for their cause:
`believed-clone-is-doubted-too-long`, `cut-waits-for-a-site-that-runs-twice`, `forgotten-duplicate-is-doubted-again` and `checker-lone-start-beside-a-hung-disk`.
Those three were `checker-doubt-runs-from-the-return-of-a-cloned-site`, `checker-neither-process-is-believed` and `checker-store-forgets-that-a-duplicate-left`.

**Review.** Each row was [reviewed](../review-of-the-stricter-checker.md) by someone who did not write it. The second was wider than its cause, and has been narrowed.
