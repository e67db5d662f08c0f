# `checked_through_tick` named a tick at which nobody had checked the rule

**Fixed.** Found by the outside review of ff81bee6, as `checked_through_tick_overstates_the_evidence`.

**How it showed.** A rule with a long `for` was said to be checked, and firing, seconds after its value was back. It took another rule that made the sites speak at every beat.

**Cause.** A rule without keys was given the tick of each site's last report, of any kind. A site checks a rule only at the ticks at which that is judged.

**Fix.** The tick is rounded down to one of those. So a calm rule's now moves by the beat, or by the heartbeat under a long `for`.

**Test.** `a_slow_rule_is_checked_only_through_a_tick_at_which_it_is_judged`.
