# An alert with an empty label was never corrected in Alertmanager

**Fixed.**

Found by a tester who tried [variants of the fixed bugs](../variants-of-the-fixed-bugs.md) on real processes.

**How it showed.** A rule had `labels = { team = "" }`, as a file that is made from a template may. Alertmanager held its alert without that label.
By reading, the leader then did not know the alert in Alertmanager's list, so it could not correct a stale request or a lost resolution.

**The cause.** Empty values were left out of a group's labels, but not out of the rule's own.

**The fix.** No alert of a rule has a label with an empty value. One that is open during the upgrade keeps its labels until it resolves.

**The test.** `an_alert_has_no_label_with_an_empty_value`.

**What it cost.** A webhook no longer gets such a label.
