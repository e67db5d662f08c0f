# A large flood puts every calm customer in doubt while it lasts

**Open.** It is mended for floods of up to 262,144 keys, at one site or at many. A larger one still shows it.

Found by the outside check in `checks/`.

**How it showed.** The trial `floods` of `checks/operations.py`, with seed 3222. Three sites each turned away 12,000 made-up keys. Every old customer was then UNCERTAIN until the flood had left the window, and an
alert with `for` was 4 s late. The guarantees allow a doubt only about the keys that found no room.

**Cause.** The leader tells the replicas which keys are unwatched, as hashes. A set held 32,768 and then stood for every key, and the leader joined all sites' sets into one of that size.

**What was mended.** The leader's own set now holds 262,144 keys, and so does a view on a link of wire version 6. A standby on an older link is told that any key may be unwatched, as before.
One site may now list as many, where 60,000 keys at one site still failed the trial. The leader holds a million hashes of all sites' lists, and 32,768 of each beyond that.

**Tests.** `an_old_key_is_not_in_doubt_although_one_site_turns_away_60_000_keys` and `an_old_key_is_not_in_doubt_although_all_sites_together_leave_more_keys_unwatched_than_one_can_list` in the stories, and `floods_at_several_sites_cast_no_doubt_on_an_old_key` in `key_set.rs`.
All fail with the old bounds. A test in `tests/wire` takes a link of version 5 past its bound and back.

**Cost.** A flooded site keeps up to 6 MB of hashes for a rule, in memory and in its checkpoint, and sends up to 1 MiB of them once. The first heartbeat of a large flood can take 1 MiB for one rule. All rules together still take at most 8 MiB. At the bound, one calm key in 16,000 shares a hash with an unwatched one, and is UNCERTAIN.

**What is left.** Every calm key is still in doubt past 262,144 keys, when the sites' lists add up to over a million with their repeats, or when the leader has refused over 32,768 of one site's.
`the_largest_floods_cast_no_doubt_on_an_old_key` shows it, and is expected to fail. A longer list would hold up the leader's heartbeats. No bounded list can do, since any key may be asked for and the leader
does not know the calm ones. A Bloom filter of the same 1 MiB would reach four times as far, and doubt one calm key in fifty there. The mend is to ask the sites about a key that is looked up, which was not built.

**Review.** A new site turned away 250,000 keys under a real leader of the release before. Its link held, a failing customer fired, and the doubt ended with the flood. A list that only shrank [was not sent again](long-list-is-never-sent-again.md).
The outside check excuses a key that returns to a site during a flood, as the guarantees always have. It no longer does so for a flood that fits the table, or before one begins.
