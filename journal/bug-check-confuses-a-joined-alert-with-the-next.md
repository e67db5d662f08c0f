# The outside check takes the end of a joined alert for the end of the next incident

**Open.** It is a mistake of a judge, which has not been changed.

Found by the outside check in `checks/`.

**How it showed.** `checks/promises.py --trial maintenance --seed 7018` at da4692e5 said that Alertmanager was not told that a key fires. The record shows that it was told after 90 ms, and held that alert until the key recovered.

**The cause.** The key had recovered and fired again at one instant. Its first incident had paged as a partial finding, so that alert had the label `paged_as`, and the second had not. One request opened the second alert and then resolved the first.
Alertmanager keeps those apart by their labels. `identity` in `checks/judge_options.py` leaves out `paged_as`, and so took the resolution for the last word on both.

**What is left to do.** The judge should keep the two apart, as `judge_operations.py` does. Until then it can fail so again.

**The test.** There is none but that record.
