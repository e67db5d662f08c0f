# Making a string of a category started every wait again

**Fixed.**

Found by a tester of the core, on real processes. `010f926` has it too, and there any edit of the list does the same.

**How it showed.** A rule with `for = "40s"` was grouped by a category. An edit made that field a string 35 s into a wait, and the alert fired after 77 s.

**Cause.** The store holds a hash of what each wait is about. A rule that reads a category is hashed by what its sums mean, and any other by its sums' keys, so the two never agreed.

**Fix.** A rule also knows the hash that it had with the other type (`retyped_wait_fingerprints`), and a wait that bears it goes on. That is so only if the sums mean the same, so a test for `'other'` still starts again.
What is stored has not changed, so neither an upgrade nor a rollback restarts a wait because of this fix.

**Cost.** A rule that reads a category is compiled twice.

**Test.** `a_wait_survives_when_a_category_becomes_a_string_or_a_string_a_category` fails without the fix.
