# After a gap in the history, `watch` printed epochs that went backward

**Fixed.**

**Found by** a tester.

**How it showed.** A recovery had a later epoch than the FIRING that followed it.

**Cause.** The groups that had recovered in the gap were printed before the current statuses, with their rules' newest epochs.

**Fix.** They take their places among those, and have no later epoch than the last.

**Test.** `watch_says_which_groups_recovered_in_a_gap_of_the_history`.
