# A restart after a flood leaves every customer UNCERTAIN

**Fixed.**

Found by [the outside check](../independent-check.md), as its findings AM and AP, and then taken up by the outside review of `010f926`.

**How it showed.** A few made-up hosts overflowed a site's table. After its restart every calm customer was UNCERTAIN for the rest of the window (`restart_after_flood_doubts_all`, and findings AM and AP).

**Cause.** The checkpoint said that keys had been turned away, but not which. Nor did it have the age of each key, by which a leader prefers old keys to a flood's.

**Fix.** It has both. A checkpoint of the last release is read as before.

**Test.** `a_restart_knows_which_keys_were_turned_away_and_how_old_the_others_are`.

**Cost.** About 5 bytes of checkpoint for each key, and 10 for each that was turned away, of which there are at most 32,768.
