# After a restore, a key pages by a limit that had been loosened

**Fixed.** While the store lacks an edit of a table, no rule with limits from one pages: its crossings are [unconfirmed](../generations.md#what-rests-on-a-lost-edit).
The test is `a_store_that_has_lost_rows_is_uncertain_of_every_key_and_pages_for_none_until_they_are_put_back`.

## Before that

Found by a tester of the fixes, with the script `restored_row_pages_falsely`, and by another with `restore_and_site_restart_page_by_a_lost_row`. It came back with [the fix for silenced tables](lost-row-silences-every-table.md).

**How it showed.** After a backup, a row's limit was raised from 10 to 100, and its key ran at 50. The backup was put back, and all of the key's sites restarted. The key then paged until the store was mended.

**Cause.** Sites kept the limits that they had followed only in memory.

**Fix.** A site saves them in the file `limits`, within a second of each edit and as it stops. A new process disputes a store's rows by those, until a leader whose store lacks no edit has given it others.

**Tests.** `a_key_does_not_page_by_a_restored_row_after_its_only_site_has_restarted`, and `a_site_that_has_restarted_still_disputes_a_restored_row` on real processes.
`a_limit_that_was_tightened_while_its_site_was_down_pages_after_a_restore_and_a_restart` shows that an outdated file holds back no page.

**Cost.** While rows are edited, each site writes up to 850 kB a second, on the thread that writes its log.

**What is left.** Sites save 50,000 limits in all, and the smallest tables come first. A million rows would cost each site 17 MB at every edit.
`a_key_does_not_page_by_a_restored_row_of_a_table_that_is_too_large_for_sites_to_save` is expected to fail.
A site of ff81bee6 saves none. No site is told the limits of a rule with several fields in its `by`, so no node has the lost row, and such a key pages as a partial finding. Holding back every such key would lose true pages again.

**Not chosen.** Saving only the rows that edits have loosened would suit any size. But a site that joins, or returns after a restart, is given a whole table and cannot tell which rows those are.
