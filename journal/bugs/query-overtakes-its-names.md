# A query that overtook the names of its keys was dropped

**Fixed.**

Found by the simulator, under other timings of a saved plan.

**How it showed.** In the plan `restarted-site-is-whole-only-at-the-next-beat`, under 3 of 160 timings, a keyed rule was UNCERTAIN for 0.1 s too long after a site's power loss.

**The cause.** The leader sent the restarted site the names of all pushed keys, which took 0.7 s on its new link. Its next order had a query and a few more directives. That one was small and went through a standby, and arrived 21 ms before the names.
The site dropped it, since it built on directives that had not come. The leader waited for the answer, and then sent all the names again.

**The fix.** A site keeps up to four such orders for each stream, and follows them once the earlier directives have come. It treats them just as orders that were delayed on their way, which it had to cope with already.

**The cost.** The memory of those orders. No bytes change on the wire.

**The tests.** `a_query_that_overtakes_its_names_is_answered_once_they_have_come`, and the plan, which now passes under 400 timings.

**Attacked** by reading. A new session drops the kept orders, a kept query never replaces a later one, and directives that are no longer news are ignored.
A kept order can bring back an older word on the leader's room, until the next order. An order that is delayed does so too, and that decides only which keys get room, never a status.
