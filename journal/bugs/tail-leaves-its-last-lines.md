# `tail` stopped without sending the lines that were already in its log

Found by a tester.

**How it showed.** A server under an autoscaler logged 50 errors, and its `tail --retire-on-stop` got SIGTERM at once. They were never sent.

**The cause.** The signal ended the loop wherever it was.

**The fix.** `tail` sends what the logs hold at the signal, for up to 2 s, as `scrape` does. One that leaves with more warns of it.

**The test** is `a_tail_that_is_told_to_stop_first_sends_what_its_log_holds`.
