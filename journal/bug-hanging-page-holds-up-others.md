# A page on which a webhook hangs holds up the others for 5 s

**Open.**

**How it shows.** A webhook never answers one page, and takes the rest. Any page that is made while that one is being tried waits for up to 5 s, and so can miss the 3 s. None is lost.

**The cause.** Pages are promised to come one at a time, and a receiver is promised 5 s to answer.

**What was tried.** Such a page is [set aside](bug-refused-page-blocks-all.md) and tried seldom while others are taken, which makes the delay rare. Sending a second page beside it would end the delay, but two requests can arrive in either order, so the receiver could see an epoch go back. Giving the first up early would starve a receiver that needs 4 s.

**The test.** `a_page_on_which_the_receiver_hangs_holds_up_no_other` is expected to fail.
