# After a cold start in a flood, a watched key that crosses is UNCERTAIN until it fires

**Open.** It is the cost of [the fix for an unwatched key that was SAFE](cold-start-calls-unwatched-key-safe.md), which was the worse bug.

Found by the outside check in `checks/`.

**How it shows.** In `checks/groups.py --seed 5403` at de9477f5, all three coordinators were killed for 5 s while one site was turning made-up keys away. A customer that the site had watched since before the flood fell silent meanwhile.
It should have been SAFE and pending. It was UNCERTAIN with `too_many_groups` for 10 s, which was its rule's `for`. [The guarantees](../../docs/guarantees.md#when-an-answer-may-be-late) allow that only for keys that are unwatched or new.
No page was late or lost for it.

**The cause.** The store says only which rules had unwatched keys, and not which keys those were. A leader with no read lease to go by takes any key of those rules to have been one.

**What is left to try.** No fix was tried. A site says how long it has had each key, so a key that every site has had since before the last stored tick, and that is on no site's list of unwatched keys, need not be doubted.

**The test.** The story `a_watched_key_that_crosses_during_a_cold_start_in_a_flood_is_pending`, which is expected to fail. Its outage lasts 12 s, and one of 2 s does not show it. It first plays the same flood with no cold start, and that passes.

Seed 950102525 is the same, and is saved as the known failure `cold-start-in-a-flood-doubts-a-watched-key`. A leader that takes over with no read lease of the last 1.5 s is in the same position,
which seems to be what is left in the plan `takeovers-on-a-full-line-restart-waits`.
