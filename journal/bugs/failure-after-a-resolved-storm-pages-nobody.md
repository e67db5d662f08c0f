# A failure just after a storm had resolved paged nobody

**Fixed.** Found by the outside review of a8ed07c0, with `failure_after_a_resolved_storm_pages_nobody`.

**How it showed.** With the routes for PagerDuty, twelve customers failed for 40 s just after their last storm had resolved. PagerDuty and Slack were sent nothing.

**Cause.** A storm took in new incidents for a minute after its last had opened, even when all had ended. The new pages joined a group that Alertmanager had emptied, and looks at only once a minute.

**Fix.** A storm counts its open incidents, and ends with the last. So a page joins a storm only while on-call has a page open for it.

**The first fix caused a bug,** which a tester of the fixes found. Twelve customers that failed for 3 s in every 10 made 30 incidents in PagerDuty in a minute, since the first four of each turn were lone again. Now a page within a minute of a storm that has ended begins the next at once.

That still made one incident at each turn, 10 in the minute where 0.3.0 made 5. Alertmanager's later looks drift and cannot be guessed, but its second comes no sooner than a minute after the storm's first page. So a storm that has ended takes new pages until it is 50 s old, which leaves 10 s to deliver them.

**Cost.** Customers that go on failing on and off make about one storm a minute, where 0.3.0 made one in all. If Alertmanager restarts within a storm's first 50 s and is then sent its last resolution, a page that joins it waits for the next look, up to a minute.

**Test.** `a_storm_takes_in_new_incidents_while_on_call_has_a_page_open_for_it`, which also has the opposite case: one open incident keeps the storm going.
