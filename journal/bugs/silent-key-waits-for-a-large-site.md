# A silent key waits two minutes for a missing site that has many keys

**Fixed** by [the nine rules](../nine-rules.md). A missing site explains a silence only if the others were silent as it left. The second world below is now a stated bias. The rest of this file is from before that.

A filter of each site's keys would end it for the keys that the missing site never had, at 80 MB for the target's fleet. [The guarantees](../../docs/paging.md) allow it, and `checks/groups.py` does not.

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
| Ask for the key's last 3 s, and page if it has fallen to a quarter from 16 records or more | Keys of about ten records a second, at any number of sites, for one query | The same, and a stray burst at one site pages. `a_key_pages_only_once_the_floor_of_its_dead_witness_has_left_the_window` failed. Its key was first made smaller to pass, which a review refused |
| Let sites share a million statements, so that one may push up to 32,000 keys | Every key of a small or uneven fleet | Each rule had that room. With ten rules, six sites and 180,000 busy keys, the leader took seven times the CPU, and on a loaded machine it gave 503 for 43 s and lost pages. One bound over all rules, on the keys that change, was not tried |
| Each site sends a filter of its keys, and its changes. Not built | Keys that the missing site did not have | At a byte a key, 800 sites with 100,000 each send 80 MB, and again at a cold start. The store has no room for it. And a large customer is in every filter, so it still waits |

**The test** is `a_silent_key_pages_at_once_beside_a_missing_site_that_never_had_it`, which was expected to fail.
