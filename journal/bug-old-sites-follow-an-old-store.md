# Sites of an earlier release follow a store that has lost edits

**Open.** It is what is left of [the empty store](bug-new-store-wipes-rules.md) while sites run a release before wire version 6, or have been upgraded and have heard no leader since.

**How it shows.** A store is restored from a backup that was taken in the sites' own term, before an edit of the rules. They take the old rules, and drop the sums that those do not need.
A lost edit of the fleet goes unnoticed too, on an empty store as well, so a site that was added since is left out.

**The cause.** Such a site reports only its term and the digest of its rules. Neither says anything of the fleet, and within one term it looks just like a site that was away during an edit.

**What was tried.** A site that arrives with a term which the store has lost, and with other rules, now keeps them. That covers the rules on an empty store, and on a backup from an earlier term.
If only one site of several says so, a restart of the coordinator forgets it, since the site has followed the new term by then. Doubting every site that has other rules was rejected on paper:
each edit that a site has missed would then need an administrator.

**What can and cannot be fixed.** A lost label or a lost end of a maintenance cannot be: such a site is never told of either, so it sends the same bytes whether or not the edit was made, and the store is the same too.
Lost rules could be told from missed ones, for edits that this release has made, if each edition also had a digest of its rules alone. Rules that no edition lists would then count as lost. That has not been built.
It would also doubt two sites that began with a rule file of their own, and followed the last term but were not yet sent its rules.

**The test.** `sites_that_have_no_edition_keep_their_rules_under_a_backup_from_their_own_term` is expected to fail. Upgrading the sites ends the bug.
