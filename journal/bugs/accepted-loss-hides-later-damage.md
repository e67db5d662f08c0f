# An accepted loss hid later damage to older segments

**Fixed.** A start or a fill reports each hole that has not been reported before.

Found by a tester of the operator's tools, as `accepted_loss_hides_later_damage`.

**How it showed.** After `sites accept-loss`, an older segment was damaged. The restart showed no loss, and the page resolved.

**The cause.** The state had one position for all known losses, and any hole before it passed for known.

**The fix.** The state lists the last 16 holes. A new one is dated after the last loss, so no earlier acceptance covers it.
The first fix did that only at a start, and a new rule in a running site was still SAFE over such damage. A fill now dates the holes that it meets in the same way.

**The tests.** `an_accepted_loss_does_not_hide_later_damage_to_older_batches` and `an_accepted_loss_does_not_hide_damage_that_a_running_site_finds_later`.

**The cost.** A log with over 16 holes gets a new id at each start. A hole that only a fill has met is not saved, so it must be accepted once more after a restart.
