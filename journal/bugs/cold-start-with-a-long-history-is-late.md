# After every coordinator restarts with a long history, the first answers can be late

**Open** for a keyed rule in a storm. After a million keys have fired and recovered, a plain rule answers within 3 s and the keyed one within 15, given cores to spare. [The journal](../storm-timeline.md) has what did that.
A start still reads the whole log, so its time grows with that. `checks/mass_change.py --keys 1000000 --restart-in-storm` times it, and `an_order_is_answered_before_many_keys_are_restated` holds the sites' part.
`a_calm_key_is_served_in_time_after_every_coordinator_has_restarted_in_a_storm` is expected to fail: no key is served until every firing one has been cut. So is `a_start_does_not_wait_for_the_changes_that_are_no_longer_in_force`, which counts what a start reads. There was no time to try a fix for either.

## As it was found

It is late, and not wrong. No fix has been tried.

Found by the outside check in `checks/`.

**How it showed.** In `checks/groups.py --seed 5601` at 76a9b6d7, all three coordinators were killed after floods had made 48,500 changes. No replica answered for 3.12 s after their return, and 13 changes missed their deadlines, the first by 0.37 s.
The cores were 94% busy. Seed 5405 had a gap of 3.5 s at 7b2f9016, which was then put down to [a mass change](mass-change-holds-up-other-rules.md).

**The cause.** A coordinator reads the store first, and then waits a second to hear a leader. The first answer came 0.5 s after the claim. The reading grows with the history, as four runs of `groups.py` show. It was not profiled.

| Changes so far | Stored rules read after | Term claimed after |
|---|---|---|
| 500 | 0.02 to 0.09 s | 1.0 s |
| 12,000 | 0.2 s | 1.2 s |
| 33,800 | 0.8 to 1.2 s | 1.8 s |
| 48,500 | 1.3 to 1.8 s | 2.6 s |

**What is left to try.** Let the second's wait run while the store is read, if that keeps terms rising. Or read the current state first, and the history afterwards.

**The test.** `taskset -c 0 python3 checks/silent_flood.py NEW_FOLDER` is expected to fail, and runs only on request. With the whole cluster on one core, the gap was 7.6 s at 76a9b6d7 and 2.98 s at 010f926, in one run each.
The older build makes fewer changes in that flood, and the difference was not traced further. With cores to spare it passes: 1.7 s at 76a9b6d7, 2.2 s at c576ea75 and 2.3 s at 010f926.
