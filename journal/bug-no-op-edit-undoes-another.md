# The repeat of an edit that changed nothing undoes another's edit

**Open.** It was found too late for a fix, and none was tried. It is what [an earlier fix](bug-repeated-apply-undoes-edit.md) left.

Found by a tester who followed other testers' leads, on real processes.

**How it showed.** A site had `region=eu`. Alice set `region=eu` again, with an `Idempotency-Key`. Bob set `region=us`. Alice repeated her call with the same key and body, as after a lost answer, and the site was back in `eu`.
Every call got 200. If Alice's first call changed something, Bob's edit was kept. `PUT /v1/config` without `If-Match` did the same with a file that was already running.

**The promise.** A call that is repeated with its key [cannot undo what somebody else did in between](../docs/reference/api.md#making-an-edit-once).

**The cause.** A key's digest is stored with its edit. `replace` in `crates/coordinator/src/api/sites.rs` stores no edit for a call that changes nothing, so the repeat is taken for a new call.

**What a fix needs.** The store must remember such a call too, although it makes no version. Until then, `GET /v1/edits` lists the repeat, and `rules apply` is guarded by its `If-Match`.

**The test.** `the_repeat_of_an_edit_that_changed_nothing_undoes_no_other` is expected to fail.
