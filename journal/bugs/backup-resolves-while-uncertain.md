# A resolution that was waiting in a backup closed a page while its rule was UNCERTAIN

**Fixed.** It is what [the fix for an alert that fires again](backup-repeats-a-resolution.md) left.

Found by the outside check in `checks/`.

**How it showed.** In the trial `ambushes` of `checks/promises.py`, with seed 5102, the store was copied while a resolution waited for the webhook. That was delivered, and the rule fired and paged again.
All coordinators were restarted on the copy, which also lacked an edit. The webhook got the old resolution again, although the rule was UNCERTAIN with `store_behind`, and only SAFE may resolve a page.
The value was in fact back. From reading, the same would happen during an incident that a missing site hides. Alertmanager was told nothing wrong, and a receiver that ignores an `id` which it has seen is not misled.

**The cause.** Such a resolution was dropped only if its alert fired, and waited no longer than its rule's first finding, or 5 s. It did not wait at all if a failover came first, or if the backup lacked a term.

**The fix.** It is withheld, with the later pages of its own alert, until that alert is SAFE. If the alert fires first, it is dropped. Other alerts' pages go on, those of its own rule too.
The checkpoint says which pages are withheld, so the next leader goes on waiting.

**The test.** `a_resolution_from_a_backup_waits_for_as_long_as_its_rule_is_uncertain` and `a_withheld_resolution_holds_up_no_other_key_and_is_not_lost_behind_it`.
The randomised test of the pager now also runs with long stops, and held for 300 seeds.

**What it cost.** A stored page has a new field, `is_withheld`. An earlier release ignores it, and sends the page. After a long stop with an intact store, [a resolution could be late or lost](long-stop-looks-like-a-backup.md), until the sites kept bookmarks.

**Review.** What was withheld [could be forgotten](second-leader-trusts-a-backup.md) if the first leader was lost before its first checkpoint, which is fixed.
