# A restore left out the tables, and nothing noticed

**Fixed.**

**Found by** the outside review of ff81bee6, with `restore_by_the_runbook_leaves_out_tables`. The journal had it as a limit, "Restored tables".

**How it showed.** After the runbook's steps every key had the default limit, or that of the backup. One customer over its own limit was SAFE, and one under its own was paged.

**Cause.** An edition covered the rules and the fleet only, and the runbook's commands did not apply the tables.

**Fix.** An edition covers the tables, by a digest of their rows that does not depend on their shards. That takes the lower half of the edition's digest, so the wire and the sites' state are as they were, and sites of the last release witness it. While the store may lack rows, no rule is SAFE. `store save` and `store restore` handle the whole configuration.

**Test.** `a_store_that_has_lost_a_row_calls_no_key_safe_and_pages_by_no_old_limit` and `the_runbook_restores_three_members_of_etcd_with_tables_namespaces_and_an_open_incident`.

**Cost.** Every edit of a table now costs each site an order, a report and a write of its state, even if it changes no limit. At first, rules with limits from a table also paged for nothing until the store was mended, which [was a bug](lost-row-silences-every-table.md).

**Considered.** A new field in the edition. Sites of the last release would drop it, and it would change the wire for a gain of 32 bits.
