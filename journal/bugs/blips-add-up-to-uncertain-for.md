# Beside a missing site, two short spells of blindness add up to `uncertain_for`

**Fixed.** Each cause of a ticket has its own wait, and blindness at a site is hidden only by that site's absence. The tests are `short_spells_of_blindness_beside_a_missing_site_do_not_add_up_to_uncertain_for` and `the_absence_of_the_site_at_which_a_rule_is_blind_does_not_put_off_its_ticket`. See [delivery](../delivery.md).

The rest of this page describes the bug as it stood at `1a9b12ab`.

Found by a tester who tried to break the fix for [a blind rule's ticket](missing-site-hides-blind-rule.md), on real processes. It came with that fix, which was kept: a needless ticket is better than a blind rule with none.

**How it shows.** A site was missing, and a rule had `uncertain_for = "20s"` and a window of 3 s. Two records with too long a key came 25 s apart. `SafezoneUncertain` opened 0.6 s after the second, and stayed open while the site was away.

**The cause.** When the first spell ends, the pager takes the rule's trouble to be hidden by the missing site, and not over. A hidden trouble keeps its wait, so that outages cannot put a ticket off for ever.

**What was weighed.** Neither way was built, since each can lose a true ticket.

- The wait could end when the leader no longer lists the rule as blind. But that also happens when the blind site is away for a moment, and a rule has one wait for all its troubles, of which another may still be hidden.
- The leader could time each spell by itself. That time would start again at every takeover.

It takes a list of the rules that the leader has seen to be clear, and a wait that knows which trouble it is for.

**The test.** `short_spells_of_blindness_beside_a_missing_site_do_not_add_up_to_uncertain_for` is expected to fail.
