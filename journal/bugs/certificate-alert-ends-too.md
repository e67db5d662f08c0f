# The warning that a certificate would end resolved when it did

**Fixed.** Its reproduction is `certificate_alert_ends_too`.

Found by the outside review of `010f926`.

**How it showed.** `SafezoneCertificateEndsSoon` resolved at the moment that the site stopped taking records.

**The cause.** The scrape failed from then on, so the series went stale.

**The fix.** A recording rule keeps the last value for as long as the node is a target of Prometheus. Nothing warned of etcd's certificates at all, so each coordinator now reports when the one that each member showed it ends, and `SafezoneEtcdCertificateEndsSoon` watches that.

**The test.** The second case of [`safezone.rules.test.yml`](../../deploy/prometheus/safezone.rules.test.yml), and `a_secured_fleet_alerts_and_only_its_coordinators_reach_etcd` for the new metric.

**What it cost.** One more series for each node.

**Review.** The test of the rules fails on those of 010f926.
