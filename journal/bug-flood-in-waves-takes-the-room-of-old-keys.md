# A flood that fails in waves keeps old customers of its site from firing

**Open.**

**How it shows.** Made-up keys come to a site in three waves, and are healthy. The newest wave fails, and fills the site's part of the leader's table. The two older waves fail after it. Thirty customers that
are older than all of them then fail at that site, and none has fired 12 s later. The rule is UNCERTAIN with `too_many_groups` meanwhile, and sites without a flood are not affected.

The story gets there by giving one site more keys than its own `max_groups` allows. In a real fleet, floods at other sites must first take most of the leader's room, which is 240,000 keys or more.

**Cause.** [The room for old keys](bug-flood-elsewhere-hides-old-hosts.md) is open to any key that is older than most in the table, and no key is ever put out of it. The older waves are older than the first.

**What was weighed.** A third room, for still older keys, falls to a fourth wave. A new stream takes the oldest keys first, and the leader asks for one every two minutes. Asking as soon as an old key is refused would let
a flood have every stream spelled out again all the time. The mend is to put out a stream's newest key for an older one, which was not built.

**Test.** `old_keys_fire_in_time_although_a_flood_came_calm_and_its_newest_keys_fail_first` in the stories, which is expected to fail.
