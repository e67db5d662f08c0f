# A page that failed could be tried again without any pause, and hold up its rule for good

**Fixed.** It came with [requests that overlap](slow-webhook-gets-several-requests.md) and [withheld resolutions](backup-resolves-while-uncertain.md), and was never released.

Found by the pager's randomised test, in the review of the fix for [a gap in the history](gap-pages-a-finished-incident.md).

**How it showed.** In seed 5655 of the pager's randomised test with Alertmanager. A withheld resolution was let go while a later page's request was open. That one was taken, and the webhook kept failing the resolution.
It was then tried again at once, for ever, and no other page of its rule left.

**The cause.** The pause doubles with each round, and gets its first value at a page's first failure. A page that is overtaken before it has failed skipped that, and twice nothing is nothing.

**The fix.** No pause is under 50 ms.

**The test.** `a_page_that_was_overtaken_before_it_had_failed_is_not_tried_without_a_pause`, and that seed.

**What it cost.** Nothing.
