# The list of sites could lack one that had just been added

**Fixed.**

Found by a tester of the operator's tools, on real processes.

**How it showed.** Straight after an acknowledged `POST /v1/sites`, about 5% of calls of `GET /v1/sites` on etcd gave the new `fleet_version` without the new member. That list is the runbook's backup, and `sites restore` would retire the site.

**The cause.** The version came from the copy of the store, and the members from the leader's views of the sites. An edit is answered once the copy has it, which can be a few milliseconds before the leader takes it in.

**The fix.** The members come from the same copy as the version. One of which the leader has no view yet is listed as not present and never heard, which is true. `GET /v1/sites/NAME` reads the same list.

**The test.** `a_member_is_listed_before_the_leader_has_a_view_of_it`.

**What it cost.** Nothing.
