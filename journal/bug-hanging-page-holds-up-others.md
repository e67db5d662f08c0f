# A page on which a webhook hung held up the others for 5 s

**Fixed.**

**How it showed.** A webhook never answered one page, and took the rest. Any page that was made while that one was being tried waited for up to 5 s, and so could miss the 3 s.

**The cause.** Pages come one at a time, and every request was given 5 s.

**The fix.** A request that has been unanswered for 1 s is given up as soon as another rule has a page waiting. Its page is [set aside](bug-refused-page-blocks-all.md) and tried again, like any that fails. So pages still leave one at a time, and no epoch goes back.
A receiver that is simply slow [is waited for](../crates/notify/src/patience.rs): for twice its slowest answer of the last minute, and in full after two requests in a row were given up. A page that was given up eight times gets its 5 s too.

**What was ruled out.** Sending a second page beside the first: two requests can arrive in either order.

**The test.** `a_page_on_which_the_receiver_hangs_holds_up_no_other`, `a_receiver_that_is_slow_with_every_page_is_soon_waited_for` and `one_slow_page_is_taken_although_others_never_stop_coming`.

**What it cost.** A receiver that suddenly takes over 1 s can get a page twice, with the same `id`.

**What is left.** The later pages of the hanging page's own rule wait for its first two tries, since each rule's pages come in order.

**Review.** A receiver took 0, 1.5 or 4.5 s at random over the pages of six rules. It got every rule's page, in order and with no epoch going back, and two of them twice.
It may still be working on a request that was given up when the next comes, so it must drop a page with a lower `epoch`, as the reference says.
