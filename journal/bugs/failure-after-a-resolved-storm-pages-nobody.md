# A failure just after a storm had resolved paged nobody

**Fixed.** Found by the outside review of a8ed07c0, with `failure_after_a_resolved_storm_pages_nobody`.

**How it showed.** With the routes for PagerDuty, twelve customers failed for 40 s just after their last storm had resolved. PagerDuty and Slack were sent nothing.

**Cause.** A storm took in new incidents for a minute after its last had opened, even when all had ended. The new pages joined a group that Alertmanager had emptied, and looks at only once a minute.

**Fix.** A storm counts its open incidents, and ends with the last. So a page joins a storm only while on-call has a page open for it.

**The first fix caused a bug,** which a tester of the fixes found. Twelve customers that failed for 3 s in every 10 made 30 incidents in PagerDuty in a minute, since the first four of each turn were lone again. Now a page within a minute of a storm that has ended begins the next at once.

**Cost.** Such customers still make one incident at each turn, where 0.3.0 made one in all. Keeping the label until Alertmanager's next look would avoid that, but rests on guessing when that is, and a wrong guess loses the page.

**Test.** `a_storm_takes_in_new_incidents_until_its_last_has_ended`, which also has the opposite case: one open incident keeps the storm going.
