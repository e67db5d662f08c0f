# `audit` called the recovery of a forgotten key forged

**Fixed.** That `audit` did not confirm such a change either was [fixed later](audit-cannot-judge-a-forgotten-key.md).

Found by a tester who tried [variants of the fixed bugs](../variants-of-the-fixed-bugs.md) on real processes.

**How it showed.** A silent key fired under `count()` with `below`, and was SAFE once `forget_after` was over. `audit` said that the logs contradict that change, and exited with 1.

**The cause.** Its count is 0, which is across the limit. `audit` did not know that a key which has been forgotten is not across, whatever its count.

**The fix.** A key with no record in its windows may be on either side, if its rule remembers silent keys. Its value and its batches must still match, and a key with any record must still be on the right side.

**The test.** `a_silent_key_that_may_have_been_forgotten_is_neither_contradicted_nor_confirmed`.

**What it cost.** `audit` would not notice a key that was forgotten too soon. The log is seldom kept for long enough to tell.

**Review.** A second reader accepts the change, by reading. It touches only a claim that a key is not across, under a rule that remembers silent keys, when every sum is 0. The test's two falsified claims still fail.
It is wider than its cause by the cost above: a false SAFE passes even where the log still has a record of that key from within `forget_after`. To narrow that, a site would have to say when it last saw the key.

A third reader found that its condition is the very one under which a leader may call a key forgotten, and weighed two ways to narrow it. The cut could say that its key was forgotten, but a leader that forgets too soon would say so too.
Or `audit` could ask for earlier windows. But a key that was forgotten before `forget_after` was raised stays so, and that true SAFE would then be called forged. Neither was built.

Such a claim [no longer counts as a match](audit-accepts-a-key-forgotten-too-soon.md).
