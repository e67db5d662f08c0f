# An everyday edit pages for every customer

**Fixed.**

Found by the outside review of `010f926`.

**How it showed.** An edit made a `rate()` rule with `below` use a field that it had just declared. Every customer paged, though each one's rate was five times its limit (`new_field_pages_everyone`).
A window that reaches back further than the log had the same flaw.

**Cause.** The records from before the edit lack the field, and counted as nothing. The site said so, with `lacks_field` or `short_log`, but the leader judged the total all the same and paged for it as a partial finding.

**Fix.** Under those two caveats a total that is across is no finding (`Basis::lacks_records`), unless the missing records could only take it further across. A `short_log` that speaks only of silent keys leaves the sums whole, and still pages.

**Test.** The story `unknowns::a_window_that_is_known_only_in_part_pages_nobody`.

**Cost.** A real outage under such a rule is UNCERTAIN, and does not page as a finding, until the window is whole.

**Review.** Every total with `above` was taken to grow with its records, so `1000 - sum(x)` still paged. Such a total now pages only if it is also across with many more records of the same kind
(`a_total_that_falls_as_records_come_pages_nobody_over_part_of_its_window`). By reading, another caveat at the first site could hide these two at the others. They now come first.
