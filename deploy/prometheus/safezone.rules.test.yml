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

  - name: the warning about a certificate lasts beyond its end, until it is renewed or the node is no longer a target
    interval: 2m
    input_series:
      - series: safezone_certificate_expiry_timestamp_seconds{job="safezone-site", instance="oslo"}
        values: 300 300 300 stale _x96 9999999x10
      - series: up{job="safezone-site", instance="oslo"}
        values: 1 1 1 0x96 1x10
      - series: safezone_certificate_expiry_timestamp_seconds{job="safezone-site", instance="lima"}
        values: 300 300 300 stale
      - series: up{job="safezone-site", instance="lima"}
        values: 1 1 1 0 stale
    alert_rule_test:
      - alertname: SafezoneCertificateEndsSoon
        eval_time: 3h
        exp_alerts:
          - exp_labels: { job: safezone-site, instance: oslo }
            exp_annotations:
              summary: "The certificate of oslo ends within 30 days, or has ended: run `safezone certs renew`."
      - alertname: SafezoneCertificateEndsSoon
        eval_time: 3h30m
