# A stream on a leader that had lost the store got the next leader's changes a second late

**Fixed.**

Found by the outside review of `010f926`.

**How it showed.** The leader lost the store, and a standby took over and stored a change 0.4 to 0.7 s before its deadline. One client got it up to 0.27 s after the deadline.

**Cause.** That client's stream was on the old leader, whose copy of the store no longer moves. A replica ended its streams only once it had held the new leader's read lease for a second without catching up.
That second is for a copy that lags behind a storm. It came on top of a whole failover.

**Fix.** A replica also ends its streams when it has known of a term for 0.3 s, and its copy still lacks the claim. The claim is one small record, and is made a cut's time before the first change.

**Cost.** A replica whose copy is over 0.3 s behind at a takeover ends its streams, and their clients resume elsewhere. They miss nothing.

**Tests.** `a_stream_leaves_a_leader_that_has_lost_the_store_in_time_for_the_alert` fails without the fix, by a second. The plans `leader-loses-the-store-beside-a-paused-standby`,
`client-hears-late-after-the-leader-loses-the-store` and `client-hears-late-beside-a-mute-standby` first showed it.

**Review.** By reading, a slow store delays the news of a claim as much as its copy, so streams end only where one replica's copy is behind. A client resumes after its last epoch, also when it has asked two replicas at once.

The three plans pass under 30 timings each. But `c576ea75` fails only one of them under those, so it is the first test that guards this fix, and not the plans.
