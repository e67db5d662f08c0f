# A repeat of an acknowledged batch was refused for its body

**Fixed.**

Found by a tester of the clients and connectors, on real processes.

**How it showed.** A batch was acknowledged, and its `Idempotency-Key` came again with a body that was cut short. The site answered 400, which says that nothing was taken, and added a batch to its rejected records.
A repeat is promised the first answer whatever its body. The same body could be refused too, after `--max-body-size` was lowered.

**The cause.** Only the writer knows the keys, and a body that could not be read or decoded never reached it.

**The fix.** Before the site refuses a body for good, it asks the writer about the request's key. The writer answers after the batches that came earlier. A key that it has no batch for is refused as before, and so is a request with an unsupported `Content-Type` or `Content-Encoding`.

**The test.** `site::clients::a_repeat_gets_the_first_answer_although_its_body_cannot_be_taken`.

**What it cost.** The refusal of a body that has a key waits for the write that is under way. The first answer comes without its `errors`, which are not logged.
