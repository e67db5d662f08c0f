# A backup from during an incident makes the finished alert fire again

**Fixed.** A coordinator's own file now shows the restore, and [a generation](../generations.md) has none of the backup's alerts.
`a_backup_from_during_an_incident_does_not_make_it_fire_again_although_only_one_site_witnesses_that` passes. If that file goes back too, and under two sites witness the restore, it counts as a long stop.

## Before that

[A witnessed restore](../witnessed-epochs.md) makes every stored alert unknown, which is UNCERTAIN and pages nobody. A long stop on an intact store has no witnesses, so it loses no FIRING, which was the objection below.
The tests are `a_backup_from_during_an_incident_does_not_make_the_finished_alert_fire_again` and `a_long_stop_on_an_intact_store_is_no_restore`. A restore that too few sites witness still counts as a long stop.

Three sites are told of each incident's end, so that takes two of them to lose their state too. With no witness, every byte is as after a long stop, and no fix is possible. Believing one alone [would let any faulty disk put the fleet in doubt](../witnessed-epochs.md).
`a_backup_from_during_an_incident_does_not_make_it_fire_again_although_only_one_site_witnesses_that` is expected to fail.

## At first

**It was open.** One attempt failed.

Found by a tester of the operator's tools, on real processes. `010f926` has it too.

**How it shows.** An alert fired, the store was backed up, and the alert recovered. Later the store was restored as the runbook says, and all coordinators restarted.
Under `above = 100` and `recover_at = 50`, a steady value of 75 was then FIRING and paged, with no end. A rule with `for = "20s"` whose value had just crossed anew paged after 3 s.
An alert whose value is back past `recover_at` recovers as usual.

**The cause.** A leader believes the store when it says that an alert fires. The sites' reminders can only add alerts: a site that is told of the last recovery deletes its reminder,
and so looks like one that was never told of the alert. A rule with a long `for` has no reminders at all.

**What failed.** Where the leader doubts its past, the attempt took a stored alert that fires to be UNCERTAIN with `unknown_past`, until its value was back past `recover_at` or had been across for its `for`.
That passed this bug's test, and broke four stories in which an alert truly fires. In one of them the alert was SAFE, which is worse than this bug. The attempt was undone.

Those four might be mended by sparing the alerts that sites remember. But the leader has the same doubt after any long stop of all coordinators, when the store is intact.
Every alert that is held by `recover_at` or `keep_firing_for` would then lose its FIRING, and that is far commoner than a restore.

**What is left to try.** A site could keep the epoch of a reminder that has become empty. Two sites whose whole lists are later than the store and lack the alert would then show that it had recovered.
A reminder would have to say whether its list was cut short, which changes the wire format, and the leader would have to hear those sites before it judges the rule.

**What to do meanwhile.** After a restore, compare each FIRING rule's value with its limit. Removing a rule and applying it again clears its alerts.

**The test.** `a_backup_from_during_an_incident_does_not_make_the_finished_alert_fire_again` is expected to fail.
