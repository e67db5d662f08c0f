# UNTRIED: this was written from Vector's reference, and Vector has never read it.
# It sends no idempotency key, so ?key=body makes its retries safe.
# Copy ca.pem and ingest.token from the site's credentials into /etc/vector/safezone.
secret:
  safezone:
    type: directory
    path: /etc/vector/safezone
    remove_trailing_whitespace: true

sources:
  nginx:
    type: file
    include: [/var/log/nginx/safezone.log]
    # Old lines would only be answered as late.
    read_from: end
    # By default, a line of over 100 KiB is dropped.
    max_line_bytes: 1048576

transforms:
  records:
    type: remap
    inputs: [nginx]
    source: . = object!(parse_json!(.message))
    drop_on_error: true

sinks:
  safezone:
    type: http
    inputs: [records]
    uri: https://localhost:9100/v1/records?key=body
    encoding: { codec: json }
    compression: gzip
    batch: { timeout_secs: 0.1 }
    auth: { strategy: bearer, token: "SECRET[safezone.ingest.token]" }
    tls: { ca_file: /etc/vector/safezone/ca.pem }
