# Edits in a row kept a returning site missing

**Fixed.**

Found by a sweep of the simulator.

**How it showed.** In seed 950188895, sites came back from a partition while a script changed labels every 139 ms. The nearer sites counted again at once. Two others stayed missing for 3.5 s, until the script had ended.
Their rules were UNCERTAIN meanwhile, and a `keep_firing_for` could not begin.

**The cause.** A returning site counts only once it has confirmed the leader's latest plan, and each edit makes a new plan. Those sites' confirmations were each overtaken by the next edit.
An edit waits for the first cuts of the last one, but those do not wait for a site that is missing.

**The fix.** While a site is on its way back, an edit also waits until the last one has been in force for the time that a site has to answer. What a site must confirm is unchanged.

**The cost.** While some site is returning, an edit that closely follows another is answered up to 0.35 s later. A site that never finishes its return can delay an edit by no more than that.

**What was not done.** A site could count once it has confirmed the plan that was in force when it was first heard. That would change what the proofs rest on, for the sake of a rare delay.

**The test.** The plan `edits-in-a-row-keep-a-returning-site-missing` is the whole seed, since the shrunk one failed by only a few milliseconds.
