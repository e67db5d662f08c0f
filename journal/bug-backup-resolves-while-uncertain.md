# A resolution that was waiting in a backup can close a page while its rule is UNCERTAIN

**Open.** It is what [the fix for an alert that fires again](bug-backup-repeats-a-resolution.md) leaves. No fix has been tried.

**How it showed.** In the trial `ambushes` of `checks/promises.py`, with seed 5102, the store was copied while a resolution waited for the webhook. That was delivered, and the rule fired and paged again.
All coordinators were restarted on the copy, which also lacked an edit. The webhook got the old resolution again, although the rule was UNCERTAIN with `store_behind`, and only SAFE may resolve a page.
The value was in fact back. From reading, the same would happen during an incident that a missing site hides. Alertmanager was told nothing wrong, and a receiver that ignores an `id` which it has seen is not misled.

**The cause.** Such a resolution is dropped only if its alert fires, and waits no longer than its rule's first finding, or 5 s. It would have to wait until the alert is SAFE.

**The test.** `checks/promises.py --trial ambushes --seed 5102` fails in `a_lost_edit_is_never_taken_for_calm`, when the scheduling allows. It has no deterministic test yet.
