# Every customer is UNCERTAIN for two minutes after a short flood

**Fixed.**

Found by the outside review of `010f926`.

**How it showed.** `one_flood_doubts_for_two_minutes`: 100,000 made-up keys at each of three sites left the window after 5 s, and every key stayed in doubt for two minutes.
In the plan `dead-keys-hold-the-numbers`, keys of a flood that was over made the leader refuse new ones.

**Cause.** Past 32,768 refused keys of a stream the leader stopped keeping track of them, and so could not see them go. Only its retry after two minutes ended the doubt. In the plan, keys
that the leader had given a directive kept their numbers at the site, and those counted against the site's room.

**Fix.** The leader keeps two bits for each refused key, and hashes only for the first 32,768. It tells the sites that it is short of room, and they drop the keys that have left them at once.
The doubt now ends with the last refused key, 7 s after the flood in the script. Keys that have a directive come on top of a stream's room for numbers.

**Tests.** `the_doubt_ends_with_the_flood_although_the_leader_refused_more_keys_than_it_has_hashes_for` in the stories, and the plan. Both fail without the fix.

**Cost.** Up to 216 kB for each flooded stream at the leader, with the default `max_groups`.

**What is left.** While more than 32,768 keys of one site are unwatched, a calm key is still answered UNCERTAIN, which is [a bug of its own](flood-at-several-sites-doubts-all.md).

**Review.** The script was run again with the longer lists of unwatched keys, and the rule was SAFE 7 s after the flood.
