# The saved rules and table refused each other after a restore

**Fixed.**

**Found by** the outside review of ff81bee6, with `restore_refuses_saved_files_after_a_column_is_renamed`.

**How it showed.** A column had been renamed since the backup. The saved rules did not suit the old table, nor the saved table the old rules.

**Cause.** Each was checked against the other as the restored store had it.

**Fix.** A store that is behind judges by no table that [it may have lost](restore-by-the-runbook-leaves-out-tables.md), so that check is only a warning there. The store is mended only by a configuration that has run, or by `store confirm`, which now makes the check.

**Test.** `the_runbook_restores_three_members_of_etcd_with_tables_namespaces_and_an_open_incident`.

**Cost.** None.
