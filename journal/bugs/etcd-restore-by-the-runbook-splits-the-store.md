# A restore by the runbook split etcd into three stores

**Fixed.**

**Found by** the outside review of ff81bee6, with `etcd_restore_by_the_runbook_splits_the_store`.

**How it showed.** The lead changed every second or two, one incident paged 50 times in 30 s, and confirmed rows were lost.

**Cause.** The runbook named no flags, so each member was restored as a cluster of its own. Nothing checked that the members, or the coordinators, had one store.

**Fix.** The runbook has the whole commands, and takes its snapshot from one endpoint. A coordinator reads the head from all members each second, and uses none while a later read gives less than an earlier one, or their cluster ids differ. A coordinator whose store lacks its leader's term for 4 s stops hearing that leader, which covers different URLs and prefixes.

**Test.** `members_of_different_clusters_are_neither_read_nor_written_even_if_their_ids_are_alike`, `coordinators_with_stores_of_their_own_say_so_and_keep_no_leader` and `the_runbook_restores_three_members_of_etcd_with_tables_namespaces_and_an_open_incident`.

**Cost.** One read a second from each coordinator to each member. A start waits up to 0.3 s longer if a member hangs. Copies that are still alike show only after the first write, so one leader may run for a second, or for 4 s if each coordinator names only its own store.

**Considered.** Comparing ids alone. Members that are restored with no flags all get the same cluster id and the same member id.
