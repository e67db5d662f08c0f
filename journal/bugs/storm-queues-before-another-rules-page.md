# A webhook that slowed down in a storm had six pages queued before another rule's

**Fixed** by [the pager's cells](../pager-cells.md). A webhook's concurrency is declared, and is 1 by default. The test is `a_receiver_with_one_worker_never_has_a_second_page_of_a_storm_queued`.

The rest of this page describes the bug as it stood at `b222729a`.

Found by a tester of the connectors, with the script `side-by-side-queues-before-another-rule`. It came with [pages that leave side by side](incident-that-opens-with-a-storm-waits-in-it.md), and was never released.

**How it showed.** A receiver with one worker took 30 ms for each of a storm's first 60 pages, and then 3 s. Another rule's page was taken after 20.7 s, where ff81bee6 needed 5.7 s.

With the fix it needs 8.7 s, since one more page leaves beside a request that is far slower than the last.

**Cause.** Any receiver that was fast got six requests at once, although this one only queued them.

**Fix.** If three or more are open and the answers still come about as far apart as single ones did, the receiver gets pages singly for a minute.

**Test.** `only_a_receiver_that_is_faster_for_several_requests_goes_on_getting_them`.

**Cost.** A receiver with several workers that becomes several times slower in a storm is taken for such a one too.

**What is left.** Only sending several shows whether they help. So a receiver that slows down within the six answers of that trial, once a minute, still has them queued. One that takes about 0.2 to 0.5 s keeps two open.
`a_receiver_with_one_worker_never_has_a_second_page_of_a_storm_queued` is expected to fail.

**A limit on connections that answers 409.** Only 408, 429 and 5xx count as overload, so such an nginx refused 285 requests of one storm, and a ticket opened. No page was lost.
Counting nearly every refusal mended that, and was undone: one page that a receiver answered with 404 then slowed a whole storm from 40 pages a second to 8.
`a_receiver_that_turns_away_a_second_request_with_409_gets_one_at_a_time` is expected to fail.
