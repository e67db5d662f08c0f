# After a flood, old customers that begin to fail never fire

**Partly fixed.**

Found by the outside review of `010f926`.

**How it showed.** `flood_elsewhere_hides_old_hosts`: made-up hosts arrived at 16 sites. Twenty old hosts then failed at another site, and 18 never fired. The plans
`flood-takes-another-sites-room`, `flood-takes-another-sites-room-at-the-start`, `flood-holds-the-numbers-of-its-own-site` and the four named `old-key-loses-its-turn-*` show the same at a flooded
site, after a takeover, and in queries.

**Cause.** The leader hears of a calm key only when it begins to fail, and could not tell it from one more key of the flood. Each flooded site took half of the room that was left,
so twenty of them left none. Queries went by margin, and a flood's keys are the furthest across.

**Fix.**

- Every site has a part of the leader's table that no other can take.
- A site says how long it has had a key, when it first states more of it than a lent floor. The leader takes the names of an update oldest first.
- A key that is older than most in the table has a second room of its own, in the table, in its stream's numbers, and among the names in orders. A table that is full is mostly a flood's.
- A query takes the table's oldest keys first, as many as it has room for. Every eighth place goes to the others, which take turns as before, so that one site's old keys cannot shut them out.
- The leader tells sites when it is short of room. They then name a lent key again when it needs more, since the leader may have refused it.

A part for each site alone mends the script, but not old keys at a flooded site.

**Tests.** `old_keys_fire_in_time_whichever_sites_are_flooded` and `a_new_leader_finds_room_for_old_keys_whichever_site_it_hears_first` in the stories, and the plans. All fail without the fix.

**Cost.** Ages and the leader's word on its room are new in wire version 6. A site on an older link gives no ages, and has only its own part of the table. An age takes up to about
two bytes, once for each exception in a stream. Giving them all in the start of a stream made a failover on a narrow line later (`seed-840`), so a start leaves out those over 25 s while
the leader has ample room. Every site gets one order when the room gets scarcer, which happens at most twice in two minutes. The leader's table can hold 630,000 keys where it held 270,000, but only if a flood passes for old keys too.

**What is left.** Age is the only evidence. Keys that an attacker keeps calm at a site and fails later are as old as customers of the same age, and share the second room with them, site by site.
`a_customer_fires_although_older_and_heavier_made_up_keys_have_the_credit` is expected to fail.

**Review.** In stories, floods came healthy to one, two or all three sites, and failed 3 or 40 s later, with and without a takeover. The old keys fired in time after a flood of one wave, and after any flood at other sites.
A flood of three waves at their own site [kept them from firing](flood-in-waves-takes-the-room-of-old-keys.md). With real processes, one coordinator and one site ran the release before, through floods, storms and three changes of leader.
Every replica said FIRING for the failing key that was asked for within 3 s, and SAFE once the flood was small.
