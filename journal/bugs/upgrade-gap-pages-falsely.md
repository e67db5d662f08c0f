# A healthy site's return pages if the incident ended while the leader was upgraded

**Fixed.** One state machine now decides both the page and the status, so there is no note of a turn for an earlier release to leave out. The site's return opens no second page, though [the first may wait for it](restart-holds-a-page-for-a-healthy-site.md).
The test is `an_incident_that_ends_while_no_leader_runs_does_not_page_again_when_a_site_returns`.

## Before that

**It was open.** It came with [the fix for a skipped `keep_firing_for`](keep-firing-skipped-on-return.md), and is what [the mend of that fix](turn-then-return-pages-falsely.md) left. No release has it.

Found by a tester who tried to break that mend, on real processes.

**How it shows.** A rule has `resolve_on_partial` and `keep_firing_for`, it fires, and a healthy site is missing. The incident ends in the seconds in which the leader is upgraded from `010f926`, or the site returns
during a second upgrade after a rollback. The turn resolves the page. When the site returns, the rule is FIRING for its `keep_firing_for`, and that pages with "no longer above".

**The cause.** The earlier release stores no note of the sites over which the partial finding was across. The new leader's first cut is already back, so it sees no turn, while the pager does.

**What was tried.** The mend assumes a turn if the leader takes over a wait that has no note. Here no wait has begun. To assume one for every firing alert with no note would skip `keep_firing_for`
whenever the failing site is lost with the leader, which is the older bug. The leader would have to know that an earlier release wrote the state. That was not built.

**Why the fix stays.** The older bug resolved a page early in any such outage of a site. This one gives one needless page, and only at an upgrade.

**The test.** `a_turn_counts_although_the_incident_ended_during_an_upgrade` is expected to fail.
