# One late line doubted a site for 10 s, and one refused body for a window

Found by the outside review of a8ed07c0.

**How it showed.** An idle server logged one request that was older than `max_age`, and every rule of its site was UNCERTAIN. One request with a wrong type, beside a `tail` with 1,000 lines a second, did the same for ten minutes.

**The cause.** The floor of 30 strays held only for malformed lines. And the lines of a source were judged by the 10 s before its last request, which for a request with no name may be the last for good.

**The fix.** The floor holds for both kinds together, counted over 10 s or since the source's last good batch. Once no more such lines come with no name, the sources' good records count against them, and the doubt ends a lease later. At first that held for named sources too, and a tester found one that sent every 25 s SAFE between its malformed batches.
Each further refusal renews it, so a shipper whose every body is refused does not hide behind a busy one. The simulator's checker demanded a doubt for any number of late records, and now does for over 30, as the manual always said.

**The tests** are the last four in `site/src/sources/tests/turned_away.rs`.
