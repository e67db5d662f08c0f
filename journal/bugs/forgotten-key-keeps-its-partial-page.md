# The partial page of a silent key stayed open after the key was forgotten

**Fixed.** Seed 950008549 found it.

Found by a sweep of the simulator.

**How it showed.** A key fell silent under a rule that fires `below`, while a site was missing, and paged as a partial finding. Its `forget_after` then ran out, and the finding turned back over the same sites. The page stayed open
for 15 s more, until all sites were back. It then resolved with no change of that key, since the leader had let the key go as one with no open page.

**The cause.** The pager takes a finding for a turn only if its value is back, because a wait that has begun again is not across either. A forgotten key has a count of 0, which is beyond the limit.

**The fix.** The leader marks the finding of a key that no site remembers, and the pager takes that for back.

**What it cost.** A stored finding has a new field, which earlier releases ignore.

**The tests.** The plan `forgotten-key-keeps-its-partial-page`, and `a_partial_finding_turns_back_when_its_silent_key_is_forgotten`.
