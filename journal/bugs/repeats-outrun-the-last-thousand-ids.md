# After a takeover in a storm, a repeat can come after its id has left the last 1,000

**Fixed.** Receivers are told that remembering the last 1,000 ids is enough to drop repeats. Up to 1,000 deliveries may be unrecorded, so a new leader must send those again before any page that is new.

Since `ef490e0d`, new incidents go past any backlog of 100, so two leaders can send the same pages in different orders. New pages can then push an id out before its repeat comes, and that receiver pages twice.
The change of order has been seen, and the rest follows by reading.

**Its test was weakened.** `a_storm_runs_ahead_of_the_store_but_no_repeat_undoes_a_later_page_or_takes_the_epoch_back` required the same order, and failed 20 of 60 runs under load.
`d9a3f30c` took that for the test's mistake, and checks only that the same ids come again. A review rejected that: the order was what kept this promise, and 1a9b12ab promised it for each rule.

**The fix.** Each note of a webhook's progress names the pages that may leave next, and [no others do](../pages-in-a-storm.md#repeats-within-a-thousand-ids).
A page whose request has failed is exempt, as at 1a9b12ab: one that the receiver took too slowly can come again after any number of others. So are those behind requests that keep failing, once they would hold up other rules.

**Tests.** That test is back as it was, with the same order required. `paging/tests/repeats.rs` has a receiver that remembers 1,000 ids, with new incidents, two rules, batches and takeovers in a row.
