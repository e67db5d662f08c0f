# An outage in which most requests timed out paged nobody

**Fixed.** Found by testers of the core and of the connectors, with `most-timeouts-page-nobody` and `timeouts-beside-tail-are-dropped`.

**How it showed.** Timeouts of 65 s were dated by their start, and nobody had asked for a check of ages. At 70% of the input they were all late, and the rule was UNCERTAIN. Beside a larger log from `tail`, it was SAFE. ff81bee6 paged.

**Cause.** [The last fix](default-age-hides-timeouts.md) took any majority of records over a minute old for a backlog. It also weighed only unchecked input, while `late_records` weighs all.

**Fix.** All input is weighed, and an unchecked record is on time for six minutes.

**Test.** `timeouts_that_are_dated_by_their_start_count_although_they_are_all_of_the_input` and `old_records_are_no_backlog_beside_more_input_whose_ages_are_checked`.

**Cost.** The last six minutes of an unchecked backlog count as new, as all of it did at ff81bee6. A majority of longer timeouts gives `late_records`, and no page.

**What was weighed.** A batch with no fresh record, or old records at a steady age, can be either a backlog or a total outage. Only `max_age` with `duration_field` tells them apart.

**Since [a batch has one date](../dated-batches.md),** the six minutes and both tests are gone. Any share of timeouts counts while its batch has one fresh record, and from `tail` always.
A batch with no name that holds nothing but such timeouts is late again. That is now a stated bias, which `duration_field` mends.
