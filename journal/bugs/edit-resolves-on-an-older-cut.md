# An edit of a limit can resolve a page on a cut from before the edit

**Fixed.** Found by [the outside check](../outside-check-of-the-redesigns.md).

**How it shows.** A customer's share of errors rose steeply, and paged at 0.257 under a limit of 0.25. The limit was raised to 0.26 some 1.2 s after that cut.
The new rule was judged on the same cut, so the key was SAFE and its page resolved. At the next beat the value was 0.45, and it paged again. An edit must never resolve a page by itself.

**The cause,** from reading: the new monitor begins at the last judged tick, which is older than the edit. Only a later cut should be able to end an incident.

**The fix.** A key's incident takes no cut from before an edit of its rule, also under a leader that takes over just after it. A key that is waiting to recover keeps its wait only if that is for the same limit, so the edit does not end it.
The test is `a_higher_limit_does_not_end_an_incident_on_a_cut_from_before_the_edit`.

**To see it.** `python3 checks/operations.py NEW_FOLDER --seed 8101 --trial edits-and-restarts` showed it once. It needs the edit to come within a beat of a cut whose value lies between the two limits, and the seed does not fix that timing.
