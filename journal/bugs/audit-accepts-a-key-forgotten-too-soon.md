# `audit` vouched for the SAFE of a silent key that may have been forgotten too soon

**Fixed.** That `audit` then gave no verdict on such a key was [fixed later](audit-cannot-judge-a-forgotten-key.md).

Found by a reviewer of [an earlier fix](audit-contradicts-a-forgotten-key.md), by reading.

**How it showed.** Under `count()` with `below`, a claim that a key with no record is SAFE matched the logs, and `audit` exited with 0, however lately that key had been seen.

**The cause.** Such a claim is true only if `forget_after` was over. `audit` reads one window, which cannot show that, and it counted what it could not contradict as a match.

**The fix.** That claim is now unverifiable: `audit` says why, and exits with 3. A wrong value or wrong batches are still a contradiction.

**The test.** `a_silent_key_that_may_have_been_forgotten_is_neither_contradicted_nor_confirmed`. It is the earlier fix's test, which asked for a match in this case.

**What it cost.** The SAFE of a key that was rightly forgotten exits with 3 too, and a false one is not proved false. Earlier windows could not prove it, since a key that was forgotten before `forget_after` was raised stays so.
A rule with `for` is as it was: `audit` does not check waits, so either side matches.
