# `audit` called a true cut of regions false

**Fixed.** Found by the outside review of ff81bee6. Its script is `audit_calls_a_true_cut_of_regions_false`.

**How it showed.** The audit of a regional rule's own change exited with 1 in a healthy fleet.

**Cause.** Every site was asked about the cut's tick, although some have a tick of their own in it.

**Fix.** Each site is asked about its own tick.

**Test.** `a_cut_that_joins_regions_of_different_ticks_passes_its_audit`.
