# In `rules test`, a record that never came made a silent key

**Fixed.**

Found by a tester of the operator's tools, on real processes.

**How it showed.** A case added a silent site with `times = 0`. The key in that input's `record` became known, so a keyed `count()` with `below` was FIRING. A fleet with the same input was SAFE.

**The cause.** The input was noted at its tick as an arrival of no records, and any arrival makes a key known.

**The fix.** Such an input has no arrivals.

**What it cost.** A case that expected that FIRING now fails, as it should.

**The test.** `a_record_that_never_comes_makes_no_key`.
