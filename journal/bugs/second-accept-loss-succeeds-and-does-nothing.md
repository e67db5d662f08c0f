# A second `accept-loss` succeeded and did nothing

**Fixed.**

**Found by** the outside review of ff81bee6, with `second_accept_loss_succeeds_and_does_nothing`.

**How it showed.** Run before the site was back, the command exited with 0, and the rules stayed UNCERTAIN for a window.

**Cause.** Any earlier acceptance counted as a known loss.

**Fix.** The call gets 400 unless it gives up something new. A repeat with the same `Idempotency-Key` still gets its first answer.

**Test.** `an_accepted_loss_is_named_in_cuts_outlasts_restarts_and_excuses_no_later_loss`.

**Cost.** Running the command twice for one loss now fails the second time.
