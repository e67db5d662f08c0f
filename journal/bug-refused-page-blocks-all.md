# One page that a webhook refused held up all others for good

**Fixed.**

**How it showed.** A receiver answered 400 to a page whose key held a NUL, which a visitor can choose. No page of any rule left after it, through failovers too.

**The cause.** A receiver's pages were one queue, whose front was tried until it was taken, and one number recorded how far it had got.

**The fix.** Each rule has a lane of its own in the outbox. A page that fails is set aside with the later pages of its alert, and is tried again while others go on ([`retry.rs`](../crates/notify/src/paging/outbox/retry.rs)). That works whatever the failure looks like: 400, 500, 503 or a hang. The record of deliveries lists what is set aside. After 10 s the ticket `SafezonePagesUndelivered` opens, and `safezone_notify_failed_pages` counts such pages. Alertmanager had the same fault with a whole request, which is now sent again in parts.

**The test.** `a_page_that_is_refused_holds_up_only_its_own_alert_and_arrives_once_it_is_taken`, `a_receiver_that_was_down_gets_a_rules_pages_in_order`, `an_alert_that_alertmanager_refuses_holds_up_no_other`, and the randomised test in [`random.rs`](../crates/notify/src/paging/tests/random.rs).

**What it cost.** A repeat no longer follows its failed request directly, and another alert of the same rule can overtake a page that failed. Each alert's own pages stay in order. A page on which the receiver hangs still holds the rest up for 5 s when it is first tried, when it is tried again, and then once a minute, since pages leave one at a time. An earlier release cannot read a note that holds the new ticket, and would page again what fires.
