# A restore brought back a removed namespace

**Fixed.**

**Found by** the outside review of ff81bee6, with `restore_brings_back_removed_namespace`.

**How it showed.** The saved rules had no heading, as the last namespace had been removed. Applying them left the backup's namespace in place, and the store behind.

**Cause.** A text with no heading replaces only `default`.

**Fix.** A text that has the digest of the lost rules is the whole configuration. `store restore` also removes every namespace and table that was not saved.

**Test.** `the_runbook_restores_three_members_of_etcd_with_tables_namespaces_and_an_open_incident`.

**Cost.** None.
