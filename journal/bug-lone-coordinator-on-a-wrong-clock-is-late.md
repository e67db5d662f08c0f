# A lone coordinator that started on a wrong clock was late with its first statuses

**Open.** The plan `lone-coordinator-on-a-wrong-clock-is-late` now passes. The plan `90101906`, which it was shrunk from, passes under its first timings, but is still
late by 38 ms under a few others, for a reason that was not traced. It stays a known failure, and `--unmark` has moved it to one of those timings.

**How it showed.** It started with a clock that was 51 s ahead, beside a paused site. Its partial findings came 0.1 s late.

**The cause.** Setting the clock begins a new term, which gave the paused site a whole deadline to answer all over again.

**The fix.** Once a lone coordinator has run for a cut's deadline, a new term gives a site that it has never heard, and has no link to, only the time for one question.

**The test.** The first of those plans.

**The cost.** None that was measured.
