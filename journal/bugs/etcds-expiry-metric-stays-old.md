# The metric of etcd's certificate stayed old after a renewal

**Fixed.**

**Found by** the outside review of ff81bee6, which saw it once ("etcd's expiry metric stays old").

**How it showed.** `safezone_etcd_certificate_expiry_timestamp_seconds` kept the old date, so its alert went on.

**Cause.** It came from the one connection to each member, which lasts for as long as both run.

**Fix.** It comes from a new connection, made every 10 s.

**Test.** `a_secured_fleet_alerts_and_only_its_coordinators_reach_etcd`.

**Cost.** That handshake.
