# A duplicate that had long gone put its site in doubt again after the store went backward

**Fixed.**

Found by a sweep of the simulator, and then taken up by the outside review of `010f926`.

**How it showed.** A duplicate was believed for a second, and its site was UNCERTAIN for a window, as it must be. Later the store went back to a mark that named the duplicate, and the only coordinator restarted.
The site was UNCERTAIN with `lost_input` for another window (seed 51080021).

**The cause.** The new leader took the duplicate to have run until it failed to answer. The site had been told the true date of that loss, but reported only the date that it had known at its start.

**The fix.** A site reports the last loss that it has been told of. If that is later than the mark, and the marked process has not been heard since, the leader keeps that date.

**The test.** The plan `forgotten-duplicate-is-doubted-again`, which fails without the fix.

**What it cost.** Nothing.

**How it was attacked.** A site that names a false date can only hide a loss of its own, as false sums could. But if the clone was believed after all, [the real site's input was left out with no doubt](unbelieved-input-after-a-dated-loss.md). That is mended.
