# `store restore` made a failing key SAFE by its old row

**Fixed.** Found by a tester of the operator's tools, with the scene `row_safe`. It was never released.

**How it showed.** After a backup, a key's row was tightened and the key paged. The store was restored, and `store restore` put the table back. The key was then SAFE for 0.1 to 24 s, by its `for`. Its page resolved, and came again.

**Cause.** The commit that brought the rows also ended `store_behind`. But the findings at hand were by the old rows, and the sites get new ones only with the next round. Those findings were served as SAFE, and settled the unknown past.

**Fix.** A rule whose rows are edited while the store is behind goes on saying so until every key has been judged under them.

**Test.** `a_key_that_fires_by_a_lost_row_is_never_safe_as_that_is_put_back`.

**Cost.** Such a rule is SAFE one round later, which is up to a lease under a long `for`.
