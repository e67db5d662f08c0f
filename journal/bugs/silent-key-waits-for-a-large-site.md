# A silent key waits two minutes for a missing site that has many keys

**Open.** [The guarantees](../../docs/guarantees.md#pages-while-sites-are-missing) allow it, and `checks/groups.py` does not.

**How it shows.** In `checks/groups.py --seed 7311` at `bdcaadf5`, a customer fell silent 17 s after a site was killed. It had no partial finding and no page until that site was back.
In a fleet where some site has always just left, every silent key is that late, and a shorter silence pages nobody.

**The cause.** A site with over 1,000 keys states only those that it is a witness for. So no leader knows whether it has records of any other, and [storing the last sums](outage-around-a-takeover-is-not-paged.md) cannot help.
Taking it to have none would page, at each restart, for the small customers whose last records were there.

**What is left to try.** Each site could send a filter of its keys, at about a byte for each, and its changes. A key that is not in it need not wait. No fix was tried.

**The test** is `a_silent_key_pages_at_once_beside_a_missing_site_that_never_had_it`, which is expected to fail.
