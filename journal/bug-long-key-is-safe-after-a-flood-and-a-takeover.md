# A key that was too long can be SAFE if the leader that raised the bound in a flood is lost

**Open.** It is what [the fix for a raised bound](bug-raised-bound-is-safe-until-the-next-heartbeat.md) leaves. It was found by reading that fix, and no fix has been built.

**How it shows.** A site has turned away some keys of a rule with `for = "5s"` for lack of room, and a failing key for its length. An edit raises `max_key_bytes`, the site has room again, and the leader is lost just after it has stored the edit.
The long key is then SAFE until its `for` is over, however long it has been failing. It should be UNCERTAIN. That happened when the leader was lost 10 or 20 ms after the edit.
It did not from 50 ms on, or when the site went on turning keys away, or when every coordinator restarted.

**The cause.** The store's mark says that any key may have been unwatched. But `Leader::keep_blind_spots` replaces that by the list in the last read lease, unless that list is empty. A lease from before the edit lists the flood's keys, and never one that is too long.

**What is left to try.** The mark could stand whenever the lease is from before an edit of the rule. That would doubt watched keys after other edits in a flood, unless the lease also says what `max_key_bytes` was.

**The test.** `a_key_that_was_too_long_is_not_safe_when_the_leader_that_raised_the_bound_in_a_flood_is_lost` is expected to fail.
