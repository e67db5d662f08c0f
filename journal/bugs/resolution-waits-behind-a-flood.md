# A customer's resolution can wait at a webhook behind a flood of its rule

**A stated bias** since [the pager's cells](../pager-cells.md). The keys of a table go first. Among keys that look alike, no order can favour one. The test is `a_tables_key_pages_and_resolves_before_a_flood_that_looks_just_like_it`.

The rest of this page describes the bug as it stood at `b222729a`.

Found by [the outside check](../outside-check-of-the-mirror.md). The status and the stream are right. The guarantees call it wrong, since the page resolves over a lease late.

**How it shows.** In `checks/every_key.py --down` at `f51799ce`, floods of made-up keys made 23,000 pages, and the receiver took 10 to 1,000 a second.
One real key's incident ended just after a takeover. Its page was still open when the run ended, 80 s later.
A real key that begins to fire in the same cut as a flood waits likewise: 19 s with `--seed 8462` at `9b094f97`.

**The cause**, from reading. Since `3a095caa` the end of an open page goes past the backlog, unless it is one of a storm of changes. It is one of those if it falls in a cut at which many made-up keys change too.
They then all leave in order, although the receiver holds few of them open.

**The fix.** New incidents, the ends of open pages and the backlog [take turns](../pages-in-a-storm.md#taking-turns), and a group that stands out from a flood is no part of it.

**Tests.** The story `resolution_goes_past_a_flood_that_ends_with_it` in `checks/stories.py`, and `paging/tests/turns.rs`.

**What is left.** A customer that is no larger than the flood's keys, and changes in the same cut, still queues with them. Under a rule for silence every key has no records, so none stands out.
`checks/every_key.py --seed 41 --down` showed it at `408d672c`. A customer fell silent in one cut with 2,700 made-up keys, and was forgotten in one with 2,850.
The flood made 36,000 pages, and the receiver took about 330 a second. The customer's page came after 21 s, and its resolution had not come 37 s after the incident's end, when the run stopped.
ff81bee6 left the same customer's page open in one of two runs of that seed.

No fix was built. No order can favour one of keys that look alike. Sending each end right after its page would close it sooner, but would halve the rate at which a storm's new pages leave.
`a_silent_customer_resolves_before_the_backlog_of_a_flood_that_is_forgotten_with_it` is expected to fail.
