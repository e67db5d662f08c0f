# A recovered key's epoch goes back once its recovery has left the history

**Fixed.** A key's calm change stays in force until its rule's next change, which then speaks for it: see [scope-statuses.md](../scope-statuses.md).
No answer reads the history. The test is the story `the_epoch_of_a_key_does_not_go_back_when_its_recovery_leaves_the_history`, on a store that keeps no history.

## While it was open

A fix was built, and undone because it did wider harm. `010f926` has the bug too.

Found by a tester of the core, on real processes.

**How it showed.** Two keys fired, and one recovered while the other kept the rule FIRING. A storm under another rule then filled the history. `GET /v1/rules/NAME/group` for the recovered key
went back by one epoch, and its SAFE named the cut on which it had fired. The list of groups, which never read the history, gave the same old epoch and cut for a key that had recovered and was pending again.

**The cause.** A key that is not across has no change in force. Its recovery was looked for in the history, and without one the answer was made from the rule's own last change, which may be older.

**What was tried.** In `fec423c3`, a key with no change in force carried the last epoch that the history had lost, if that was later, and named no cut. The recovered key's epoch then no longer went back.

**Why it was undone.** A coordinator cannot tell a key that recovered from one that never fired. A tester who tried to break the fix saw every calm key of a firing rule answered as SAFE with no cut, although every SAFE must name one.
With one standby on `010f926`, a third of the answers went back in epoch, and so they would between coordinators whose retention differs. Before the fix, only recovered keys were touched.

**What is left to try.** The leader could restate a rule's own status on a later cut before a recovery can leave the history. Earlier releases would then answer rightly too.

**The test.** `the_epoch_of_a_key_does_not_go_back_when_its_recovery_leaves_the_history` is expected to fail.
