# A new import is refused beside an old one

**Fixed.** Each namespace may now give a field [a default of its own](../check-of-edits.md#defaults-of-a-namespaces-own), and the test below passes.

## Before that

Found by a tester of the connectors' fixes, and caused by abeabd31. Its script is `new_import_is_refused_beside_an_old_one`.

**How it showed.** With ff81bee6's imports in two namespaces, neither could be replaced alone.

**The cause.** Namespaces must declare a field alike, and the default of `__name__` has changed.

**What was weighed.** A field of another name would be lacking in the sites' logs, so every imported rule would lose its window. Nor would renaming `__name__` be enough: each label that an alert tests was `required`, and now has a default. Only defaults of each namespace's own would mend it, and those were not built. The upgrade steps say to replace both in one edit.

**The test** is `a_new_import_can_be_applied_beside_one_of_the_last_release`, which is expected to fail.
