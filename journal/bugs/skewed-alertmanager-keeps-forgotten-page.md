# A forgotten page never resolved at an Alertmanager whose clock was behind

**Fixed.**

Found by a tester of the clients and connectors, on real processes.

**How it showed.** Alertmanager's clock was 50 ms behind the fleet's, and a backup was restored that lacked an incident. The rule was SAFE, but the page went on firing there until it lapsed, up to 15 minutes later.

**The cause.** The leader resolves such an alert with an end of "now", taken afresh at each try. For Alertmanager that was always in the future, so it took the alert for one that fires, and kept the later end that it had.
An ordinary resolution has a fixed end, so its next try succeeds.

**The fix.** The end is dated one second back, but not before the alert's start. That is ten times the skew that the guarantees allow.

**What it cost.** Such an alert's end is a second early in Alertmanager.

**The test.** `a_forgotten_alert_has_ended_by_a_clock_that_is_behind_but_not_before_it_began`.
