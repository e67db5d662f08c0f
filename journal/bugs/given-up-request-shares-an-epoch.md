# A request that was given up could have the same epoch as its alert's next page

**Fixed.** It came with [requests that overlap](slow-webhook-gets-several-requests.md), and was never released.

Found by a reviewer who tried to break the fix for [a page that came twice](slow-page-comes-twice.md).

**How it showed.** By attacking that fix. A firing page timed out and was taken at its next try, while other rules' slow requests were open throughout. Its resolution then left with the same `epoch`.
A receiver that got to the first request last could not drop it for its `epoch`, as the reference tells it to, and would open the alert again.

**The cause.** Requests that are open together share an epoch, and nothing ended a run of them.

**The fix.** Once a page has been taken that timed out in this run, no other leaves until the open requests have ended. The next then has the latest epoch.

**The test.** `a_request_that_was_given_up_has_a_lower_epoch_than_its_alerts_next_page_although_others_stay_open`.

**What it cost.** Other pages wait that once for the open requests. It takes a receiver that has had some request unanswered for over 5 s on end.
