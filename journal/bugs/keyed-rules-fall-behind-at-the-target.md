# A keyed rule has no status while its leader cannot keep up

**Open.** Found by [the run at the target](../run-at-the-target.md), where six rules of ten mostly answered 503. [The causes](../late-rounds.md#the-causes) that made a leader with time to spare fall behind are mended. These are left:

- **A storm of 10,000 customers among a million put a leader on slower machines behind for the rest of the run**, [twice](../run-at-the-target.md#after-the-collapse-was-traced). In the run that was profiled, half of its cores were idle.
- **Nothing sheds the sites' updates.** A leader that had half the processor time which a 3 s rule needed closed no round in 70 s, so none of that rule's keys paged.
- **A cold start** of ten rules over a million keys leaves six without a status for up to 13 s. A total's first round has every site push a tenth of its keys, and then asks for their past.
- **A leader whose rules were minutes behind took three steps of over 4 s**, and one of about 12 s cost it the lead. That has not been traced. By reading, no slice bounds all the frames that one report completes or that waited for ids, the adding up of a query's answers, or the reading of an inbox over 64 MiB.
- **A site that dies** holds up a round with the 3 s deadline for 1.4 s. If a step follows, the rule has no status for a moment.

**The test** is `a_key_pages_although_each_round_outlasts_the_sites_memory`, which is expected to fail. The other stories in `late_rounds.rs` are of the mended causes.
