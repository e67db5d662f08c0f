# A slow Alertmanager never got more than a storm's first 500 groups

**Fixed.** `010f926` has it too.

Found by a tester of the clients and connectors, with a real Alertmanager behind a slow proxy.

**How it showed.** 600 customers fired. Over a line of 1.5 Mbit/s, or with answers that took 2.2 s, Alertmanager still held only 500 of them 40 s later.

**The cause.** A request is given up after 2 s. Its alerts were then as urgent as before, so the next request was the same.

**The fix.** After a timeout, a rule's alerts that have not been tried go first, and then those that were tried longest ago. Rules still take turns, and recoveries still come last.
The next request is also half as large, in case the line is too narrow for one ever to arrive. If even 50 alerts time out, size is not the cause, and it starts again from 500.
Each answer within 1 s doubles the size. The 2 s are as they were, since a longer wait would hold up every page behind a request that is lost.

**What it cost.** After Alertmanager has hung during a storm, the first few requests are smaller, and a rule's worst groups may not be in the first.
While it answers nothing in time, the leader cannot know what it has taken, so recoveries wait behind a rule's firing groups, and `SafezonePagesUndelivered` stays open.

**The tests.** `every_group_reaches_an_alertmanager_that_never_answers_in_time` and `every_group_reaches_alertmanager_over_a_line_that_is_too_narrow_for_a_full_request`.
