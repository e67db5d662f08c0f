# One frame of a site's stream could take a gigabyte at the leader

**Fixed.** Found by [the review of the changed tests](../outside-check-of-the-ledger.md#the-review).

**Cause.** Every frame was decoded under one bound of 1 GiB, which had to hold a first update of millions of keys. Buckets that lie side by side take almost no bits,
so a site that had been broken into could make the leader take that much with a few kilobytes.

**Fix.** [The bound](../../crates/protocol/src/wire/ledger/room.rs) now follows the site. A frame may take 8 MiB, what the leader has asked for, and about 320 bytes for each statement that the stream holds or may add.
It may add as many as its credit, and no more than two for each of its bytes. A first update may also have a million modes of earlier streams. The frames of one report share such a bound, which starts at 32 MiB.
A stream that exceeds it starts over.

**What is left.** While no other site needs any, one site's credit is half of the rule's budget, or 8 million statements. It can then make the leader hold those, as a real flood would, but it must send 4 MB for them.

**Tests.** `a_short_frame_cannot_claim_much_memory_whatever_the_credit`, `a_frame_cannot_claim_much_more_memory_than_its_site_has_credit_for` and `the_frames_of_one_report_cannot_claim_much_memory_together`.
`a_site_that_is_flooded_under_many_rules_is_not_missing` is back, with a real flood in place of forged reports.
