# Sites of an earlier release follow a store that has lost edits

**Open.** It is what is left of [the empty store](bug-new-store-wipes-rules.md) while sites run a release before wire version 6, or have been upgraded and have heard no leader since.

**How it shows.** A lost edit of the fleet goes unnoticed, so a site that was added since is left out. And if a store is restored from a backup that an earlier release wrote in the sites' own term,
before an edit of the rules, they take the old rules, and drop the sums that those do not need.

**The cause.** Such a site reports only its term and the digest of its rules. Neither says anything of the fleet, and within one term it looks just like a site that was away during an edit.

**What is mended.** A site that arrives with a term which the store has lost, and with other rules, keeps them. That covers the rules on an empty store, and on a backup from an earlier term.
[A backup that this release wrote](bug-old-sites-lose-rules-in-their-own-term.md) in their own term is covered too.

**What cannot be fixed.** Such a site is never told of a label or of the end of a maintenance, so it sends the same bytes whether or not the edit was made, and the store is the same too.
A store that an earlier release wrote lists no earlier rules, so nothing tells lost rules from missed ones. To doubt every site that has other rules was rejected: each edit that a site has missed would then need an administrator.

**The test.** `sites_that_have_no_edition_show_that_the_store_has_lost_a_label` is expected to fail. Upgrading the sites ends the bug.
