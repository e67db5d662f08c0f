# An incident that fell wholly inside a gap in the history was not paged

**Fixed.**

Found by a person or a test that was not recorded.

**How it showed.** An alert fired and recovered, and over `--retain-changes` further changes were stored, all before the pager next read the history. The receivers ended up right, but never heard of that incident.

**The cause.** Pages are made from the history, which had one bound for all rules and did not wait for the pager. A finished incident leaves no state.

**The fix.** A change that leaves the history is kept apart until a saved checkpoint of the pages takes it in, and its record is not deleted. Standbys keep such changes too, until the leader's
note `paged` releases them, so the incident also outlasts a failover and a restart. The API's history is as long as before.

**The test.** `an_incident_is_paged_although_the_history_has_forgotten_all_of_it`, which now runs on the real store, and the three beside it.

**What it cost.** Memory and room in the store while the pager is behind, and one small note each time that the history has turned over. The bound is 500,000 changes or 256 MiB.
Beyond it, the rule that takes up the most loses its oldest, as it would lose its oldest finished incidents in a webhook's backlog. No other rule loses any.

**Review.** After six waves of 25,000 keys, with and without failovers, etcd held under 8 MB. A pager that can save nothing at all was not tried. The bound counts changes, and each keeps its whole record in the store.
