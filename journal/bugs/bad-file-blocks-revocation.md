# A mistake in one file of the credentials kept a revoked site in

**Fixed.**

Found by a reviewer who [attacked the fixes for tokens, disks, links and readers](../attacks-on-the-edge.md).

**How it showed.** A comment was added to a coordinator's `token-hashes.txt`, and a site was revoked later. Its link stayed up and the rule stayed SAFE. Only the coordinator's log said why.

**Cause.** The directory was taken whole or not at all.

**Fix.** If the whole cannot be used, each revocation list and the list of tokens is tried alone, with the last good copies of the other files.

**Test.** `a_mistake_in_another_file_does_not_keep_a_revoked_site_in`, in `net/tests/links.rs`.

**Cost.** None.

**Review.** By reading, a list that is itself malformed or has been removed is not taken, and a list that is taken alone trusts nothing that it would not trust beside good files.
