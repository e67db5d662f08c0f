# A webhook that takes over a second no longer gets one page at a time

**Limit.** A request that is unanswered after 1 s looks the same whether it will be answered or hangs. Waiting is right in the first case, and makes another rule's page late in the second. So the promise is that each group's pages come in order and one at a time. The tests are `a_page_that_takes_seconds_comes_once_and_another_rules_goes_past_it_with_the_same_epoch` and the random ones in which requests overlap. See [delivery](../delivery.md).

The rest of this page describes the bug as it stood at `1a9b12ab`.

Found by a reviewer who tried to break the fix for [a page that came twice](slow-page-comes-twice.md).

**How it shows.** Once a request has been unanswered for 1 s, another page can leave beside it, and up to eight can be open. A receiver that answers within 1 s never sees that.
Those that are open together have one `epoch`, so a page's can be lower than that of its evidence, and stays the same for as long as requests overlap.
No two are of one alert. No epoch goes back, in whatever order the receiver takes them.

**Why no fix is possible.** Three things were promised: one page at a time, 5 s for each, and that no page holds up another rule's beyond its 3 s. A request that is unanswered after 3 s breaks one of them, whatever the leader does.

- If it waits, as earlier releases did, another rule's page is up to 5 s late, again and again. A visitor who chooses a key on which the receiver hangs can cause that.
- If it gives the request up, as was [tried](slow-page-comes-twice.md), a slow page comes twice. The receiver may also still be at work on it, so that pages overlap all the same, and with different epochs.
- If it sends the other page beside it, every page is in time and comes once. A receiver that cannot take two at once can queue them, and still has 5 s for each.

The last costs on-call nothing, so it is what the leader does.

**The test.** `pages_come_one_at_a_time_although_one_takes_seconds` is expected to fail.
