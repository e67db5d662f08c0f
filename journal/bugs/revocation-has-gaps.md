# Withdrawn credentials came back, and a renewal replaced an ingest token

**Fixed.**

**Found by** earlier testers ("Revocation has gaps"), and by the outside review of ff81bee6.

**How it showed.** `certs renew` brought back a token that had been commented out. After a `certs revoke` that failed halfway, the next list left those certificates out, and the node could be renewed. If `pki/nodes` had been deleted, a renewal gave each site a new ingest token without a word.

**Cause.** Lists were written afresh from files that may be gone, and a revocation reached the register last.

**Fix.** The register keeps each node's withdrawn hashes, and the hashes of its ingest tokens. A revocation goes into the register first, and any later command that signs finishes it. With an earlier release's register and no directory, a site's renewal is refused, and says what to copy back.

**Test.** Those in `crates/net/tests/authority.rs`.

**Cost.** None. One limit remains: a `#` that is put only on the node is overwritten when the authority's copy is copied there.

**Considered.** Having the node remember what it saw withdrawn. Its directory may be read-only, a replica has no disk, and taking the `#` away would no longer work.
