# The pager's model of Alertmanager accused an alert that truly fired

**Fixed.** The fault was the test's, and the product has not changed.

**How it showed.** Seeds 2116, 7723, 7749 and 8528 of `the_same_holds_at_alertmanager_and_through_takeovers_in_two_parts_and_requests_that_overlap` said that an incident "fired again after its end".

Found by a sweep of the pager's randomised test.

**The cause.** In each of the four, the rule was truly firing at that moment, in an incident that had begun after the end. A gap in the history hid that end from a new leader, so the alert went on under the earlier start.
The model meant to allow that, and looked for a second incident from that start on. But an earlier gap had made the start that of a restatement, which is no incident's, so the model counted one too few.

**The fix.** An alert may fire again under a start that has ended only if a true incident began after the end that Alertmanager was told. Before, one that began after the start was enough, if the start was a true one.
The model's other check had the same blind spot: it did not see an alert resolve during its incident if its start was a restatement's. It now does.

**The test.** The four seeds are now always run. Seeds 0 to 8,999 pass. With [the fix for a gap](gap-pages-a-finished-incident.md) taken out of the pager, 16 of the first 200 fail.

**What it cost.** Nothing.
