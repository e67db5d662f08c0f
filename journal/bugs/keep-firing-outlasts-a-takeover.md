# A takeover seemed to start `keep_firing_for` again

**Fixed.** It was the checker's mistake. The simulator found it, with seed 6100000160 of `--dense`, under 1 timing of 12.

**How it showed.** A new leader restated FIRING for a key whose value was back, and the checker called that untrue.

**Cause.** Most coordinators had been paused for 14 s, so the key's wait had never begun, and FIRING was right. But a rollback had taken the change that opened its incident before any client had it. The checker took the restatement for the key's first change, and so for a new crossing.

**Fix.** The checker looks for a rollback since an alert's last change. If it knows of none, it looks since the start of the incident that the change goes on with.

**Test.** The plan `keep-firing-outlasts-a-takeover`.
