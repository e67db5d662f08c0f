# A coordinator trusts a member of etcd that has been revoked

**Fixed.** A coordinator that started after the revocation took its rules from such a store, because it never read `etcd-revoked.pem`. It now does, at each reload.
[The page on revoked coordinators](revoked-coordinator-gets-new-token.md) has the fix, which the two share, and its cost.
The test is `a_store_with_a_revoked_certificate_is_no_longer_called`.

Found by the outside review of `010f926`.
