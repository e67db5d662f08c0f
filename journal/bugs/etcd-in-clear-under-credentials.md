# A coordinator with credentials could talk to etcd in the clear

**Fixed.**

Found by a reader of the threat model, and then reproduced on a real process. `010f926` has it too.

**How it showed.** A coordinator was given a directory of credentials from which `etcd-node.pem` had been removed, and `--etcd http://10.9.9.9:2379`. It started with no warning about that, and spoke plain HTTP/2 to the address.
The threat model promises mutual TLS there.

**The cause.** Without that file, the client for etcd was built as if the node had no credentials at all, and such a client takes any URL.

**The fix.** A coordinator that has credentials, and none for etcd, refuses to start if any `--etcd` is beyond loopback. That goes for `https://` too, where it would have shown no certificate.

**The test.** `a_coordinator_whose_credentials_lack_those_for_etcd_does_not_reach_it_in_the_clear`, which fails without the fix.

**What it cost.** A coordinator that has been running so stops at its upgrade, with an error that names the file. `safezone certs issue coordinator` has the file among those that it writes.
