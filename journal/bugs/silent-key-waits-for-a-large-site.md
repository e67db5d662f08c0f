# A small silent key waits two minutes for a missing site that has many keys

**Open.** Large keys no longer wait. [The guarantees](../../docs/guarantees.md#pages-while-sites-are-missing) allow it, and `checks/groups.py` does not.

**How it shows.** In `checks/groups.py --seed 7311` at `bdcaadf5`, a customer fell silent 17 s after a site was killed. It had no partial finding and no page until that site was back.
In a fleet where some site has always just left, every silent key was that late, and a shorter silence paged nobody.

**The cause.** A site with over 1,000 keys says nothing of those that it is a witness for. So no leader knows whether it has records of a key, and [storing the last sums](outage-around-a-takeover-is-not-paged.md) cannot help.
Taking it to have none would page for each of its own customers whose stray visit to another site has just left the window.

**What tells an outage from a stray visit.** Either of two things now does.

| Evidence | Why it will do | Cost |
|---|---|---|
| Three sites at hand know of the key, and the missing one had lent no floor under it | A witness is asked for a floor when the others first have too few records, and goes on lending it. So this key has never depended on that site | No bytes |
| The key had 16 records at hand at one of the last judged ticks, and has a quarter of them left | Neither chance nor an absence explains that | One query, for keys that cross while a part is unknown and that lack the first evidence |

The first plan was to count the sites that had *lately* ceased to be witnesses, which needs the age of each statement. That a lender goes on lending makes the ages needless.

The second showed an old fault. A missing witness's floor never counted, since it was read by a zone that such rules do not have. The unknown part had hidden that. A rounding was blamed first, wrongly.

**What is left.** Sites keep 3 s of a fast rule's past, so a key at one or two sites needs five to ten records a second. The store has no floors, so after a takeover only the second evidence is left for sites that had gone before.
And a stray burst of 16 records now pages if it is that customer's first, and its own site is cut off.

| Option | Why it was not built |
|---|---|
| Each site sends a filter of its keys, and its changes | At a byte a key, 800 sites with 100,000 each send 80 MB, and again at a cold start. The store has no room for it. And a large customer is in every filter, so it still waits |
| Each site keeps a table that is a window old, for that query | It would serve any key with 16 records in a window, for one more table of each such rule. This is the one to try |

**The test** is `a_small_key_pages_at_once_beside_a_missing_site_that_never_had_it`, which is expected to fail.
