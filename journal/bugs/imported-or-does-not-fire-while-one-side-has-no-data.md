# Division by zero kept an imported alert from firing

**Fixed.** Found by the outside review of ff81bee6. Its script is `imported_or_does_not_fire_while_one_side_has_no_data`.

**How it showed.** `A or B` did not fire on A while B was 0/0. With no script: failures / successes did not fire when every request failed.

**The cause.** Any division by zero leaves a rule's whole value undefined.

**The fix.** `quotients.rs` keeps the divisor at 1e-20 or more wherever that changes the verdict, and adds a condition where 0/0 could then fire.

**What was tried.** The first version forgot that a difference over zero can be infinitely low: 3 of 2,200 drawn alerts differed from promtool. Then 2,000 fresh ones agreed.

**The cost.** An infinite value is shown as a very large one. `rules check` gives such a ratio the same zone and estimates as before.

**The test** is `division_by_zero_fires_as_it_does_in_prometheus`, with `drawn_alerts_give_the_verdict_of_promtool`. That draws ungrouped alerts over counters that are steady or stand still, and no groups, histograms, resets, or series that come and go.
