# promtool test rules safezone.rules.test.yml
rule_files: [safezone.rules.yml]

tests:
  - name: a site that starts on a damaged log is reported until it starts on a sound one
    interval: 2m
    input_series:
      - series: safezone_site_damaged_segments_total{instance="oslo"}
        values: 2 2 2 0 0
      - series: safezone_site_damaged_segments_total{instance="lima"}
        values: 0 0 0 0 0
    alert_rule_test:
      - alertname: SafezoneLogDamaged
        eval_time: 4m
        exp_alerts:
          - exp_labels: { instance: oslo }
            exp_annotations:
              summary: Part of the log of oslo is damaged, and cannot be audited. Check its disk.
      - alertname: SafezoneLogDamaged
        eval_time: 8m
