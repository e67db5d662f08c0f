# The outside check takes the end of a joined alert for the end of the next incident

**Fixed.** The mistake was a judge's, and the product has not changed.

Found by the outside check in `checks/`.

**How it showed.** `checks/promises.py --trial maintenance --seed 7018` at da4692e5 said that Alertmanager was not told that a key fires. The record shows that it was told after 90 ms, and held that alert until the key recovered.

**The cause.** The key had recovered and fired again at one instant. Its first incident had paged as a partial finding, so that alert had the label `paged_as`, and the second had not. One request opened the second alert and then resolved the first.
Alertmanager keeps those apart by their labels. `identity` in `checks/judge_options.py` left out `paged_as`, and so took the resolution for the last word on both.

**The fix.** `identity` has that label too, and a resolution ends only the alert with its own labels. For an alert that must fire, the judge asks that the labels which fired last are still open, so one that an earlier incident left open does not stand in for it.
That excuses just one thing that was a complaint before: the resolution of the other labels. For an alert that must be over, the judge now asks that neither is open, where the resolution of either used to be enough.

**What it cost.** Nothing.

**The tests** are in `checks/test_judges.py`, which `test.sh` runs. `test_the_end_of_a_joined_alert_is_not_the_end_of_the_next_incident` has the three words of that record, and fails without the fix.
So does `test_an_alert_that_is_resolved_under_other_labels_is_caught`. `test_a_next_incident_that_is_untold_late_or_resolved_is_caught` has four falsified records, which the judge catches as it did before.
The record that first showed it is no longer at hand, and a seed does not choose the scheduling. The same trial was run again at `e27d5a00` with the mended judge. All 4,170 of its checks held, and each of the 50 mutations that suited that record was caught.
