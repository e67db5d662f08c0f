# A failure just after a storm had resolved paged nobody

**Fixed.** Found by the outside review of a8ed07c0, with `failure_after_a_resolved_storm_pages_nobody`.

**How it showed.** With the routes for PagerDuty, twelve customers failed for 40 s just after their last storm had resolved. PagerDuty and Slack were sent nothing.

**Cause.** A storm took in new incidents for a minute after its last had opened, even when all had ended. The new pages joined a group that Alertmanager had emptied, and looks at only once a minute.

**Fix.** A storm counts its open incidents, and ends with the last. So a page joins a storm only while on-call has a page open for it.

**The first fix caused a bug,** which a tester of the fixes found. Twelve customers that failed for 3 s in every 10 made 30 incidents in PagerDuty in a minute, since the first four of each turn were lone again. Now a page within a minute of a storm that has ended begins the next at once.

**Cost.** Such customers still make one incident at each turn, where 0.3.0 made one in all. Keeping the label until Alertmanager's next look would avoid that, but rests on guessing when that is, and a wrong guess loses the page.

**That was tried, and undone.** Alertmanager's second look seemed sure to come a minute after a storm's first page, so "Let a storm go on through a lull while on-call's page cannot have resolved" kept the label for 50 s. The flapping customers then made 5 incidents, and not 10. But a tester showed that Alertmanager looks at once when it reloads or restarts. A reload in the lull resolved the storm, and twelve customers then failed for 40 s with no page. The leader would have to learn of a reload before it labels the next page, and it polls only once a second.

**Test.** `a_storm_takes_in_new_incidents_until_its_last_has_ended`, which also has the opposite case: one open incident keeps the storm going.
