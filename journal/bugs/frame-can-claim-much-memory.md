# One frame of a site's stream could take a gigabyte at the leader

**Fixed.** Found by [the review of the changed tests](../outside-check-of-the-ledger.md#the-review).

**Cause.** Every frame was decoded under one bound of 1 GiB, which had to hold a first update of millions of keys. Buckets that lie side by side take almost no bits,
so a site that had been broken into could make the leader take that much with a few kilobytes.

**Fix.** [The bound](../../crates/protocol/src/wire/ledger/room.rs) now follows the site. A frame may take 8 MiB, what the leader has asked for, and about 320 bytes for each statement that the stream holds or may add.
It may add as many as its credit, and no more than two for each of its bytes. A first update may also have a million modes of earlier streams. The frames of one report share such a bound, which starts at 32 MiB.
A stream that exceeds it starts over.

**What was left**, as the outside review of ff81bee6 pointed out. While no other site needed any, one site's credit was half of the rule's budget, and a site that ignored its credit could have the leader
hold 16 million statements. The work of decoding had no bound for each second, though an earlier release had one.

**The second fix.** Credit is no more than a full table has keys, which is 2,097,152 by default. A stream starts over once it holds more than its credit, its inherited modes and the leader's directives account for.
One site may have the leader decode 12 million statements in a second, and beyond that its bytes are dropped and asked for again. That costs an honest site nothing below that rate.
The bound on what a stream holds has no test of its own, since that would take over a million keys.

**Tests.** `a_site_that_sends_more_statements_than_it_may_is_missing_and_hides_no_crossing`, `one_site_gets_no_more_than_its_table_can_have_keys`,
`a_short_frame_cannot_claim_much_memory_whatever_the_credit`, `a_frame_cannot_claim_much_more_memory_than_its_site_has_credit_for` and `the_frames_of_one_report_cannot_claim_much_memory_together`.
`a_site_that_is_flooded_under_many_rules_is_not_missing` is back, with a real flood in place of forged reports.
