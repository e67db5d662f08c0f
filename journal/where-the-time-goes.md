# Where the time goes at the target

**The question.** With a million customers under ten rules at 800 sites, what does each phase wait for, and which sites finish last?
And do [statuses that outlast a takeover](statuses-across-terms.md), which have run with no more than 48 sites, keep every rule answered there?

One machine of 32 cores holds about 100 such sites with their load, and a leader's work grows with sites times keys. So it takes the 164 hosts of [the earlier runs](run-at-the-target.md).
