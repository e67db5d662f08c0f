route:
  receiver: on-call
  # Leave out `incident`, or a page that another replaces is notified as resolved while the failure goes on.
  group_by: [alertname, rule, safezone_fleet]
  # By default Alertmanager sits on a new alert for 30 s, and on its resolution for up to 5 min.
  group_wait: 0s
  group_interval: 1s
  repeat_interval: 4h
  routes:
    - matchers: [alertname = SafezoneStandby]
      receiver: nobody
    # Fleets that share this Alertmanager need a route and a switch each, or one's watchdog hides another's death.
    # Give each a --fleet-name, and add a matcher such as `safezone_fleet = production`.
    - matchers: [alertname = SafezoneWatchdog]
      receiver: dead-mans-switch
      group_by: [alertname, safezone_fleet]
      group_interval: 30s
      repeat_interval: 30s
    # A rule with this label, as the examples have some, wakes nobody.
    - matchers: [severity = ticket]
      receiver: tickets
    # A summary stands for pages that could not be sent in time, and has their rule's labels.
    - matchers: [alertname = SafezoneMissedIncidents, rule != ""]
      receiver: on-call
    # In a large fleet some site is often away. That is work for the morning, with one ticket for each site.
    - matchers: [alertname =~ "Safezone.+"]
      receiver: tickets
      group_by: [alertname, site, rule, safezone_fleet]

# In a cluster, the later replicas notify of what was true 15 s ago, and so page again after each resolution. The leader
# sends them SafezoneStandby for as long as the first replica is at work, and this rule keeps them quiet meanwhile.
inhibit_rules:
  - source_matchers: [alertname = SafezoneStandby]
    target_matchers: [alertname != SafezoneStandby]
    equal: [safezone_fleet]

receivers:
  - name: nobody
  - name: on-call
    webhook_configs:
      - url: http://pager.example.com/on-call
  - name: tickets
    webhook_configs:
      - url: http://pager.example.com/tickets
  # A service that pages when it has not been called for a few minutes.
  - name: dead-mans-switch
    webhook_configs:
      - url: http://pager.example.com/still-alive
        send_resolved: false
