# The checker expected a site that was down to recall a key which it had forgotten

**Fixed.** The mistake was the checker's.

Found by a sweep of the simulator.

**How it showed.** In seed 900008768 the window of a `count()` with `below` was doubled while a site was down. A key that this site had forgotten a minute before had a record in the longer window at the edit,
but none any more when the site returned. The checker wanted a partial finding for it as a silent key.

**The cause.** [A key that was already forgotten stays so](../../docs/reference/editing.md#silent-keys), and a site that is away at an edit counts from the window in which it returns. The checker knew each of these, but not both together.

**The fix.** A silent key is not owed if its site was away at an edit that lengthened the rule's reach, and by its return the old rule had forgotten the key and its last record had left the new window.

**The test.** The plan `checker-absent-site-recalls-a-forgotten-key`. In `a_forgotten_key_is_owed_under_a_longer_window_only_if_its_site_returns_while_it_has_records` the same record says that the site returned sooner, and fails.

**The review.** The excuse needs all three of an absence at the edit, a longer reach, and a last record that is outside both the old reach and the new window at the site's return. It covers only that one record's silence.
