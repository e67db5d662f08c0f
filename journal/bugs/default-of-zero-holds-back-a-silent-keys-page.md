# A default of 0 holds back a silent key's page

**Fixed.** The outside review of ff81bee6 found it, with the script `default_of_zero_holds_back_a_silent_keys_page`.

**How it showed.** After a site's death and a takeover, an outage paged after 109 s and not 4.

**Cause.** Whether a rule's sums were stored went by its default limit, and not by its rows.

**Fix.** `may_fire_on_silence` answers for all of a rule's keys, wherever the question is about the rule.

**Test.** `a_default_of_zero_does_not_keep_rows_from_firing_on_silence`.
