# The saved rules could not mend a store that had `by` in another order

**Fixed.**

Found by a tester of the operator's tools, on real processes.

**How it showed.** A rule ran with `by = ["c", "o"]`. The operator's file was edited to `["o", "c"]`, which changes nothing. The store was then lost, and began again from that file.
`rules apply` of the saved rules said that they were already running, and `store_behind` stayed. After `store confirm` the sites dropped the rule's keys, so a silent customer turned SAFE and its page resolved.
Besides, an apply that did mend a store still warned that `store confirm` was needed.

**The cause.** Every file that is applied is put into the order of the store's rules. That was so even when the store was the one with the wrong order, and so the lost edit could never be made again.
The warning came from the dry run with which `rules apply` begins.

**The fix.** While the store is behind, a file that is exactly what the sites run is stored as it is, whether or not the fleet has been put back yet. Any other file is put into order as before,
since the operator's own file may be the only copy, and the store's order the right one. A dry run of a file that would mend the store gives no warning, and the warning now names making the edits again first.

**The test.** `lost_store::the_saved_rules_mend_a_store_that_began_with_by_in_another_order`.

**What it cost.** Nothing. An operator who confirms a store with `by` in another order than the sites' still makes them drop that rule's keys. The runbook now says so.
