# A revoked coordinator is shown the new admin token, and a revoked etcd is trusted

**Fixed.** This covers `revoked_coordinator_gets_new_token` and `revoked_etcd_is_trusted`.

Found by the outside review of `010f926`.

**How it showed.** After the runbook's revocation, the leader passed the new token to the revoked machine with the next `GET /v1/traffic`. A coordinator
took its rules from a store whose every certificate was revoked.

**The cause.** The client for other coordinators was built once, with the list of that moment. `etcd-revoked.pem` was never read.

**The fix.** Both are now a `NodeClient`. Each handshake goes by the latest list, and no session is resumed. The client remembers the certificates that it has
accepted, and gives up its connections when a reload refuses one of them. Building it afresh at every reload would be simpler, but an ordinary renewal would then cut the leader off from etcd for a handshake.

**The tests** are `a_revoked_coordinator_is_no_longer_called` and `a_store_with_a_revoked_certificate_is_no_longer_called`. Both revoke while a connection is open.

**The cost.** When one member of etcd is revoked, a coordinator connects to all of them again.
