# A pair kept `lost_input` after the lost batches had come back

**Fixed.** Found by the outside review of a8ed07c0, with the script `pair_with_two_bad_disks`, once [those batches counted again](../pairs-and-bad-disks.md#counting-batches-again).

**How it showed.** A sum of 150 was exact again against a limit of 100, and stayed UNCERTAIN for its window of a day, or until `accept-loss`.

**Cause.** Nothing said whether the partner had every batch that was lost.

**Fix.** The state keeps its latest loss apart from the others. The returning member says that it has all of it in two cases:

- For damage, it has every position of the holes, from before the logs parted, and the active log still has its end.
- For a snapshot, it has every position from where the active member went on alone to the last that it confirmed itself. It must not be a copy. And the active member must not have found itself alone in the store already, since it may then have taken and lost batches that no partner had.

The loss ends once those batches are in a sealed tick, and any other loss stays. The leader no longer keeps a loss of its own for a member that renames its log for damage, if that is the same disk and is long enough. The member reports it.

**Tests.** `a_snapshots_loss_ends_once_its_batches_count_again_unless_any_other_may_be_lost`, `a_loss_by_damage_ends_once_its_batches_count_again_unless_the_partner_lacks_some`, and on real processes `the_batches_that_a_snapshot_lacks_count_again_once_the_partner_is_back`.

**What is left.** The doubt stays as before if the leader found the loss itself, if the link breaks between the cut and the comparison, and for a rule that is later filled from a damaged log. A key whose only records were lost, and have left every window, is not remembered as silent.

**The fix first gave a wrong SAFE.** A partner's word also ended a loss that a source's receipt had shown. A tester put both members back on snapshots, and the rule was SAFE at 8 with 208 acknowledged.
A receipt proves that batches are lacking, but not where they end, so such a loss now stays until `accept-loss`. The first test's case "told by a source" had demanded that it end, and now demands that it stay.
