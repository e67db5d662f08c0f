# A silent key waits two minutes for a missing site that has many keys

**Open** for sites whose keys the leader has no room for, as most are at the target. It is [fixed for the others](#sharing-the-room).

**How it shows.** In `checks/groups.py --seed 7311` at `bdcaadf5`, a customer fell silent 17 s after a site was killed. It had no partial finding and no page until that site was back.
In a fleet where some site has always just left, every silent key is that late, and a shorter silence pages nobody.

**The cause.** A site with over 1,000 keys says nothing of those that it is a witness for, and nothing of those that it has never had. So [storing the last sums](outage-around-a-takeover-is-not-paged.md) cannot help.

**Two worlds.** A customer has records at some sites, and then at none of those. Another site has just been cut off.

| World | The right answer |
|---|---|
| The customer is down | A page |
| Its traffic has gone to the site that is cut off, which may have had a part all along | None |

Since such a site is not asked for its keys, the leader gets the same bytes in both. So any rule that pages at once in the first pages falsely in the second. Two such rules were built in "Page for a silent key beside a missing witness", and taken out by the next commit.

| Option | What it gained | Why it lost |
|---|---|---|
| Page if three sites at hand know of the key, and the missing one had lent no floor under it. A witness goes on lending once it is asked, so the key has never depended on that site | Every widespread key, for no bytes and no memory | The second world, if the traffic moves within a window of the fault. This is the one to take if that risk is ever accepted |
| Ask for the key's last 3 s, and page if it has fallen to a quarter from 16 records or more | Keys of about ten records a second, at any number of sites, for one query | The same, and a stray burst at one site pages. `a_witness_that_is_away_for_a_minute_pages_nobody_and_one_that_stays_away_does` failed. Its key was first made smaller to pass, which a review refused |
| Each site sends a filter of its keys, and its changes. Not built | Keys that the missing site did not have | At a byte a key, 800 sites with 100,000 each send 80 MB, and again at a cold start. The store has no room for it. And a large customer is in every filter, so it still waits |

## Sharing the room

The 1,000 keys that a site could push were chosen for 800 equal sites. A smaller or uneven fleet left nearly all of that room unused, and its large sites still had unknown parts.
Sites now share a million statements by max-min fairness, and one may push up to 32,000 keys. Its sums then stand in for it, so a customer's outage pages in 3 s, and a customer that lives at that site does not.

That costs such a site a message at every beat, where it sent only heartbeats, and about a byte for each key that has changed. A rule with a `for` of a lease or more costs no further message.

`a_silent_key_pages_at_once_beside_a_missing_site_that_never_had_it` and `a_customers_outage_pages_beside_a_missing_site_with_thousands_of_keys_and_its_own_customers_do_not` show it.
`a_silent_key_pages_at_once_beside_a_missing_site_whose_keys_the_leader_had_no_room_for` is expected to fail.
