# ca.pem and the two tokens come from the authority's directory, and go beside this file, owned by Prometheus's user.
rule_files: [safezone.rules.yml]

scrape_configs:
  - job_name: safezone-coordinator
    scheme: https
    tls_config: { ca_file: ca.pem }
    authorization: { credentials_file: read.token }
    static_configs:
      - targets: [c0.example.com:9000, c1.example.com:9000, c2.example.com:9000]

  # One scrape is more traffic than a calm site sends in minutes. Scrape sites from close by, or rarely.
  - job_name: safezone-site
    scrape_interval: 2m
    scheme: https
    tls_config: { ca_file: ca.pem }
    # A site could keep any token that it is shown. This one reads only the sites' metrics.
    authorization: { credentials_file: metrics.token }
    static_configs:
      - targets: [oslo.example.com:9100, lima.example.com:9100]
