# A dead `tail` left its rules SAFE

**Fixed.** Found by the outside review of ff81bee6, which listed it as c4 among the weakened promises.

**How it showed.** One dead server of 20 showed nowhere.

**The cause.** A quiet log and a dead `tail` looked the same to the site.

**The fix.** `tail` is a source, with a heartbeat by `PUT /v1/sources`. Empty batches would have cost the site a write for each.

**The test** is `a_rule_is_not_safe_while_a_tail_is_dead_and_one_with_its_state_takes_its_place`.

**The cost.** One small request a second. A `tail` that leaves for good must be retired, or have `--retire-on-stop`, or its site stays UNCERTAIN. A tester showed that with `departed_tail_blinds_its_site_for_ever`.
It is kept, since a service that was stopped by mistake looks the same.

`a_source_that_has_left_for_good_is_not_waited_for_a_day_later` showed what was left, and was expected to fail. A passing test requires the opposite of the same input, so a fix needs something that tells the two cases apart.

**The later fix.** [Sources now say what they cover](../sources.md). One that is within `source_tolerance` has a ticket, and is retired after `source_expiry`. A larger one is waited for, which is [a stated bias](../../docs/guarantees.md).
