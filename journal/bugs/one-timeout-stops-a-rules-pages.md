# After one timeout, a webhook got no page of that rule while another rule's pages hung

**Fixed.** Found by the outside review of a8ed07c0, with `one_timeout_stops_a_rules_pages_at_a_webhook`.

**Cause.** A request that was given up may still arrive, so its alert's next page needs a higher epoch. The epoch rose only when no request was open, which overlapping retries prevented. The rule's queue stopped at the page that waited for it.

**Fix.** Such a page raises the epoch itself, and waits for nothing. A receiver may then drop a slow request that still has the old epoch, and answer 200. So a request that has been overtaken is made again, whatever its answer.

**What lost.** Stopping all retries until the open requests have ended needs no repeat, but makes a page wait 5 s for other groups' pages.

**Cost.** A slow page can come twice, with the same `id`.

**Tests.** `a_page_that_timed_out_once_holds_up_nothing_while_another_rules_pages_hang` and `a_slow_request_that_a_later_epoch_has_overtaken_is_made_again_since_the_receiver_may_drop_it`.
