# A store that was damaged among its notes aborted the coordinator with a panic

**Fixed.**

Found by a reviewer who [attacked the fixes for tokens, disks, links and readers](../attacks-on-the-edge.md).

**How it showed.** Each page of a lone coordinator's `store.redb` was damaged in four ways in turn. In 4 of 75 cases the coordinator started, and then aborted with a panic from inside redb that named no file.

**Cause.** Only a panic while the store was being opened became an error. Opening reads the records, but not the notes or all the lists of free pages.

**Fix.** Every use of the file, and closing it, ends in the same error, which says to restore the store or move it aside.

**Test.** `lost_store::a_store_that_is_damaged_among_its_notes_is_refused_with_what_to_do`. The tests build redb without its debug assertions, with which it would look at every page as it opens the file.

**Cost.** None.

**Review.** The fix was read, and not attacked again. Its test fails without it, in the profile that CI uses too.
