# On an empty or old store, sites dropped their sums, and a forgotten site's page resolved

**Fixed.** This covers `new_store_wipes_rules` and `new_store_forgets_sites`.

Found by the outside review of `010f926`.

**How it showed.** A coordinator's store was moved aside, as the guide said. It handed every site the rules from its flags, and the sites dropped a day's
sums and stopped logging a field. It also refused a site that had been added since, said SAFE without it, and resolved its page.

**The cause.** Nothing in a store says that it is old, and a site adopted whatever rules it was sent.

**The fix.** Sites remember the edition of the rules and the fleet that they last followed, and the store lists the editions that led to its own.
[The store](../../docs/internals/store.md#when-the-store-goes-backward) has the details. A site whose edition the store lacks keeps its rules, and the leader gives
the reason `store_behind`, with a ticket at once. Making the edits again ends that, and so does the new `safezone store confirm`.

The outside check then found that a rule with `for`, applied again to an empty store, was SAFE while it waited afresh, which resolved its pages. Every edit or
confirmation of a store that is behind now makes whatever is across UNCERTAIN until its `for` is over. See `an_alert_whose_rule_is_applied_again_to_an_empty_store_is_not_safe`.

**What would not do.** These were rejected on paper. A site's term cannot show the loss: a backup from the same term has the same one, and a store that lost only
a claim would need an operator. Version numbers repeat once the old store is edited, so a site that dials late would be overwritten.

**The tests.** The stories in `crates/protocol/tests/stories/lost_store.rs`, and on real processes `crates/safezone/tests/fleet/lost_store.rs`, which follows the runbook.

**The cost.** A few bits in each report and order, one more save of a site's state for each edit, and up to 8 KB in each claim and edit. Until the operator acts,
nothing is SAFE, and only [the rules that no lost edit touched](lost-edit-doubts-every-rule.md) fire.

An incident that is open may page once more, since an empty store has no record of what a webhook was told. That is the repeat with a new id
that [pages.md](../../docs/reference/pages.md) allows after a cold start: had any coordinator kept running, its claim would have restored the store.

**What it cannot see.** A lost grant of maintenance, whose site is then missing. An edit that no member of the old fleet had heard of. And [some losses](old-sites-follow-an-old-store.md)
at sites that still run a release before wire version 6.

**Review.** Late sites, lying sites, failovers and sites of the last release found seven faults. Each is mended, and has a story in `lost_store.rs` or a test in `unknown_past.rs`.

- Sites with no edition took an empty store's rules. Their term and the digest of their rules now stand in for one.
- A leader that began just after the mending edit called a forgotten alert SAFE while it waited afresh. The lineage now says that the past is unknown, until a leader has judged every alert.
- A lone coordinator on an empty store claims term 1 if no site dials in its first second. It then never noticed the terms that the store had lost, with the same result.
- A backup from before a maintenance was ended said SAFE without that site. An early end now makes an edition. The cost is that a backup with sites on maintenance needs a confirmation, if it lacks any edit.
- In a fleet of two, one site could put every rule in doubt until an administrator acted. It now takes two sites there too.
- No confirmation covered a single site whose edition was dated in the future.
- An empty store with the right rules and fleet needed a confirmation, if it was edited before every site had dialled.

On real processes, none of these needed a confirmation or was UNCERTAIN: an upgrade from the last release with a site that had missed an edit, a rollback with an edit under it, a restart with
other rules in the flags, an empty store under unchanged rules, and sites that started first with a rule file of their own.
