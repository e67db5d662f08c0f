# A store that lacked one row silenced every rule with a table

**Fixed.** It was never released. The fix below has since [given way to a ticket](../generations.md#what-rests-on-a-lost-edit), on purpose.

**Found by** a tester of the fixes, who read a changed test. It had no script.

**How it showed.** A store was restored from before the edit of one row. Until it was mended, no key of any rule with limits from a table paged, although its own row had never changed.

**Cause.** [An earlier fix](restore-by-the-runbook-leaves-out-tables.md) knew only that the digest of the tables differed, so it took every limit for unknown.

**Fix.** Sites have the lost limits in memory. Each lists the keys that it speaks of and for which the store's limit is tighter, and only those keys are held back. A key that is across a looser limit is across the true one too, so it pages.
The list travels where a crowded site lists its unwatched keys, so the wire is as it was.

**Test.** `a_key_whose_row_never_changed_pages_while_the_store_lacks_another_row` and `a_store_that_has_lost_rows_pages_for_every_key_but_those_whose_limits_were_loosened`.

**Cost.** Where no site knows better, a key pages by the store's row, as it did in ff81bee6. That is a false page if its row was loosened after the backup. [That bug](restored-row-pages-falsely.md) has the cases. Silence was the worse mistake.

**Considered.** Saving the limits at each site. A million rows would cost every site 16 MB of writes at each edit.
