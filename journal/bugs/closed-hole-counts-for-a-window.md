# A hole that has closed holds pages back, or open, for a whole window

**Fixed.** Found by the outside review of a8ed07c0.

| How it showed | Test in `returns.rs` |
|---|---|
| A site returned failing. `mean(bad)` paged after 10 s, and `sum(bad) / count()` only once most of the hole had left the window | `the_same_formula_pages_alike_for_a_site_that_returns_failing` |
| A large site restarted for a second. A customer that it never served then fell silent, and was not paged | `a_restart_of_a_site_that_never_served_a_customer_does_not_withhold_its_page` |
| A rule was added 20 s after a restart, and its page waited two minutes | `a_past_restart_does_not_hold_back_the_page_of_a_new_rule` |
| A site returned well, and its page stayed open under `min_records`, or under a count of errors | `a_page_ends_a_lease_after_its_site_returns_well_whatever_min_records_says`, `a_page_for_a_count_of_errors_ends_once_its_site_has_had_none_where_many_were_due` |

**Cause.** Any site with a hole in the window kept its last word, and could explain a crossing. Its own records stood in only under a function of means, and only with `min_records` of its own.

**Fix.** [A site that has been back for a lease speaks for itself](../returned-sites.md). The simulator's checker demands that, which the planted bug `a-closed-hole-keeps-its-last-word` shows.

**Cost.** Under a total that fires `below`, a site whose traffic is still low two minutes after its return now pages. It used to wait for the hole to leave the window.
