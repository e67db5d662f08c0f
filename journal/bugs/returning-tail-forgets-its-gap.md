# A `tail` that returned too late erased its gap

**Fixed.** Found by a tester of the connectors, with `returning-tail-forgets-its-gap`.

**How it showed.** With `max_age = "10s"` and a stop of 45 s, a live page resolved as `tail` came back, and a low total paged.

**Cause.** The site took it that the backlog fills the gap, but most of that was late.

**Fix.** The gap stays as far as it is older than [each rule](unrelated-rule-erases-a-tails-gap.md) allows.

**Test.** `a_source_that_has_caught_up_leaves_a_gap_where_its_backlog_was_too_old`. It calls the new function, so only the script was seen to fail.

**Cost.** A log without times has that gap too, although its backlog counts.
