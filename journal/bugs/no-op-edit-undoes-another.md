# The repeat of an edit that changed nothing undoes another's edit

**Fixed.** The store keeps the key of a call that changes nothing too. `the_repeat_of_an_edit_that_changed_nothing_undoes_no_other` shows it for the rules and the fleet, across a failover.
It is what [an earlier fix](repeated-apply-undoes-edit.md) left.

Found by a tester who followed other testers' leads, on real processes.

**How it showed.** A site had `region=eu`. Alice set `region=eu` again, with an `Idempotency-Key`. Bob set `region=us`. Alice repeated her call with the same key and body, as after a lost answer, and the site was back in `eu`.
Every call got 200. If Alice's first call changed something, Bob's edit was kept. `PUT /v1/config` without `If-Match` did the same with a file that was already running.

**The promise.** A call that is repeated with its key [cannot undo what somebody else did in between](../../docs/reference/api.md#making-an-edit-once).

**The cause.** A key's digest was stored with its edit, and a call that changed nothing had no edit. Its repeat was taken for a new call.

**The fix.** Such a call is answered only once a record holds its key. It makes no version, and `GET /v1/edits` does not list it.
The last 1,000 are kept apart from the edits, since a script that applies the same file each minute would otherwise push every real edit out within a day.

**The cost.** A call that has a key and changes nothing waits for one write to the store.
