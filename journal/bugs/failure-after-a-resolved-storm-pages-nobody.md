# A failure just after a storm had resolved paged nobody

**Fixed.** Found by the outside review of a8ed07c0, with `failure_after_a_resolved_storm_pages_nobody`.

**How it showed.** With the routes for PagerDuty, twelve customers failed for 40 s just after their last storm had resolved. PagerDuty and Slack were sent nothing.

**Cause.** A storm took in new incidents for a minute after its last had opened, even when all had ended. The new pages joined a group that Alertmanager had emptied, and looks at only once a minute.

**Fix.** A storm counts its open incidents, and ends with the last. So a page joins a storm only while on-call has a page open for it.

**Test.** `a_storm_takes_in_new_incidents_until_its_last_has_ended`, which also has the opposite case: one open incident keeps the storm going.
