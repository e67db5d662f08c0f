# Keys that had only been pending stayed in the store for good

**Fixed.**

Found by the outside review of `010f926`.

**How it showed.** They added up past every bound on keys, and each new leader had to cut and restate them all (`calm_keys_stay_stored`).

**The cause.** A key's state was kept until it had been announced as SAFE. A key that never fired is owed no such announcement, so none came.

**The fix.** A calm key keeps a state only while it is owed a status. States that earlier releases left behind go once the next leader has restated them.

**The test.** The story `a_key_that_was_only_pending_leaves_no_state_behind`, which fails without the fix.

**What it cost.** Nothing.
