# A dry run removed a table

**Fixed.**

**Found by** the outside review of ff81bee6, with `dry_run_removes_a_table`.

**How it showed.** `?dry_run=true` removed tables, changed rows, retired sites and confirmed the store. A stale `If-Match` was ignored on all routes but one. A site counted records that were sent with the parameter.

**Cause.** Each handler read its own query and headers, and most read none.

**Fix.** Every edit takes one extractor, `Call`, which reads `dry_run`, `If-Match` and `Idempotency-Key`, and refuses any unknown parameter. A site has no dry run, and answers 400.

**Test.** `a_dry_run_or_a_stale_version_changes_nothing_on_any_route`.

**Cost.** A script that sent an unknown parameter, or an `If-Match` that is not the version in force, is now refused.
