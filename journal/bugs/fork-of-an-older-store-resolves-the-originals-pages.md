# A fork of a store of 0.2.0 resolved the original's pages

**Fixed.** Found by the outside review of a8ed07c0, with `fork_of_an_older_store_resolves_the_originals_pages`.

**Cause.** The pager knew a fork by cells that have another fleet's id, and the notes of 0.2.0 have none.

**Fix.** It asks the generation, which says that it is a fork.

**Test.** `a_fork_resolves_none_of_the_pages_in_these_notes`.
