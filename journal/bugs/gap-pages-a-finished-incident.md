# After a gap in the history, a new leader could tell Alertmanager of a finished incident as new

**Fixed.** The randomised test of the pager found it, in 7 of 120 seeds, once it had a model of Alertmanager.

Found by the pager's randomised test.

**How it showed.** A group recovered, and Alertmanager was told so. The leader was lost before it had saved that, the history had forgotten the recovery, and the rule was UNCERTAIN under the next leader.
That one sent the group as firing again, which pages. It takes more unsaved changes than [are kept for the pager](history-overtakes-the-pager.md).

**The cause.** Alertmanager is told of a change before it is saved. After a gap, an alert that has no state any more is resolved only once its rule is certain, and was repeated until then.

**The fix.** Such an alert stays open, but is not sent to Alertmanager. If Alertmanager lists it as firing, it is kept from lapsing like any that the store has forgotten.
A checkpoint that is saved in a flood, between the gap and the search for such alerts, says that the search is due.

**What it cost.** A checkpoint and its alerts each have a new field, which earlier releases ignore.

**The test.** `an_incident_that_ended_in_a_gap_of_the_history_is_not_sent_to_alertmanager_again`, `a_checkpoint_from_the_middle_of_a_flood_does_not_hide_a_gap_from_the_next_leader` and
`the_same_holds_at_alertmanager_and_through_takeovers_in_two_parts_and_requests_that_overlap`.
That one drives the leader's choice of alerts and its comparison with Alertmanager's list against a model which is down, loses answers, restarts, lists late and gets stale requests.
No alert may resolve there during its incident or fire again after its end, and at last it must hold open exactly what fires. `PAGER_SEEDS` sets how many seeds it runs, and 500 have passed.

**Review.** Several thousand more seeds found [a lost resolution](dropped-resolution-passes-for-delivered.md) and [a retry with no pause](failing-page-is-tried-without-a-pause.md), neither of which came with this fix.
Seeds 2116, 7723, 7749 and 8528 failed for [a fault of the model](model-of-alertmanager-miscounts-incidents.md). After gaps in the history, an incident that truly fires goes on under a start that a restatement gave its predecessor, and the model took it for that one.
