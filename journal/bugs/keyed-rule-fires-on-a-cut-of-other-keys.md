# A keyed rule was FIRING on a cut with no key across

**Fixed.** Found by `checks/promises.py --short --seed 2`, once, 1.3 s after a restarted site had returned from maintenance. It made no page wrong.

**How it showed.** One key fired at a round. Half a second later a second key was cut alone, since its recovery had been put off for the site's first records. That ended the rule's doubt, and its FIRING named this cut. The first key had just recovered there.

**Cause.** The rule named its latest cut if some key was across as of the last round. But a cut between two rounds is only of the keys that were asked for.

**A wrong guess** was that the key whose recovery was put off still counted as firing. The record showed that it had ended on that very cut.

**Fix.** After such a cut the rule's FIRING names the last cut of a key that fires, or that of the round which settled it. Calm keys go on naming the latest, since one of them may have recovered only there.

**Test.** `a_grouped_rule_does_not_fire_on_a_cut_between_two_rounds_that_was_only_of_other_keys`.

**Cost.** The rule's cut can be older than its calm keys'. If neither of those two cuts is of the same sites as the latest, the latest is still named. That has not been seen.
