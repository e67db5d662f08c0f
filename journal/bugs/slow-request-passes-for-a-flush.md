# One slow request passed for a flush, and a dead `tail` then stayed SAFE

Found by a tester.

**How it showed.** Apache dates a request by its start. One hung for 40 s at a quiet host, and was retried at once. A `tail` that was killed just after that left its rule SAFE for 85 s, and an outage paged after 81 s.

**The cause.** Two lines whose times lay apart were taken for a flush of a buffer. `tail` then let its coverage trail, and asked the site to wait twice that long even for a sign of life.

**The fix.** The middle line of a flush must be old too. And `tail` says how much of its interval is only that trail, so the site misses it after 5 s of silence whatever its server buffers.
Many timeouts that began at different times and end at once, in a log that has had no other line, still look like a flush.

**The tests** are `a_slow_request_and_its_retry_are_no_flush` and `a_source_whose_intervals_trail_lags_as_soon_as_any_other_once_it_is_silent`.
