# Raising `max_groups` made a failing key SAFE until the next heartbeat

**Fixed.** It was found by reading the story of the plan `key-that-found-room-waits-out-its-for`, in which the checker had not noticed it.

Found by reading. Who read it was not recorded.

**How it showed.** A rule with a `for` of a lease or more had turned a failing key away, and `max_groups` was raised, as the runbook says. The rule and that key were SAFE from 79.1 s to 86.1 s, and then UNCERTAIN again.
The key had been across for longer than its `for`, and nobody had watched it.

**The cause.** Such a rule's first round after an edit is of the last heartbeat, for which the site has no sums. The leader then takes a whole cut at once, and calls the calm keys SAFE, since none can fire before the next heartbeat.
That holds only for keys that were watched before. The leader had kept the list of the others, but looked at it only at the next round.

**The fix.** A round that is not whole leaves unwatched the keys that the last one did, and says so. The same now holds after a takeover and after a site's restart.

**A sibling.** A key that is too long is in no list, so raising `max_key_bytes` made it SAFE and pending for all of `for`, however long it had been failing. If the rule had unwatched keys, any key now counts as one until the next whole round.
Every calm key is UNCERTAIN for that long, and one that is found across in that round stays so until its `for` is over. `a_key_that_was_too_long_is_not_safe_when_the_bound_is_raised` shows it.

**What it cost.** The rule stays UNCERTAIN for up to one more heartbeat, also if the keys that found room are healthy. The others are SAFE meanwhile.

**The test.** `a_key_that_had_no_room_is_not_safe_between_an_edit_and_the_next_heartbeat` fails without the fix.

**Review.** `name_unwatched` can only add doubt, and a whole round ends it. But the sibling's doubt was lost with the leader that had stored the edit, if that died before its first round: the long key was then SAFE for all of `for`.
The store's mark now goes into the same commit as the edit, and a read lease from before the edit that lists no key does not overrule it.
`a_key_that_was_too_long_is_not_safe_when_the_leader_that_raised_the_bound_is_lost` fails without that.
A lease that lists a flood's keys still overruled the mark, which has been [fixed since](long-key-is-safe-after-a-flood-and-a-takeover.md).
