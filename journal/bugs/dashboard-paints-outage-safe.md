# The dashboard painted a time with no coordinator green

**Fixed.** Its reproduction is `dashboard_paints_outage_safe`.

Found by the outside review of `010f926`.

**How it showed.** No coordinator ran for 20 s, and the value was far across for half of that. Afterward the strip was SAFE throughout, and the page said "SAFE since" a time before it.

**Cause.** The page joined two equal statuses into one stretch. Nothing recorded that nobody had been watching between them.

**Fix.** Each replica notes when it holds a read lease, and the leader keeps what they all know in a note in the store (`outages.rs`). `GET /v1/rules` lists the gaps of over 3 s. The chart shows them as UNKNOWN, for groups too, and a status is dated from the end of the last. The gaps in a rule's own series could not serve, since a calm group has almost no points.

**Test.** `dashboard::a_time_with_no_coordinator_is_not_shown_as_safe`.

**Cost.** One small read of the store by each replica every 2 s, and one write by the leader. Outages from before this release are not known. Nor is a time in which only one rule had no status.

**Review.** A leader whose clock was ahead left a span in the future. Every answer then had an outage from now until then, and the dashboard would say "SAFE since" a time to come.
Such an outage is now left out. The test is `a_clock_that_was_ahead_leaves_no_outage_in_the_future`.
