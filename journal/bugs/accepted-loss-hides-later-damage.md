# An accepted loss hid later damage to older segments

**Fixed.** A start reports each hole that it has not reported before.

Found by a tester of the operator's tools, as `accepted_loss_hides_later_damage`.

**How it showed.** After `sites accept-loss`, an older segment was damaged. The restart showed no loss, and the page resolved.

**The cause.** The state had one position for all known losses, and any hole before it passed for known.

**The fix.** The state lists the last 16 holes. A new one is dated after the last loss, so no earlier acceptance covers it.

**The test.** `an_accepted_loss_does_not_hide_later_damage_to_older_batches`.

**The cost.** A log with over 16 holes gets a new id at each start.

**What was weighed.** By reading, a fill that meets such damage in a running site still takes it for accepted, until the next start. It would need the list too.
