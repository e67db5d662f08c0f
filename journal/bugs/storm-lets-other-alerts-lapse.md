# During a growing storm, other alerts lapsed in Alertmanager

**Fixed.** Its reproduction is `storm_lets_other_alerts_lapse`.

Found by the outside review of `010f926`.

**How it showed.** While a storm kept changing in size, no other alert was repeated. After 15 minutes Alertmanager called it resolved, and one that restarted never got it back.

**The cause.** Each change of the storm's size put all its alerts ahead of the repeats, and the queue was rebuilt before the repeats were reached.

**The fix.** The first request after each ranking keeps 100 of its 500 places for the alerts that have gone longest without a repeat, of any rule.

**The test.** `a_storm_that_never_stops_changing_leaves_room_to_repeat_the_other_alerts`.

**What it cost.** The first request of a storm may carry 400 new alerts and not 500.
