# A site that was cloned under a new name counted its records twice

**Fixed.** It refuses to start, and says what to do.

Found by the outside review of ff81bee6, as `site_cloned_under_a_new_name_counts_records_twice`.

**How it showed.** A copy of a data directory joined as a new site. A total of 600 fired at 900, and `audit` agreed.

**The cause.** Nothing on the disk said whose records they were.

**The fix.** The file `owner` has the name, the machine's boot, and the directory's device and inode. A new name is taken at once if those three are the same, or the log has never held a batch.

**The test.** `a_site_may_be_moved_or_renamed_but_a_copy_with_records_cannot_take_a_new_name`.

**The cost.** To rename a site across a reboot or a move, remove `owner` first. An image that an earlier release wrote has no such file.

**What was weighed.** The inode alone would miss a machine's image, and machine ids are often cloned too. Dropping the records unasked would lose those of a renamed site.
