# A flood in waves made hundreds of its site's old customers fire late

**Fixed.** It is a sibling of [the flood that took their room in the table](flood-in-waves-takes-the-room-of-old-keys.md).

Found by a reviewer who tried to break the fix for [a flood that took the room of old keys](flood-in-waves-takes-the-room-of-old-keys.md).

**How it showed.** Two waves of made-up keys come healthy to a site, with over 4 MiB of names each. The newer wave fails, and then the older one. When 400 older customers then failed at that site, 228 fired within 3 s.
At 800 sites, 0.7 MB of names in each wave would do.

**Cause.** A key's name must go to all sites before it can be cut. The newer wave used up the site's quota for names, and the older wave its second quota, which is for old keys. Each query then took only eight more of that site's keys.

**The fix.** A name cannot give up its place, since sites keep it for a minute after its directive ends, and a third quota would fall to a third wave. So half of the second quota now opens only with a key's age,
by as much at each doubling, up to a week. The last twelfth of the rule's room, which all sites' old keys share, does the same. Whatever a flood's waves do, they cannot take what is kept for keys that are older than they are.

**What it cost.** Keys that are older than most, but only a minute old, have two thirds of the second quota. What is kept is bounded too: keys that are twice as old as the flood find 2% of that quota free, which is 14 kB of names at 800 sites,
and those that are a thousand times as old a fifth. Beyond that they are unwatched, like any key for which the leader has no room.

**Test.** `hundreds_of_old_keys_fire_in_time_although_a_flood_in_waves_has_filled_the_orders` was an expected failure.
