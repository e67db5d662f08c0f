# An alert that a restored store has forgotten can be SAFE if the sites do not remember it

**Open.** It is what is left of [the recent backup](bug-recent-backup-calls-a-firing-alert-safe.md). It needs every coordinator to restart on a store from before the incident, and one of these.

- More alerts fired than the 2 KB of a reminder can name, which is about 70 keys. Those that are across are then UNCERTAIN. Those that only `recover_at` or `keep_firing_for` kept firing are SAFE.
- The alert was still waiting out its `for`, and the backup is under 20 s old and from before that wait. It then fires up to 20 s late.
- Of the alert's first three sites, fewer than two hand over a reminder: they have lost their disks, are on maintenance, or run an earlier release.
- The leader is replaced before those sites have been heard, or before the alert's lost rule has been applied again. Only a coordinator that started on the old store knows which epochs it lacked.

**The cause.** Nothing is left that says the alert fired, and its value does not.

**What was tried.** Reminders mended the rest, and sites now save them. Any bound on a reminder leaves the first case. To doubt every key that is short of `recover_at` when a list was cut short would keep keys that never
fired UNCERTAIN with no end. A reminder for each wait would mend the second, but keys near their limit begin and end waits all the time, and their sites would no longer be quiet.
The last needs the lost epochs in the store, which has not been tried.

**The test.** `more_forgotten_alerts_than_a_reminder_can_name_are_not_safe` is expected to fail.
