# Sites of an earlier release took old rules from a backup of their own term

**Fixed.** That is so for backups that this release has written. [The rest](old-sites-follow-an-old-store.md) is open.

Found by a person or a test that was not recorded.

**How it showed.** The coordinators had been upgraded and the sites had not. The store was put back to just before an edit of the rules. The sites took the old rules, and dropped the sums that those did not need.

**The cause.** Such a site has no edition, and its term was the store's own, so it looked like a site that had missed an edit.

**The fix.** A site that has missed an edit runs rules that the store once had. The store now lists the edition in force from this release's first commit on, and an edition's digests already show which rules it had.
So a coordinator that has just started takes a site's rules for lost if no edition had them, and the store says that the site was present in its last term, with the same log.
It does not if an earlier release made the last edit, or if editions have been dropped from the list.

**The tests.** `sites_that_have_no_edition_keep_their_rules_under_a_backup_from_their_own_term`. Its store now keeps the sites' marks, as a real one does, and it also requires that nothing is SAFE until the edit is made again.
`sites_that_have_no_edition_and_missed_an_edit_need_no_operator` shows that an upgrade and a rollback raise no such doubt.

**The cost.** A few bytes in one commit. Such a site that has lost its `rules.toml` and nothing else, just as every coordinator restarts, is doubted until the store is confirmed.
