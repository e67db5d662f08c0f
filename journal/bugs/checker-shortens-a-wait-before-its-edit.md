# The checker shortened a wait before the edit that shortened it

**Fixed.** The mistake was the checker's. It was seed 950226596.

Found by a sweep of the simulator.

**How it showed.** A value was pending under a `for` of 7 s and a lease of 3 s, so its alert was due after 13 s. After 8.9 s every site was cut off for over 5 s, and meanwhile `for` was edited to 2.5 s.
When the sites returned, the alert was pending for 2.5 s and then fired. The checker said that SAFE was served when it had to fire.

**The cause.** A wait ends after a lease with no finding across, so the product was right to wait again. The checker knows that, but it looked for such a fault only until the wait would have been due under the new `for`.
That was before the fault, and before the edit.

**The fix.** It looks until the wait was due under the longest earlier `for`, or until the edited rule's first status was due, whichever is first. Nothing changes unless an edit has shortened `for`. The product is unchanged.

**The tests.** The plan `checker-wait-lapses-before-its-for-is-shortened` passes. `a_shorter_for_fires_at_once_unless_a_fault_may_have_ended_the_longer_wait` still fails a record in which the silence was too late and too brief to end the wait.
