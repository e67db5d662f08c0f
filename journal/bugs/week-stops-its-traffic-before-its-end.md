# `week.py` stopped its traffic, and took the page for that to be false

**Fixed**, in the check. The product was right. Found by `checks/week.py --seed 9912 --seconds 240`, at 83205b65.

**How it showed.** Both receivers had a page of `sales`, a `below` total, at 277.7 s. At 997c7d78 it came again, at 277.9 s. One run at eda14fda did not show it.

**Cause.** The feeders stopped with the last incident, but pages were judged until every chore had ended. In the second run, the churn and the rolling restart both ended at 275.5 s, so the traffic had stopped by then.
A coordinator had been stopped at 274.1 s, and its chore slept until 278.6 s. The limit is 60% of a window of 6 s, so `sales` truly crossed 2.4 s after the last batch, which is when the page came.

**Fix.** The feeders run until the chores have ended. The judge, the seeds and the faults are the same.

**Test.** The same seed then passed once at eda14fda. That shows little, as the old check did too. Any seed could fail in this way if its last failover began within a few seconds of its end.

**Cost.** None.
