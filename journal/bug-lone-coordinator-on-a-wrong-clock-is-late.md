# A lone coordinator that started on a wrong clock was late with its first statuses

**Fixed.** This covers the plans `lone-coordinator-on-a-wrong-clock-is-late` and `90101906`.

**How it showed.** It started with a clock that was 51 s ahead, beside a paused site. Its partial findings came 0.1 s late.

**The cause.** Setting the clock begins a new term, which gave the paused site a whole deadline to answer all over again.

**The fix.** Once a lone coordinator has run for a cut's deadline, a new term gives a site that it has never heard, and has no link to, only the time for one question.

**The tests.** The plans.

**The cost.** None that was measured.
