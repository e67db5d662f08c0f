# A page on which a webhook hung held up the others for 5 s

**Fixed.**

Found by a reviewer who tried to break the fix for [a refused page](refused-page-blocks-all.md).

**How it showed.** A webhook never answered one page, and took the rest. Any page that was made while that one was being tried waited for up to 5 s, and so could miss the 3 s.

**The cause.** Pages come one at a time, and every request was given 5 s.

**The fix.** Once a request has been unanswered for 1 s, another rule's page leaves beside it. The first keeps its 5 s.
Requests that are open together have one `epoch`, so none goes back in whatever order the receiver takes them.
A receiver that works on one request at a time loses nothing by the queue, since the 5 s of each start afresh whenever an earlier one is answered.

**What was tried first.** The request was given up after 1 s. That [sent slow pages twice](slow-page-comes-twice.md).

**The test.** `a_page_on_which_the_receiver_hangs_holds_up_no_other`.

**What it cost.** A receiver that takes over 1 s can have [up to eight requests open](slow-webhook-gets-several-requests.md), which is a known issue. No design avoids that: if a request may take 5 s and no other may be open meanwhile, the next page misses its 3 s.
The `epoch` of a page that leaves beside another can be lower than that of its evidence.

**Its own rule.** That rule's other groups still waited for the first two tries, which is 10 s. They now leave beside a request that has taken 1 s and twice as long as the last answer, or 2 s if there has been none.
A receiver that is slow with every page is so sent no more of one rule, which would only queue ahead of other rules' pages. The test is `a_page_on_which_the_receiver_hangs_holds_up_no_other_group_of_its_rule_at_any_try`.
