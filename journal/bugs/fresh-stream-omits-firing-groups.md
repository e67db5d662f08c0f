# A fresh event stream left out groups that fire, just after a takeover

**Fixed.** A claim no longer drops the last term's statuses. A fresh stream has those that are not SAFE for a rule that the leader has yet to judge, and names the rule in the header `Safezone-Unjudged-Rules`.
Its client then holds just what the client of an open stream does. If the store may have lost changes, the rule is only named: the plan `105126` showed an epoch going back otherwise.
The test is `a_fresh_stream_has_the_groups_of_a_rule_that_a_new_leader_is_slow_to_judge`.

## While it was open

It was open for a rule that a new leader is slow to judge. It is fixed for a slow or missing site. Whether `010f926` has it is not known: the tester's script needs a header that it does not send.

Found by a tester who checked a record of clients' requests against the promises.

**How it showed.** The leader was killed while one of four sites was paused. For about 0.9 s, a stream without `Last-Event-ID` began with only the other sites' groups, and then sent the comment that says that the beginning is complete.
Two rules and one group were FIRING and were left out, in 91 of 200 openings.

**The cause.** A stream begins with the statuses of the leader's own term. A new leader stores the groups whose sites have answered, and grants a read lease, before the first cuts of the others. Rules with no status in its term were silently left out.

**The fix.** Such a stream gets 503 until every rule has a status of this term; a rule's own comes after those of its groups. That lasts for at most 1.75 s from the term's first change, which is the deadline of a cut and the time to store it.

**The cost.** A client that opens a fresh stream in that time gets the other rules' events up to 1.75 s later, and as much more as it waits to ask again. Open streams, resumed streams, a rule's status and pages are not held up.

**What is left.** After that time a rule that still has no status is left out as before, and follows as ordinary events. Three ways to close that were weighed against the code, and the first was built.

- Waiting without a limit lets one rule in a flood keep every new client from all the other rules' events. As built, it waited only for a rule that has a firing alert in the store.
  No stream then left out a group that fires, but a flood is just such a rule, and the other rules' alerts would miss their 3 s for as long as it lasts. Two tests that one rule holds up no stream failed, and the change was undone.
- Holding back only the comment does not help, since a later epoch ends the beginning too, and clients leave a stream that is silent for 0.8 s.
- The last term's statuses may come from a backup, and would then show a finished incident as current.

It takes a way for the stream to name the rules that it does not cover yet, which is a change of the API.

**The tests.** `a_fresh_stream_waits_for_a_new_leaders_first_cuts_and_no_longer` fails without the fix. `a_fresh_stream_has_the_groups_of_a_rule_that_a_new_leader_is_slow_to_judge` is expected to fail, and shows what is left.
