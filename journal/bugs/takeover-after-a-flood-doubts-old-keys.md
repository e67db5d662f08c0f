# A takeover soon after a flood puts old keys in doubt, long after the flood

**Fixed.** Found by [the outside check](../outside-check-of-the-ledger.md). The keys are UNCERTAIN, and never falsely SAFE. The guarantees still call it wrong, since it outlasts its fault by over a lease.

**How it shows.** `checks/groups.py NEW_FOLDER --seed 7311` at `f47811d9` had 55 such answers. The rule had a window of 5 s and `for = "21s"`, and the guarantees end a flood's doubt after 23 s.

| The flood ended at | Then | A key from before the flood was UNCERTAIN with `too_many_groups` |
|--:|---|---|
| 120 s | A site was down from 125 to 157 s, and the leader paused at 133 s | from 141 to 191 s. It was across, and fired late |
| 194 s | The limit was edited at 209 s, and the leader killed at 212 s | until about 250 s, although it was calm |

**The cause.** Only a round with every site ended a flood. While any site was missing, the store's mark stayed, a leader with no read lease took it to mean any key, and kept that in turn.
In a fleet that is never whole, that was for ever.

**The fix.** The leader and the store's marks name every site that had no room. The doubt ends with the first round that has those, whichever others are missing.
A key whose own stored state says that it was unwatched keeps no mark alive.

**The test** is `a_flood_that_has_ended_beside_a_missing_site_leaves_no_doubt_for_the_next_leader`. The second row of the table was not traced by itself.
