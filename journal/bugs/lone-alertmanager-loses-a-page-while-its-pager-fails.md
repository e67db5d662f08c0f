# A short incident was lost while the service behind Alertmanager failed

**Fixed, for outages of up to five minutes.** Found by the outside review of a8ed07c0, with `lone_alertmanager_loses_a_page_while_its_pager_fails`.

**Cause.** Alertmanager gives up a notification after 10 s, and begins the next from the alerts as they are then. The leader took a lone one's page for heard after 2 s. In a cluster it waited only until the next member had taken over, so a longer outage lost the page there too.

**Fix.** A page counts as heard only once Alertmanager's metrics show no failed request for 11 s, and no notification that may hang. That holds for each member, lone or not.

**A wrong guess.** Notifications that are under way cannot be counted as those begun, less those delivered and given up. One that has only resolutions, for a receiver with `send_resolved: false`, is begun and never ends in either count. So a rise is believed for only 11 s, by when a request that hangs has failed.

**What is left.** The metrics name no receiver. So two histories look alike: the pager fails, or some other receiver of that Alertmanager does, perhaps for good. The leader assumes the first, which pages, for five minutes.
A longer outage still loses an incident that ends in it, and beside a receiver that always fails, an incident stays open there for at least five minutes.

**Cost.** One more request a second to a lone Alertmanager. An incident of under 3 s resolves there up to a second later.

**Tests.** `a_short_incident_goes_on_firing_at_a_lone_alertmanager_until_its_notifications_stop_failing`, and those in `alertmanager/proof.rs`.
