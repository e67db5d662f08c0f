# An alert that a restored store has forgotten can be SAFE if the sites do not remember it

**Fixed.** In [a generation](../generations.md) no key is SAFE until `keep_firing_for` has passed, nor while a site has had no room to state it.
The tests are `no_key_is_safe_after_a_restore_until_keep_firing_for_has_passed_although_no_site_remembers_it` and `a_forgotten_key_is_not_safe_although_its_site_has_more_keys_than_it_may_push`.

## Before that

The bound of 2 kB is gone: after [a witnessed restore](../witnessed-epochs.md), every plain rule, every stored alert and every key that the sites still push is unknown, as `none_of_many_forgotten_alerts_is_safe` shows.
A restore that too few sites witness is byte for byte a long stop, and cannot be decided.

At first a key that the backup lacks was known only because the sites still pushed it, so it was SAFE if they had restarted too. Under a rule with `recover_at`, sites now state every key after a restore,
and no key is SAFE until they have: `a_forgotten_key_is_not_safe_although_every_site_has_restarted`. That costs a spell of pushing, and makes a key unknown that lies between the two limits and never fired.

## A site with more keys than it may push

**How it showed.** Its credit went to the heaviest and the oldest keys. A light one between the two limits was left out, and was SAFE once the sites had stopped pushing. At 800 sites that takes about 33,000 keys at one.

**Fix.** While a site pushes every key of a mean or a ratio, those that are beyond `recover_at` there have the first claim to half of its credit. It needs no memory for that, and the wire is as it was.
The test is `a_forgotten_key_is_not_safe_although_its_site_has_more_keys_than_it_may_push`.

**Cost.** For those few seconds, made-up keys that fail can take that half from heavy healthy ones, which are then UNCERTAIN.

**What failed.** That was meant to mend every such key, since one that is beyond `recover_at` over all sites is so at one of them. But a key that is healthy at a second such site is left out there, and still ends as SAFE.
By reading, the leader takes its past for settled before that site's sums of it have come. `a_forgotten_key_is_not_safe_although_it_is_healthy_at_a_site_with_more_keys_than_it_may_push` is expected to fail.
Totals are not mended either, nor is a `recover_at` from a table, of which sites are not told.

## A key that only `keep_firing_for` held

After its sites' restart it looks like any calm key, to every node. [Doubting all calm keys for that long](mended-store-drops-a-key-that-keeps-firing.md) was built, and taken out because it made true answers late.
Sites could instead save the keys that the leader has named. But they are not told which of those fire, so each change of that set would have to reach every site's disk, in storms too. That was not built.
`no_key_is_safe_after_a_restore_until_keep_firing_for_has_passed_although_no_site_remembers_it` is expected to fail.

## At first

**It was open.** It is what is left of [the recent backup](recent-backup-calls-a-firing-alert-safe.md). It needs every coordinator to restart on a store from before the incident, and one of these.

Found by a person or a test that was not recorded.

- More alerts fired than the 2 KB of a reminder can name, which is about 70 keys. Those that are across are then UNCERTAIN. Those that only `recover_at` or `keep_firing_for` kept firing are SAFE.
- The alert was still waiting out its `for`, and the backup is under 20 s old and from before that wait. It then fires up to 20 s late.
- Of the alert's first three sites, fewer than two hand over a reminder: they have lost their disks, are on maintenance, or run an earlier release.

**The cause.** Nothing is left that says the alert fired, and its value does not.

**What was tried.** Reminders mended the rest, and sites now save them. Any bound on a reminder leaves the first case. To doubt every key that is short of `recover_at` when a list was cut short would keep keys that never
fired UNCERTAIN with no end. A reminder for each wait would mend the second, but keys near their limit begin and end waits all the time, and their sites would no longer be quiet.
A further case, in which the first leader was replaced too soon, [is fixed](second-leader-forgets-a-restore.md).

**Why no fix is left.** Take two runs that differ only in whether a key fired after the backup, and in which its value then stays between the limit and `recover_at`. One owes FIRING and the other SAFE, and lasting doubt is wrong in both.
Only a reminder can tell them apart. Sites that have lost their disks have none, and a reminder of any bounded size is the same for two of the possible sets of keys. The leader cannot even list the keys between the two limits,
since sites mention only those that are near the first. A larger bound would only move the case, and reminders travel in the reports that a takeover waits for.

**The test.** `more_forgotten_alerts_than_a_reminder_can_name_are_not_safe` is expected to fail.
