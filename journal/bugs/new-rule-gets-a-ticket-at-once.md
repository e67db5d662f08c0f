# A new rule gets a ticket at once

**Fixed.** Found by a tester of the connectors, with no script.

**How it showed.** A new rule whose window was empty for 3 s opened `SafezoneUncertain`, although the reference gives it 10 s.

**Cause.** Only the reason `filling` had that wait.

**Fix.** The leader notes when each rule was added, and no reason but a store that is behind opens the ticket sooner. A leader does not take the rules that it begins with for new.

**Test.** `a_rule_that_is_added_gets_no_ticket_for_ten_seconds_whatever_it_lacks`.

**Cost.** None.
