# The outside check missed a partial finding that was paged beside its open alert

**Fixed.** The faults were the check's, and the product has not changed.

**How it showed.** `checks/promises.py --trial ambushes --duration 90 --seed 77` reported the mutation `a_partial_finding_joins_an_open_alert` as MISSED. A second run did the same.

Found by a run of the outside check, on real processes.

**The cause.** There were two. For two rules in that record the mutation was no falsehood: their incidents had begun with a partial finding, whose alert was rightly still open.
For the third it was one, and the judge was blind. After a lost store it asked nothing of the partial finding's alert until the next SAFE, since a backup may hold that open, and this rule fired all through the run.

**The fix.** The mutation changes only findings whose own alert must be closed. The judge now also requires that after a lost store, if no earlier finding can have opened the alert, since no backup can then hold it. It excuses nothing new.

**The test.** The mutation is caught in the record in which it was missed. That record itself passes, with six more checks than before.

**What it cost.** Nothing.
