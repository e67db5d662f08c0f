# A table that was applied before its rule misread thousands

**Fixed.**

**Found by** the outside review of ff81bee6, with `table_applied_first_misreads_thousands`.

**How it showed.** `1.500` in a file with semicolons became the limit 1.5, in the order of steps that the guide recommends. So did `1.500%`, and `1.500` beside `0,5` in a file with tabs, in either order.

**Cause.** Only the rules that were running checked a file, and a table does not keep its delimiter.

**Fix.** The file alone decides. Such a cell is refused in any column but the key, if the file has semicolons or any number with a decimal comma. `tables get` puts every cell in quotes where its file would otherwise be refused.

**Test.** `what_could_be_read_in_two_ways_is_refused_before_any_rule_reads_it`, and `any_table_is_read_from_its_own_file_as_it_was`.

**Cost.** A text such as the version `1.234` is refused too in a file with semicolons. Such a file must be saved with commas.

**Considered.** Storing which columns were in doubt. That changes the store's format, is lost in a saved copy, and would refuse a later `1.125` from the API.
