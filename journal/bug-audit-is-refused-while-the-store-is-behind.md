# `audit` can be refused while the store lacks an edit

**Open.** It came with the fix that lets [untouched rules page](bug-lost-edit-doubts-every-rule.md) while the store is behind. No fix has been tried.

**How it showed.** The outside check audited a partial finding after a store was lost, and the sites refused.

**Cause.** The finding names the store's configuration. The sites are not sent that while it lacks an edit, and a site audits only by a configuration that it has run.
It could accept one in which that rule is defined as in one that it has run.

**Test.** `lost_store::a_finding_can_be_audited_while_the_store_is_behind` is expected to fail.
