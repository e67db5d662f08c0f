route:
  receiver: on-call
  group_by: [alertname, rule]
  # By default Alertmanager sits on a new alert for 30 s, and on its resolution for up to 5 min.
  group_wait: 0s
  group_interval: 1s
  repeat_interval: 4h
  routes:
    - matchers: [alertname = SafezoneWatchdog]
      receiver: dead-mans-switch
      group_interval: 30s
      repeat_interval: 30s
    # In a large fleet some site is often away. That is work for the morning; a partial finding is not.
    - matchers: [alertname = SafezoneUncertain]
      receiver: tickets

# Whoever has been woken for a rule need not be woken again for its partial finding.
inhibit_rules:
  - source_matchers: [alertname !~ Safezone.*]
    target_matchers: [alertname = SafezonePartialFinding]
    equal: [rule]

receivers:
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
