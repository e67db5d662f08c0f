# Pages that a webhook failed held up their rule's others for a second each

**Partly fixed.** Found by the outside review of a8ed07c0, with `failing_pages_hold_up_their_rules_others`.

**How it showed.** A receiver answered 502 for 60 customers, or hung on 25. Another customer's page was first posted 55 s late.

**Cause.** A 502 was taken for an outage, so the rule's untried pages paused for up to a second after each. They left oldest first, and took turns with retries.

**Fix.** New pages are tried without that pause, up to 1,000 failures in a row. After a failure, or while a request hangs, the newest goes first. A retry leaves only when no rule has untried pages, other than a storm's, and never takes the last free place.
In a true outage many more pages are now tried and set aside. So when the receiver is back, they return once to their places in the queue, and go worst first and in batches.

**The first fix caused a bug,** which a tester of the fixes found. With no bound on that precedence, a page that had got one 500 waited 43 s for another rule's backlog at a slow receiver. Retries now give way for 3 s at a time: `a_page_that_failed_once_does_not_wait_for_a_backlog_of_its_own_rule_or_of_another`.

**Why 1,000.** A page that got a 502 may have arrived, so no summary can stand for it. With no bound, a long outage in a flood would keep every page.

**Cost.** A receiver that is down gets up to 50 requests a second for the first 20 s of a storm, where it got 20.

**What is left.** A page that opens together with many that hang waits a second or two for each that is tried before it. Two histories look alike until some request is answered: the receiver hangs on these pages alone, or it has one slow worker.
Sending all at once is right in the first. In the second it would queue every later page, of any rule, behind the storm at the receiver. `--webhook-concurrency` tells them apart. `a_page_that_opens_together_with_many_that_hang_keeps_its_deadline` is expected to fail.

**Tests.** `whatever_the_receiver_does_with_some_groups_pages_the_later_pages_of_others_keep_their_deadline`, `pages_that_a_proxy_fails_hold_up_no_other_that_opened_with_them` and `the_pages_that_failed_in_an_outage_go_in_batches_again_once_it_is_over`.
