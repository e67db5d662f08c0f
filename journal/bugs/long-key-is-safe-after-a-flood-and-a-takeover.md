# A key that was too long could be SAFE if the leader that raised the bound in a flood was lost

**Fixed.** It is what [the fix for a raised bound](raised-bound-is-safe-until-the-next-heartbeat.md) left. It was found by reading that fix.

Found by reading. Who read it was not recorded.

**How it showed.** A site has turned away some keys of a rule with `for = "5s"` for lack of room, and a failing key for its length. An edit raises `max_key_bytes`, the site has room again, and the leader is lost just after it has stored the edit.
The long key was then SAFE until its `for` is over, however long it had been failing. It should have been UNCERTAIN. That happened when the leader was lost 10 or 20 ms after the edit.
It did not from 50 ms on, or when the site went on turning keys away, or when every coordinator restarted.

**The cause.** The store's mark says that any key may have been unwatched. But `Leader::keep_blind_spots` replaced that by the list in the last read lease, unless that list was empty. A lease from before the edit lists the flood's keys, and never one that is too long.

**The fix.** The mark stands whenever the lease's list is from before an edit of the rule, whatever is in it.

**What it cost.** A lease does not say what `max_key_bytes` was. So if the leader is lost just after it has stored any other edit of a flooded rule, the keys that were watched are doubted too, as after a restart of every coordinator.
Calm keys are UNCERTAIN until the next whole round, and one that is found across in it stays so until its `for` is over.

**The test.** `a_key_that_was_too_long_is_not_safe_when_the_leader_that_raised_the_bound_in_a_flood_is_lost` fails without the fix.
