# A takeover gave the room of listed keys to a flood

Found by the outside review of a8ed07c0, on real processes.

**How it showed.** After a clean stop during a flood, a listed customer's records were gone from its sums, and its failure paged nobody.

**The cause.** The standby had read the log ahead with the reserves that it found at its start.

**The fix.** A reading begins again when the reserves change, and when segments leave the log while it still needs a fill. In a flood that costs the standby one reading of the checkpoint every 5 s.

**The test.** `a_reading_that_began_before_room_was_kept_for_a_key_begins_again`.
