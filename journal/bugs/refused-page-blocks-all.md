# One page that a webhook refused held up all others for good

**Fixed.**

Found by the outside review of `010f926`.

**How it showed.** A receiver answered 400 to a page whose key held a NUL, which a visitor can choose. No page of any rule left after it, through failovers too.

**The cause.** A receiver's pages were one queue, whose front was tried until it was taken, and one number recorded how far it had got.

**The fix.** Each rule has a lane of its own in the outbox. A page that fails is set aside with the later pages of its alert, and is tried again while others go on (`retry.rs`). That works whatever the failure looks like: 400, 500, 503 or a hang. The record of deliveries lists what is set aside. After 10 s the ticket `SafezonePagesUndelivered` opens, and `safezone_notify_failed_pages` counts such pages. Alertmanager had the same fault with a whole request, which is now sent again in parts.

**The test.** `a_page_that_is_refused_holds_up_only_its_own_alert_and_arrives_once_it_is_taken`, `a_receiver_that_was_down_gets_a_rules_pages_in_order`, `an_alert_that_alertmanager_refuses_holds_up_no_other`, and the randomised test in [`random.rs`](../../crates/notify/src/paging/tests/random.rs).

**What it cost.** A repeat no longer follows its failed request directly, and another alert of the same rule can overtake a page that failed. Each alert's own pages stay in order.

**Review.** With real processes, a webhook that was down for 8 s got one rule's pages out of order: 1 of 45 if it answered 500, and 4 if 503. One that failed 40% of requests at random got 8. A refusal let every later page go, and a page that waited for its alert's last one to be recorded was passed too. The oldest page is now tried alone for 0.6 s, and then passed only directly after it has failed again. All three then came in order (`a_receiver_that_refused_everything_gets_a_rules_pages_in_order`, `a_receiver_that_fails_now_and_then_gets_a_rules_pages_in_order`). That costs the pages behind a refused one 0.6 s, and a failing receiver more requests.

When 010f926 took over while the new ticket was open, it could not read the checkpoint. It lost the two pages that waited, and paged again what fired. The ticket is now stored under a kind that it knows (`an_earlier_release_can_read_a_checkpoint_with_a_ticket_about_undelivered_pages`). A proxy in front of Alertmanager that answered 403 to one key held up all alerts, and one that answered 400 the rest of that rule's (`an_alert_that_a_proxy_refuses_holds_up_no_other_of_its_rule`). [A page that hangs](hanging-page-holds-up-others.md) was fixed later.
