# A renamed field resolves pages and leaves rules SAFE

**Fixed.**

**How it showed.** Shippers renamed `status` during an incident. Records were accepted and counted for nothing, so a `count`, a `sum` and a ratio by host turned SAFE, and no ticket opened (`renamed_field_is_safe`).

**Cause.** A site noticed only the absence of the fields in `by`.

**Fix.** It follows every declared field (`window/presence.rs`), and reports one that [has gone](../docs/reference/rules.md#a-field-that-has-gone) just as it reports [records without a key](blind-rules.md). So there are no new
bytes on the wire, and the rule is blind only if no site still has the field. The site speaks as soon as the field has gone, and not when the window is empty, since a count falls back below its limit before that.

**A wrong guess.** The first version took any run of records without the field for evidence. In the plan `old-key-loses-its-turn-after-a-failover` a site takes two kinds of log, and its rule was blind once the busier kind paused.
Records now count only if they have no declared field that was never seen beside the missing one. Taking two fields that were each in most records for
companions was not enough, as seeds 840040676 and 810003613 showed (`a_pause_in_one_of_two_kinds_of_log_is_no_field_that_has_gone`).

**What is left.** A field that was never in most records, because it is misspelt in the rule file or is on a minority of them, is not missed. At a site that looks just like an error's code on a good day, and doubting it would make a healthy
fleet UNCERTAIN. The opposite mistake is possible once: a site whose very first records are a burst with such a field takes it for a usual one. A site with no records says so only at its next heartbeat, so a window shorter than that can resolve its page before the rule is blind.

**Tests.** In `writer/tests/uncounted.rs`: `a_field_that_records_had_is_missed_once_it_has_gone_and_through_a_restart_long_after`, `a_field_that_seldom_comes_or_comes_in_bursts_is_never_missed` and `a_site_with_no_records_does_not_vouch_for_a_field`.

**Cost.** One pass over each column of a batch. A site whose window has no record with a plain rule's fields says so in the reports that it sends anyway, in a few bytes for each such rule. A site saves checkpoints while a field is gone.
