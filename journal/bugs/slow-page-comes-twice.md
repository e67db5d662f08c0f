# A page that a webhook answered within its 5 s could come twice

**Fixed.** It came with the first fix for [a page that hangs](hanging-page-holds-up-others.md), and was never released.

Found by a person or a test that was not recorded.

**How it showed.** A receiver took 0, 1.5 or 4.5 s at random over the pages of six rules, and got two of them twice. It is promised 5 s for each.

**The cause.** A request that had been unanswered for 1 s was given up if another rule had a page waiting. The receiver could also still be working on it when the next came, so that it saw an epoch go back.

**The fix.** No request is given up early. The other rule's page leaves beside it, with the same `epoch`.

**The test.** `a_page_that_takes_seconds_comes_once_and_another_rules_goes_past_it_with_the_same_epoch` and `a_receiver_that_works_on_one_page_at_a_time_has_its_five_seconds_for_each`.

**Review.** That receiver now got each of 18 pages once, each rule's in order, and finished them with no epoch going back. So did one that works on one request at a time, although a request waited there for 15 s.

**Review.** With real processes, a receiver took 0 to 4.5 s at random over four rules' pages, while thousands of keys fired and leaders were killed. Up to five requests were open. No page came out of order, and no epoch went back.
The fix [narrows a promise](slow-webhook-gets-several-requests.md), which is now a known issue, and it had two bugs: [a shared epoch](given-up-request-shares-an-epoch.md) and [a retry with no pause](failing-page-is-tried-without-a-pause.md).
Two unit tests went with the 1 s cut-off. They asked that a slow receiver, and a slow page, be waited for in the end. The two above ask that at the first try, which is stricter.
