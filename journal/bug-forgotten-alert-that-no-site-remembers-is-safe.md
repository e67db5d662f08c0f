# An alert that a restored store has forgotten can be SAFE if no site remembers it

**Open.** It is what is left of [the recent backup](bug-recent-backup-calls-a-firing-alert-safe.md). It needs every coordinator to restart on a store from before the incident, and one of these.

- The alert's first two sites have both restarted since the last leader ran, or run an earlier release. A reminder is kept only in memory.
- More alerts fired than the 2 KB of a reminder can name, which is about 70 keys. Those that are across are then UNCERTAIN. Those that only `recover_at` or `keep_firing_for` kept firing are SAFE.
- The alert was still waiting out its `for`, and the backup is under 20 s old and from before that wait. It then fires up to 20 s late.

**The cause.** Nothing is left that says the alert fired, and its value does not.

**What was tried.** Reminders mended the rest. Sites could save theirs, which would mend the first case at the cost of a write for each; that has not been tried. Any bound on a reminder leaves the second.
A reminder for each wait would mend the third, but keys near their limit begin and end waits all the time, and their sites would no longer be quiet.

**The test.** `a_forgotten_alert_is_not_safe_although_the_sites_that_remembered_it_have_restarted` is expected to fail.
