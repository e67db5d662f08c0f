# `audit` could be refused while the store lacked an edit

**Fixed.** It came with the fix that lets [untouched rules page](lost-edit-doubts-every-rule.md) while the store is behind.

Found by the outside check in `checks/`.

**How it showed.** The outside check audited a partial finding after a store was lost, and the sites refused.

**The cause.** The finding names the store's configuration. The sites keep their own while the store lacks an edit, and a site audited only by a configuration that it had run.

**The fix.** A site also notes each configuration that a leader sends it and that it does not run. To accept any file that defines the rule alike was rejected: the site would have to parse whatever a holder of the read token sends.

**The test.** `lost_store::a_finding_can_be_audited_while_the_store_is_behind`.

**The cost.** One small write at each site for each edit of a store that is behind.
