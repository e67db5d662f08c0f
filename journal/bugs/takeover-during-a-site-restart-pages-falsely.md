# A takeover during a restart pages falsely

**Fixed** by [the nine rules](../nine-rules.md). A site with no last word explains a crossing that the others had as it left. One that begins later is a stated bias. The rest of this file is from before that.

The outside review of ff81bee6 found it, with the script `takeover_during_a_site_restart_pages_falsely`.

**How it showed.** A healthy large site was stopped, the leader changed, and the new one paged for a rate of 2% under a limit of 5%.

**Cause.** The store had last sums only for totals that fire on silence.

**Fix.** It has every rule's, with the floors that sites have lent. Sums that were stored while a site was present may be from before its failure, so they do not clear a mover.

**Test.** `neither_an_absence_nor_a_takeover_during_it_pages`.

**Cost.** Up to 256 KiB more in the store. Writing them at every absence would flood it in a rolling restart, so they are paced at 64 kB a second. The bounds of 256 KiB and 10,000 rows of present sites remain, and beyond them a new leader goes by the data at hand.

**What is left.** Nobody has an absent site's sums for a value that is new. There was no time to try a wait for it, and `an_edit_of_the_value_pages_nobody_for_an_absence` was expected to fail.
