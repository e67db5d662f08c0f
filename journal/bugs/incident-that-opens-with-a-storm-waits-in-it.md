# An incident that opens with a storm waits in its backlog

**A stated limit** since [the pager's cells](../pager-cells.md). With `--webhook-concurrency 100` the thousand pages are in time, and otherwise the rule's summary goes first. A group's own page still waits among those that opened with it. The tests are `a_thousand_pages_of_a_fifth_of_a_second_are_taken_in_time_at_the_declared_concurrency` and `a_storm_leaves_worst_first_behind_its_summary_which_resolves_once_every_group_has_a_page`.

The rest of this page describes the bug as it stood at `b222729a`.

Found by the outside review of ff81bee6, by reading.

**How it showed.** A plain webhook got one page at a time. If each took 0.2 s, the last of 1,000 groups that crossed together was paged after 200 s. Alertmanager and `--batch-webhook` are not affected.

**Cause.** A rule had one request open unless it was retrying, although only each group's pages need an order.

**Fix.** A lane tracks its open requests by group. Once pages have waited for 0.5 s, as many may be open as the receiver has taken in the last 0.5 s, up to six.
So a receiver with one worker has under a second's work queued before another rule's page. One that fails a request meanwhile gets them singly for a minute.
Open requests share an epoch. A page with a later one waits for them to end, for at most 1 s, and no others join them meanwhile.

**Tests.** `the_groups_of_a_storm_are_paged_side_by_side`, the others of `side_by_side.rs`, `the_same_holds_for_groups_that_are_paged_side_by_side` and `a_webhook_that_falls_behind_gets_several_groups_at_once_with_one_epoch`.

**Cost.** Different groups can arrive a few places out of order, and up to 64 pages in a row share an epoch.

**What is left.** The example now takes 34 s. To be in time it needs about 100 open requests, and receivers are promised at most eight, of which two are kept for other rules.
`a_thousand_pages_of_a_fifth_of_a_second_are_taken_in_time` is expected to fail.
