# `rules test` let a key recover while its rule was blind

**Fixed.** Found by the outside review of ff81bee6. Its script is `rules_test_resolves_a_key_while_its_rule_is_blind`.

**How it showed.** A case was SAFE where a fleet with the same records was FIRING.

**Cause.** Blindness was laid over the result at the expected tick, and the history knew nothing of it.

**First fix.** In the history, no incident ended at a tick at which its rule was blind. That matched b222729a, whose status and page shared one incident.

**It came back, the other way round.** A status now goes by the records that count, and only a page waits for a hole. So the fleet's key recovers
once its records have left the window, and is SAFE when they return between `recover_at` and the limit. The case still said FIRING.

**Fix.** The history knows nothing of blindness again, as a case checks the status.

**Test.** `a_key_recovers_while_its_rule_is_blind_once_its_records_have_left_the_window` replaces `a_key_does_not_recover_while_its_rule_is_blind`, which
demanded FIRING of the same input. It adds a gap shorter than the window, after which the key still fires. The fleet's side is the story
`a_key_whose_records_have_left_a_blind_rules_window_is_safe_between_its_limits_and_keeps_its_page`.

**Cost and limits.** Such a key is SAFE with its page open, until its value is back at `recover_at`. A case cannot check that page.
Holding the status too would make FIRING depend on records that never counted: a group with too few records is not across, so its firing is over, and a new one needs the limit.
Ending the page would take a customer for recovered that was never seen to be. So each keeps its own answer, and that is [a stated bias](../../docs/guarantees.md#the-biases).
