# A batch that was too large got another batch's acknowledgement

**Fixed.** It gets 409.

Found by the outside review of ff81bee6, as `oversized_batch_of_another_digest_is_acknowledged`.

**How it showed.** Two clones of one shipper each sent a batch 1. The second's had over a million records, and got the first's 200. So it was neither split nor sent under a new name.

**The cause.** A body that would get 400, 413 or 415 was looked up by its key alone. Only the path of readable bodies compared digests.

**The fix.** `Keys::look_up` takes the digest, so no caller can leave it out, and both paths get their answer from `Writer::settled`.

**The test.** `another_shippers_batch_is_no_repeat_whatever_its_body_and_after_a_restart`.

**The cost.** An unreadable body with a lower number now gets 409, where it got 400 or 413.
