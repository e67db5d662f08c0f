# A silent key waits two minutes for a missing site that has many keys

**Open.** [The guarantees](../../docs/guarantees.md#pages-while-sites-are-missing) allow it, and `checks/groups.py` does not.

**How it shows.** In `checks/groups.py --seed 7311` at `bdcaadf5`, a customer fell silent 17 s after a site was killed. It had no partial finding and no page until that site was back.
In a fleet where some site has always just left, every silent key is that late, and a shorter silence pages nobody.

**The cause.** A site with over 1,000 keys states only those that it is a witness for. So no leader knows whether it has records of any other, and [storing the last sums](outage-around-a-takeover-is-not-paged.md) cannot help.
Taking it to have none would page, at each restart, for the small customers whose last records were there.

**No leader can do better with what it has.** A key may have had all but one of its records at the missing site, or none, and that site says nothing in both cases. So sites would have to speak of every key beforehand.

| Option | Why it was not built |
|---|---|
| Each site sends a filter of its keys, and its changes | At a byte a key, 800 sites with 100,000 each send 80 MB, and again at a cold start. The store has no room for it. And a large customer is in every filter, so it still waits |
| Page once the key has halved, as a plain total does | The leader first sees a key near its limit, where chance halves it |
| Page once many sites at hand have ceased to be witnesses within a window | It would serve large customers at no traffic, but needs the age of each statement. This is the one to try |

**The test** is `a_silent_key_pages_at_once_beside_a_missing_site_that_never_had_it`, which is expected to fail.
