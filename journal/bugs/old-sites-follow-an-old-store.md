# Sites of an earlier release follow a store that has lost edits

**Fixed.** A site of an earlier release [is refused](../one-wire-version.md), so it follows no store and counts as missing. The last release already saves editions, so an upgraded site has one.
The test is `sites_that_have_all_restarted_show_that_the_store_has_lost_an_edit_and_still_page`. A site whose data are from before editions gets one from its first leader, like a new site.
A store that is lost during that very upgrade would go unnoticed, so the upgrade's steps begin with a backup.

## Before that

**It was open.** It is what is left of [the empty store](new-store-wipes-rules.md) while sites run a release before wire version 6, or have been upgraded and have heard no leader since.

Found by a person or a test that was not recorded.

**How it shows.** A lost edit of the fleet goes unnoticed, so a site that was added since is left out. And if a store is restored from a backup that an earlier release wrote in the sites' own term,
before an edit of the rules, they take the old rules, and drop the sums that those do not need.

**The cause.** Such a site reports only its term and the digest of its rules. Neither says anything of the fleet, and within one term it looks just like a site that was away during an edit.

**What is mended.** A site that arrives with a term which the store has lost, and with other rules, keeps them. That covers the rules on an empty store, and on a backup from an earlier term.
[A backup that this release wrote](old-sites-lose-rules-in-their-own-term.md) in their own term is covered too.

**What cannot be fixed.** A leader of the earlier release tells no site of a label or of the end of a maintenance. If it made the lost edit, the sites send the same bytes whether or not it did, and the store is the same too.
A store that an earlier release wrote lists no earlier rules, so nothing tells lost rules from missed ones. To doubt every site that has other rules was rejected: each edit that a site has missed would then need an administrator.

**What was tried, and failed.** A leader of this release could leave a trace of its own edits of the fleet. Of all that it can send, such a site keeps and reports only the term and the text of the rules.
So the leader was made to add the fleet's version to the rules, as a comment, with each edit of the fleet. The lost label was then noticed, and the expected failure below passed.
But the sites now ran rules that the store did not have. An old site must not be sent others, and gives sums for no others, so no rule could page until an administrator came, even one that goes by no label.
`sites_that_have_no_edition_still_page_after_the_store_has_lost_a_label` failed. That trades a site that may be left out for the certain loss of every page, and it also changes the administrator's file and its version. It was taken out.

A leader that guessed the lost comment, and ran the sites' text, could go on paging. That was not built. Nor was a new term for each edit of the fleet, which would look like any takeover since the backup.

**The test.** `sites_that_have_no_edition_show_that_the_store_has_lost_a_label` is expected to fail. Upgrading the sites ends the bug.
