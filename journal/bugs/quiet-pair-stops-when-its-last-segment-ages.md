# A quiet pair's copying stopped when its last segment grew old

Found by reading the feed, and shown only in a unit test.

**The cause.** The feed went on looking for the segment that had the last group after that had been removed for its age. It then sent no complete round, so no tick could be sealed, until the next batch or a takeover.

**The fix.** It passes over a segment that the state says is removed.

**The test.** `a_quiet_pair_stays_level_when_its_last_segment_grows_old`.
