# A recovered key's epoch went back once its recovery left the history

**Fixed for coordinators that have the same retention, and open for those that do not.**

Found by a tester of the core, on real processes.

**How it showed.** Two keys fired, and one recovered while the other kept the rule FIRING. A storm under another rule then filled the history. `GET /v1/rules/NAME/group` for the recovered key
went back by one epoch, and its SAFE named the cut on which it had fired. The list of groups, which never read the history, gave the same old epoch and cut for a key that had recovered and was pending again.

**The cause.** A key that is not across has no change in force. Its recovery was looked for in the history, and without one the answer was made from the rule's own last change, which may be older.

**The fix.** The history knows the last epoch that it has lost. If that is later than the answer for a key with no change in force, the answer carries that epoch, and names no cut. That epoch follows from the records and the retention alone,
so a coordinator that has just started gives the same one. A rule that is SAFE became so after all its keys, and they keep its epoch and cut. The list of groups now reads the changes since the rule's own.

**The tests.** `the_epoch_of_a_key_does_not_go_back_when_its_recovery_leaves_the_history` and `the_keys_of_a_safe_rule_keep_its_epoch_and_its_cut`.

**What it cost.** Once the history has lost changes that came after a rule fired or became UNCERTAIN, all its calm keys have a null `cut_tick`, and an epoch that rises with no change of their own.
A list with `show` other than `firing` copies a pointer to each change since the rule's own, unless the rule is SAFE. That was not timed.

**What is left.** A coordinator that retains more gives a lower epoch than one that retains less, though with a true cut. Before the fix that showed only for recovered keys and in the other direction, and now it shows for any calm key of such a rule.
`the_epoch_of_a_key_does_not_go_back_at_a_replica_that_retains_more` shows it, and is expected to fail. A coordinator that has forgotten the recovery cannot give its epoch, so the others would have to give it up too.
That takes a limit that they share through the store, which is a new format, or the store's latest epoch in every such answer, which would no longer name the key's recovery. Neither was built.
