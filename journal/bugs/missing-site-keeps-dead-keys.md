# While a site was missing, keys that were long gone piled up

**Fixed.**

Found by the outside review of `010f926`.

**How it showed.** Each key whose partial finding had ever been across kept its alert, its stored state and its place in every query (`missing_site_keeps_dead_keys`).

**The cause.** Such a key is owed a SAFE, which cannot be given until every site is back.

**The fix.** At most `max_groups` keys that have no records and no open page are kept for that. The others are forgotten, and have their rule's status like any calm key.

**The test.** The story `keys_that_come_and_go_while_a_site_is_missing_do_not_pile_up`, which fails without the fix.

**What it cost.** Past that bound, the last event of such a key is the UNCERTAIN whose partial finding turned back, and resolved its page. No SAFE follows it on the stream.
