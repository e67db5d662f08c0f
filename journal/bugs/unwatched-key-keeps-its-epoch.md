# A key that becomes unwatched has two statuses under one epoch

**Fixed.** The leader restates a rule whenever a scope's list of unwatched keys changes, so the key gets a new epoch and the stream an event: see [scope-statuses.md](../scope-statuses.md).
The test is the story `a_key_that_becomes_unwatched_changes_its_epoch_with_its_status`.

## While it was open

It was found too late for a fix, and none was tried. `010f926` has it too. Each answer is right when it is given.

Found by a tester who followed other testers' leads, on real processes.

**How it showed.** One key kept its rule FIRING, and made-up keys filled a site's table. That site then turned away a customer's record. `GET /v1/rules/NAME/group` for the customer went from SAFE to UNCERTAIN with `too_many_groups`
under the same epoch, and an open event stream had no event for the key or its rule. `SafezoneUncertain` did open. With room in the table, the key stayed SAFE.
It is the same if no key fires and the rule is already UNCERTAIN for another unwatched key, except that the stream has then had the rule's change.

**The promise.** Each change of a group has its own epoch. [The API](../../docs/reference/api.md) does say that a calm key carries its rule's epoch, but not that its status can change while that stays.
A client that follows the stream, or keeps an answer until the epoch rises, still takes the key for SAFE.

**The cause.** The list of unwatched keys travels in the read lease, and is no stored change. `crates/coordinator/src/served_rule.rs` lays it over the rule's last change, whose epoch it keeps.

**What a fix needs.** The leader could restate the rule's status whenever that list changes, which in a flood is at every round. Until then, ask for such a key by name, and go by its `status`.

**The test.** `a_key_that_becomes_unwatched_changes_its_epoch_with_its_status` is expected to fail. It gives the replica the read lease by hand, so a fix in the leader must add its commit to the test.
