# On an empty store, the second leader called a firing alert SAFE and resolved its page

**Fixed.** It was what was left of [the second leader that forgot a restore](second-leader-forgets-a-restore.md).

Found by a tester of the operator's tools, on real processes.

**How it showed.** During an incident, an operator went from one coordinator to three by the runbook, and the first new leader was restarted before any site had been moved.
Alerts with `for = "30s"` that had been firing were SAFE for all of their `for`, and Alertmanager's page for one of them was resolved.

**The cause.** If an empty store starts with the running rules and fleet, the only sign that it has a past is a site that follows a term which the store never had. Only the first leader knew which terms it had skipped.
It heard no site, so it had no doubt to hand on, and the next leader took the sites' term for an ordinary old one. The skipped epochs were in the store, but served only for reminders, and a long `for` has none.

**The fix.** Every leader holds the first term that each site names to it against the skipped epochs, both the stored ones and those of its own start. If the term lies among them, it doubts the past as the first leader would have.
That also covers a first leader that dies before its first commit. Terms that the coordinator has itself found in the store do not count, and a site that has followed no leader names none, so a first start casts no doubt.

**The cost.** No format changes. A term in which no status was stored lies among the skipped epochs too. If a site still follows such a term two leaders later, and a cold start came between, a value that is across then
is UNCERTAIN with `unknown_past` until its `for` is over, where it would have been pending. The store's epochs cannot tell that term from a lost one.

**What was not done.** Starting the skipped epochs at the store's last term would remove that cost. But a store whose first leader died before its first commit would then hide its past again.

**The tests.** `the_second_leader_on_an_empty_store_doubts_the_past_although_the_first_heard_no_site` fails without the fix. `a_first_start_calls_a_crossing_pending_under_its_second_leader_too` and
`a_leader_that_stored_no_status_leaves_no_doubt` show that an intact store is not doubted.
