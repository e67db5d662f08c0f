# The checker expected a new rule to know a key that fell silent while its site was retired

**Fixed.** The mistake was the checker's. It was seed 950004323.

Found by a sweep of the simulator.

**How it showed.** A rule that fires on a silent key was added while a site was retired. A key's last record left the window 17 s later, and the site was added again 10 s after that. The checker expected the key to fire.

**The cause.** [A new rule knows only the keys in its first window](../../docs/reference/editing.md#silent-keys), which at a site is the one in which it learns of the rule. The checker knew that of a site that is down or cut off, but not of one that is out of the fleet.

**The fix.** It treats those alike. The product is unchanged.

**The tests.** The plan `checker-retired-site-recalls-a-silent-key` passes, and `a_key_that_fell_silent_at_a_retired_site_is_owed_only_if_that_returns_while_it_has_records` still fails a record in which the site came back sooner.

**Review.** It stands. The reference said the same of a new rule at `010f926`, and the excuse covers only keys that left the window before the site could have been told.
