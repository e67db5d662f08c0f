# After a renewal that failed, `certs list` showed dates that no certificate had

**Fixed.**

Found by a tester of the operator's tools, on real processes.

**How it showed.** `certs renew --all` failed at the first node, for a token that was too short. `certs list` then gave next year for certificates that ended in five days.

**The cause.** The register is saved before any certificate is written, so that each can be revoked. The new dates were saved with the new serial numbers.

**The fix.** Only the serial numbers come first. A node's date changes once its directory has been written, and its certificate is the last file there to be replaced.

**What it cost.** After a command that was killed, the list shows the old dates even for certificates that were written. A node whose `certs issue` failed is listed as expired, until `certs renew` writes its directory.

**The test.** `a_renewal_that_fails_lists_no_new_date_for_a_certificate_that_it_did_not_write`.
