# A preview overlooked a customer whose ratio was infinite

**Fixed.** Found by a tester of the core.

**How it showed.** A customer had only errors. The preview of `ratio(status >= 500, status < 500)` said that no group was across, and that this was proved. The rule was UNCERTAIN as soon as it ran.

**Cause.** A row with no value had no rank, so the search for the rows that are across dropped it.

**Fix.** A row that has no value and tends across its limit comes first in that search, and the preview warns of how many there are.

**Test.** `a_preview_warns_of_a_customer_whose_ratio_is_infinite`.
