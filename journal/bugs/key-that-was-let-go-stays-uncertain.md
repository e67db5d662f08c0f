# A key that the leader had let go was answered as UNCERTAIN long after its site was back

**Fixed.**

Found by a sweep of the simulator.

**How it showed.** More keys ended while a site was missing than `max_groups`. After the site's return the rule was SAFE, but one of those keys, asked for by name, was still UNCERTAIN with `missing_sites` (seed 921005783).

**The cause.** The leader keeps only so many ended keys until all sites are back, and says no more of the rest. A replica took a key's last change in the history to stand until another followed.

**The fix.** A key that has no stored state, and whose last change is older than its rule's, has its rule's status. A later leader and the pager already took it so.

**The test.** The plan `key-that-was-let-go-stays-uncertain`, which fails without the fix.

**What it cost.** Nothing.
