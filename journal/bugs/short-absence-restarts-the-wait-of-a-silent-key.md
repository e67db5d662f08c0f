# A short absence restarts a silent key's wait

**Fixed.** The outside review of ff81bee6 found it, with the script `short_absence_restarts_the_wait_of_a_silent_key`.

**How it showed.** A page came after 120 s, against a deadline of 80.

**Cause.** A row of zeros in a stand-in counted as no knowledge of the key.

**Fix.** Any row keeps the wait going.

**Test.** `a_silent_keys_wait_goes_on_while_its_only_site_is_away`.
