# A record without its duration is always late

**Fixed.** Found by a tester of the connectors, with the script `record_without_a_duration_is_always_late`.

**How it showed.** Under `duration_field`, a fresh record whose duration was missing or unreadable counted for nothing. With half the requests failing that way, the rule was SAFE.

**Cause.** The mark of an absent cell, which is the lowest number, was added to the time.

**Fix.** A duration that is absent or negative adds nothing.

**Test.** `a_request_without_a_duration_is_as_old_as_its_start`.

**Cost.** None.
