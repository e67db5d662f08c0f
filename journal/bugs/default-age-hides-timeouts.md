# The default check of ages hid timeouts

**Fixed.** Found by a tester of the fixes, with the script `default_age_hides_timeouts`.

**How it showed.** 30% of a shipper's requests timed out after 65 s, and were dated by their start. Nobody had asked for a check of ages, yet they were late, and a rule over a minute was SAFE at 0.

**Cause.** [The new default](backlog-counts-as-new-by-default.md) took every old record for part of a backlog. The loss of a minority makes no rule UNCERTAIN.

**Fix.** Unless the rule file or the shipper asks, ages count only while most of the last 10 s of such input is over a minute old.

**Test.** `a_minority_of_old_records_counts_unless_somebody_has_asked_for_a_check`.

**Cost.** Such a shipper's backlog counts as new for as long as it is smaller than the fresh input beside it, as all of it did at ff81bee6.

**The fix that lasted.** No record has an age of its own any more: [its batch has one date](../dated-batches.md), that of the newest record. The guess and its test are gone.
See `a_nameless_batch_is_dated_by_its_newest_record_so_its_timeouts_count` and `a_backlog_of_a_few_minutes_is_late_although_nobody_has_asked_for_that`. A batch of nothing but such timeouts is a stated bias.
