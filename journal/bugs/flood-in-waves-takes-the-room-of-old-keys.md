# A flood that fails in waves kept old customers of its site from firing

**Fixed.**

Found by a reviewer who tried to break the fix for [a flood at other sites](flood-elsewhere-hides-old-hosts.md).

**How it showed.** Made-up keys come to a site in three waves, and are healthy. The newest wave fails, and fills the site's part of the leader's table. The two older waves fail after it. Thirty customers that
are older than all of them then fail at that site, and none has fired 12 s later. The rule is UNCERTAIN with `too_many_groups` meanwhile, and sites without a flood are not affected.

The story gets there by giving one site more keys than its own `max_groups` allows. In a real fleet, floods at other sites must first take most of the leader's room, which is 240,000 keys or more.

**Cause.** [The room for old keys](flood-elsewhere-hides-old-hosts.md) was open to any key that is older than most in the table, and no key was ever put out of it. The older waves are older than the first.

**What was weighed.** A third room, for still older keys, falls to a fourth wave. A new stream takes the oldest keys first, and the leader asks for one every two minutes. Asking as soon as an old key is refused would let
a flood have every stream spelled out again all the time.

**Fix.** When that room has no place for an old key, the key takes that of the newest one there that is over 2 s younger. When the round closes, every stream gives up its number for the younger key, which is
then refused like any other, and UNCERTAIN if it is failing. Ages are the sites' word, so a site takes places only from itself, or from a site that has more of that room.

**Cost.** A key of the flood that fired can turn UNCERTAIN. A round in which a key lost its place takes one more pass over all streams.

**Test.** `old_keys_fire_in_time_although_a_flood_came_calm_and_its_newest_keys_fail_first` in the stories.

**Review.** Keys that fire were displaced under rules with no wait, a short and a long `for` and `keep_firing_for`, and before a takeover. None resolved, and no state was left after the flood.
`a_key_that_fires_and_loses_its_room_to_an_older_one_does_not_resolve` keeps that. Displacement between sites was only read. The same waves [still take the room for names](flood-in-waves-takes-the-names-of-old-keys.md).
