# `tail` stalled when a thousand logs were rotated together

Found by a tester.

**How it showed.** With 1,000 logs of seven rotations each, nothing was sent for 10 to 25 s after a rotation, and the rule was UNCERTAIN.

**The cause.** Each log listed the whole directory twice in every round, until its new file had a kilobyte.

**The fix.** The logs share one sorted listing of a large directory, for as long as that directory has not changed since a second before it was listed.

**The test** is `a_large_directory_is_listed_again_as_soon_as_it_changes`. It guards the listing's freshness, and not its speed.
