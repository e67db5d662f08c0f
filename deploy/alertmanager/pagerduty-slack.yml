# Pages go to PagerDuty and Slack, and tickets to Slack. docs/guides/on-call.md says what each then shows.
# Put safezone.tmpl beside this file, and the three secrets that it names in /etc/alertmanager/.
templates: [safezone.tmpl]

route:
  receiver: on-call
  # Each group of alerts is one incident in PagerDuty, so a customer that fails alone has its own.
  group_by: [alertname, rule, incident, safezone_fleet]
  # By default Alertmanager sits on a new alert for 30 s, and on its resolution for up to 5 min.
  group_wait: 0s
  group_interval: 1s
  repeat_interval: 4h
  routes:
    - matchers: [alertname = SafezoneStandby]
      receiver: nobody
    - matchers: [alertname = SafezoneWatchdog]
      receiver: dead-mans-switch
      group_by: [alertname, safezone_fleet]
      group_interval: 30s
      repeat_interval: 30s
    # A rule with this label, as the examples have some, wakes nobody. Its alerts are grouped as pages are.
    - matchers: [severity = ticket]
      receiver: tickets
      routes:
        - matchers: [safezone_storm != ""]
          group_by: [alertname, rule, safezone_storm, safezone_fleet]
          group_interval: 1m
    # From the fifth page of a rule within a minute, they share this label. They page at once, and then get an update a minute.
    - matchers: [safezone_storm != ""]
      receiver: on-call
      group_by: [alertname, rule, safezone_storm, safezone_fleet]
      group_interval: 1m
    # A summary stands for pages that could not be sent in time.
    - matchers: [alertname = SafezoneMissedIncidents, rule != ""]
      receiver: on-call
    # A partition opens a ticket for each site behind it, so tickets of one kind share a message.
    - matchers: [alertname =~ "Safezone.+"]
      receiver: tickets
      group_by: [alertname, safezone_fleet]
      group_wait: 10s
      group_interval: 1m

# In a cluster of Alertmanagers, this keeps the later replicas from paging again after each resolution.
inhibit_rules:
  - source_matchers: [alertname = SafezoneStandby]
    target_matchers: [alertname != SafezoneStandby]
    equal: [safezone_fleet]

receivers:
  - name: nobody
  - name: on-call
    pagerduty_configs:
      # The key of an Events API v2 integration.
      - routing_key_file: /etc/alertmanager/pagerduty.key
        url: https://events.pagerduty.com/v2/enqueue
        severity: critical
        description: '{{ template "safezone.pagerduty.title" . }}'
        client: safezone
        client_url: '{{ template "safezone.link" . }}'
        links:
          - { text: Dashboard, href: '{{ template "safezone.link" . }}' }
          - { text: Silence, href: '{{ template "safezone.silence" . }}' }
        # Alertmanager's own would list every label and annotation of every alert.
        details:
          firing: '{{ template "safezone.pagerduty.text" . }}'
          resolved: ""
    slack_configs:
      - &slack
        api_url_file: /etc/alertmanager/slack-pages.url
        send_resolved: true
        title: '{{ template "safezone.slack.title" . }}'
        title_link: '{{ template "safezone.link" . }}'
        fallback: '{{ template "safezone.slack.title" . }}'
        text: '{{ template "safezone.slack.text" . }}'
        # Names come from the records, so `*` and `_` in them must not be taken for formatting. An empty list means the default.
        mrkdwn_in: [pretext]
  - name: tickets
    slack_configs:
      - <<: *slack
        api_url_file: /etc/alertmanager/slack-tickets.url
        color: '{{ if eq .Status "firing" }}warning{{ else }}good{{ end }}'
  # A service that pages when it has not been called for a few minutes.
  - name: dead-mans-switch
    webhook_configs:
      - url: http://pager.example.com/still-alive
        send_resolved: false
