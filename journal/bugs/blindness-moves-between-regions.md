# A blind rule was SAFE as its records moved between regions

**Fixed.** It is the rest of [the bug of seed 950063617](one-empty-beat-ends-blindness.md).

Found by a reviewer who tried to break the fix for [a beat with an empty window](one-empty-beat-ends-blindness.md).

**How it showed.** A rule was grouped by region, and no record anywhere had its field. The records went to one region for 3 s and then to another. The rule was SAFE for seconds at a time, for as long as that went on.

**The cause.** Each region was blind by itself, and only once all of its sites had said that they have no such field. An idle site says that with its next heartbeat, by when the records had moved on.

**The fix.** The leader also follows all of a rule's regions together. Once every site has said that it has no such field, and until one has, any region is blind as soon as it has records.
A region that has none is SAFE, as before.

**What was tried first.** The rule's own status was held back while some region waited for its idle sites. That kept a rule blind, but did not make it so, and let its status differ from what all of its regions said.

**The cost.** While no site has the field, a region's first record with it can take a heartbeat to end that region's doubt, as it always could once the region was blind.

**The test.** `a_rule_stays_blind_while_its_records_without_a_field_move_between_regions`.
