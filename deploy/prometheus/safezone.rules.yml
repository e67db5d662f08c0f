# Alerts on safezone's own health. Its rules' alerts go to Alertmanager directly.
groups:
  - name: safezone
    rules:
      - alert: SafezoneCoordinatorDown
        expr: up{job="safezone-coordinator"} == 0
        for: 5m
        annotations:
          summary: "{{ $labels.instance }} is down, so the fleet has one standby fewer."
      - alert: SafezoneCannotPage
        expr: rate(safezone_notify_failures_total[5m]) / rate(safezone_notify_requests_total[5m]) > 0.5
        for: 5m
        annotations:
          summary: "Pages are not reaching {{ $labels.destination }}."
      - alert: SafezonePagesFail
        expr: safezone_notify_failed_pages > 0
        for: 1m
        annotations:
          summary: "The {{ $labels.destination }} has not taken {{ $value }} pages."
      # A node cannot be scraped once its certificate has ended. So the last value is kept for as long as it is a target.
      - record: instance:safezone_certificate_expiry_timestamp_seconds:last
        expr: |
          (
            safezone_certificate_expiry_timestamp_seconds
              or last_over_time(instance:safezone_certificate_expiry_timestamp_seconds:last[1h])
          ) and on (job, instance) up
      - alert: SafezoneCertificateEndsSoon
        expr: instance:safezone_certificate_expiry_timestamp_seconds:last - time() < 30 * 86400
        annotations:
          summary: "The certificate of {{ $labels.instance }} ends within 30 days, or has ended: run `safezone certs renew`."
      # A coordinator sees a member's new certificate only when it next connects, so the latest that any has seen counts.
      - alert: SafezoneEtcdCertificateEndsSoon
        expr: max by (member) (last_over_time(safezone_etcd_certificate_expiry_timestamp_seconds[1d])) - time() < 30 * 86400
        annotations:
          summary: "The certificate of etcd at {{ $labels.member }} ends within 30 days, or has ended: renew it, and restart that member."
      - alert: SafezoneLogDamaged
        # A site looks for damage once, as it starts. The count may never be seen to rise, so it is its level that matters.
        expr: safezone_site_damaged_segments_total > 0
        annotations:
          summary: "Part of the log of {{ $labels.instance }} is damaged, and cannot be audited. Check its disk."
