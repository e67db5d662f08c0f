# A restart of hundreds of sites overloads the leader

**Open.** Found by [a run at the target](../every-site-restarts.md) in which all 800 sites restarted, 20 every 8 s, with a million customers under ten rules.

Up to about the 170th site, no rule was without a status for over 5.2 s. After that, slow rounds took 13 s at the median and up to 43 s. One slow rule had no status for 153 s, the rule with the 3 s deadline for 23 s, and the plain rule for 4.8 s.
The leader's longest step grew steadily from 0.1 to 3 s, and its memory from 11 to 18 GiB. It was still behind 100 s after the last site.

**The cause, by reading.** A site that has restarted has a hole of some seconds in its windows, so its last word is kept for the longest of them, which is five minutes here. That is about 73,000 rows for each site.
A key that is pending, newly across or recovering is judged with the words of all such sites, in `pages/values.rs`, and `Lacks::part` builds each site's rows for that. A step's budget is charged only for missing sites, and not for those with holes.

**A profile supports that only in part.** It is of a second run, in which three slow rules had no status at all during the restarts. It has no call stacks.

| Part of the leader's samples, % | Calm, in the first run | After 280 sites | After 680 |
|---|--:|--:|--:|
| Tallies of keys: `count_among`, `tally_of`, `tally`, `pushers` | about 2 | 12.7 | 13.4 |
| Last words: `floor_of`, `words_of`, `lacks_its_past` | under 1 | 3.3 | 11.6 |

So the words do grow with the sites, but the tallies are there from the start. One of their callers is `last_words_of`, which tallies every key of note again for each site that leaves.

**The cause, by measuring.** The outside review of a8ed07c0 repeated it on one machine, with call stacks. Besides those two costs, each rule copied every site's gaps in each step, and each restarted site's briefing tallied every pushed key.

**The fix.** [A last word costs only its site's own statements, and most keys are judged with no look at any site](../holes-and-last-words.md). Slices are charged for the sites that their keys need.

**Tests.** `a_key_that_is_far_from_its_limit_needs_no_look_at_any_of_400_sites_with_holes` and `a_site_that_leaves_again_with_a_hole_takes_no_room_for_the_keys_that_it_lacks`.

**It is still open at the target.** [A later run](../the-target-on-the-changed-leader.md#what-stands-in-the-way) left one slow rule without a status for 70 s, since each wave of restarts makes its round begin again.
