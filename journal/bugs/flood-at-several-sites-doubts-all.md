# A large flood puts every calm customer in doubt while it lasts

**Open.** It is mended for floods of up to 262,144 keys, and nearly so for a million over many sites. One site with more than it can list still shows it.

Found by the outside check in `checks/`.

**How it showed.** The trial `floods` of `checks/operations.py`, with seed 3222. Three sites each turned away 12,000 made-up keys. Every old customer was then UNCERTAIN until the flood had left the window, and an
alert with `for` was 4 s late. The guarantees allow a doubt only about the keys that found no room.

**Cause.** The leader tells the replicas which keys are unwatched, as hashes. A set held 32,768 and then stood for every key, and the leader joined all sites' sets into one of that size.

**What was mended.** The leader's own set now holds 262,144 keys, and so does a view on a link of wire version 6. A standby on an older link is told that any key may be unwatched, as before.
One site may now list as many, where 60,000 keys at one site still failed the trial. The leader holds a million hashes of all sites' lists, and 32,768 of each beyond that.

**Tests.** `an_old_key_is_not_in_doubt_although_one_site_turns_away_60_000_keys` and `an_old_key_is_not_in_doubt_although_all_sites_together_leave_more_keys_unwatched_than_one_can_list` in the stories, and `floods_at_several_sites_cast_no_doubt_on_an_old_key` in `key_set.rs`.
All fail with the old bounds. A test in `tests/wire` takes a link of version 5 past its bound and back.

**Cost.** A flooded site keeps up to 6 MB of hashes for a rule, in memory and in its checkpoint, and sends up to 1 MiB of them once. The first heartbeat of a large flood can take 1 MiB for one rule. All rules together still take at most 8 MiB. At the bound, one calm key in 16,000 shares a hash with an unwatched one, and is UNCERTAIN.

**Past the bound, at many sites.** The leader now joins lists that are too long in a Bloom filter of the same 1 MiB, with three bits for each hash. Views carry only the bits that have changed.
`the_largest_floods_cast_no_doubt_on_an_old_key`, which was expected to fail, passes, and so does the story `an_old_key_is_not_in_doubt_although_two_sites_leave_more_keys_unwatched_than_a_view_can_list`.

| Option | Calm keys in doubt with 300,000 unwatched | A million | Four million | |
|---|--:|--:|--:|---|
| Give up | all | all | all | before |
| A Bloom filter | 0.1% | 2.7% | 44% | built. The figures are the formula's, and a test holds the second under 3% |
| A longer list | 0.007% | 0.02% | 0.1% | Its 4 MB for a million would hold up the leader's heartbeats |
| List the keys that *are* watched | at least 87% of a million | the same | the same | A false match would be a false SAFE, so each takes 8 bytes. And a key must have records at every flooded site |

**What is left.** A site that has turned away over 262,144 keys still says that any key may be unwatched. `a_flood_that_one_site_cannot_list_casts_no_doubt_on_an_old_key` shows it, and is expected to fail.
That site does know the rest, in up to 96 MiB of filters of its own. No bounded summary can do, since any key may be asked for and the leader does not know the calm ones.
The mend is to ask the flooded sites about a key that is looked up. It was not built: a replica could then no longer answer from its read lease alone.

**Review.** A new site turned away 250,000 keys under a real leader of the release before. Its link held, a failing customer fired, and the doubt ended with the flood. A list that only shrank [was not sent again](long-list-is-never-sent-again.md).
The outside check excuses a key that returns to a site during a flood, as the guarantees always have. It no longer does so for a flood that fits the table, or before one begins.
