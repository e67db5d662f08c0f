# To the pager, a long stop looks like a backup, and a backup of seconds ago like a restart

**Open.** No fix is possible with what the store and the sites now keep.

**How it shows.** A resolution waits for a webhook, and every coordinator stops.

- If they stop for over 10 s, the resolution waits until its alert is SAFE, which for a group also takes its whole rule to be certain. If the alert fires first, the resolution is never sent. The webhook hears two firings, and holds the alert open.
- If they start on a backup that is under 10 s old, the resolution is sent again with its old `id`. If another incident was paged within those seconds, that closes it until its next finding that is across.

**The cause.** An intact store after a long stop and a restored one hold the same bytes. With the one the resolution must be sent, and with the other it must not.

**What was tried.** [Doubting every cold start](bug-restart-drops-a-waiting-resolution.md) lost resolutions at each restart. [Doubting none](bug-backup-repeats-a-resolution.md) closed pages during their incidents.
Sending the resolution after the later incident would break the order of an alert's pages.

**What could fix it.** Sites keep the epoch of an alert that fires, which shows a backup for what it is, but only for rules that have waits or `recover_at`. Doing that for every rule would cost messages at each change. It has not been tried.

**The test.** `a_long_stop_of_every_coordinator_loses_no_resolution_that_was_waiting` and `a_resolution_from_a_backup_of_seconds_ago_waits_while_its_rule_is_uncertain` are expected to fail.
