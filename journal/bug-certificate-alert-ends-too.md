# The warning that a certificate would end resolved when it did

**Fixed.**

**How it showed.** `SafezoneCertificateEndsSoon` resolved at the moment that the site stopped taking records.

**The cause.** The scrape failed from then on, so the series went stale.

**The fix.** A recording rule keeps the last value for as long as the node is a target of Prometheus.

**The test.** The second case of [`safezone.rules.test.yml`](../deploy/prometheus/safezone.rules.test.yml).

**What it cost.** One more series for each node.

**What is left.** Nothing warns of the end of etcd's own certificates.
