# The checker asked for the page of an alert that an edit had ended before anyone could page

**Fixed.** The mistake was the checker's. It was seed 922004706.

Found by a sweep of the simulator.

**How it showed.** One coordinator is paused. The leader stores a FIRING just as it stops hearing the third, and no majority is in touch for 4 s. Meanwhile an operator asks for an edit that gives the rule groups.
It takes effect 16 ms after the next leader has said FIRING again. The checker found no page for the rule's own alert. Its groups were paged 1.5 s later.

**The cause.** Nobody may page without a majority. When the pager first runs again, the rule no longer has that alert, and a page for it would be resolved in the same instant. The groups' pages come within the
3 s that the guarantees allow after the majority's return. The checker asked for a page within 3 s of the FIRING all the same.

**The fix.** No page is owed for a FIRING if no majority was in touch from then until an edit was asked for, and that edit removes the rule or gives it other groups. The product is unchanged.

**The tests.** The plan `checker-edit-at-a-takeover-overtakes-a-page` passes, and `an_alert_that_an_edit_ends_is_owed_a_page_unless_no_majority_was_in_touch_until_then` still fails a record in which the majority came back sooner.

**Review.** It stands. The real pager also passes over the changes of an alert that the running rules cannot have. No page is due before the majority is back, and such an edit resolves the alert.
