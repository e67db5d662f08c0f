# A short incident was lost while the service behind Alertmanager failed

**Fixed, for outages of up to five minutes.** Found by the outside review of a8ed07c0, with `lone_alertmanager_loses_a_page_while_its_pager_fails`.

**Cause.** Alertmanager gives up a notification after 10 s, and begins the next from the alerts as they are then. The leader took a lone one's page for heard after 2 s. In a cluster it waited only until the next member had taken over, so a longer outage lost the page there too.

**Fix.** A page counts as heard only once Alertmanager's metrics show no failed request for 11 s, and no notification that may hang. That holds for each member, lone or not.

**A wrong guess.** Notifications that are under way cannot be counted as those begun, less those delivered and given up. One that has only resolutions, for a receiver with `send_resolved: false`, is begun and never ends in either count. So a rise is believed for only 11 s, by when a request that hangs has failed.

**The first fix caused a bug, and had a gap.** A tester of the fixes found both. Beside a dead man's switch that failed, every page resolved five minutes late. So a page also counts as heard if a delivery follows its arrival within 2 s, and no more notifications are undelivered than before.
And a new leader took a notification that already hung for one that had been given up long ago. It now watches for 11 s, unless none is undelivered.

**What is left.** The metrics name no receiver. If another receiver's notification fails in the same two seconds as a page arrives, that looks just like the page's own failure. The leader assumes the latter, which pages, and keeps the incident open there for up to five minutes.
An incident is still lost if it ends in an outage that outlasts those five minutes. So is one whose group is already stuck, if another receiver gets a delivery just as it arrives.

**Cost.** One more request a second to a lone Alertmanager. An incident of under 3 s resolves there up to a second later.

**Tests.** `a_short_incident_goes_on_firing_at_a_lone_alertmanager_until_its_notifications_stop_failing`, and those in `alertmanager/proof.rs`.
