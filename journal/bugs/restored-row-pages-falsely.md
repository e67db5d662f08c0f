# After a restore, a key pages by a limit that had been loosened

**Open.** Found by a tester of the fixes, with the script `restored_row_pages_falsely`, and by another with `restore_and_site_restart_page_by_a_lost_row`. It came back with [the fix for silenced tables](lost-row-silences-every-table.md).

**How it shows.** After a backup, a row's limit is raised from 10 to 100, and its key runs at 50. The backup is put back, and the key pages until the store is mended, if no site remembers the looser limit:

- all of the key's sites have restarted, or run ff81bee6. It is then FIRING, and does not mention the lost edit
- or the rule has several fields in its `by`. It then pages as a partial finding

**Cause.** Sites keep the limits that they have followed only in memory, and are told of none for a key of several fields.

`a_key_does_not_page_by_a_restored_row_after_its_only_site_has_restarted` shows it, and is expected to fail.

**Not tried.** A site could save only the rows that recent edits have loosened. Holding back every such key would lose true pages again.
