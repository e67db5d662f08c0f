# After a cold start in a flood, a watched key that crosses is UNCERTAIN until it fires

**Fixed.** It is the cost of [the fix for an unwatched key that was SAFE](cold-start-calls-unwatched-key-safe.md), which was the worse bug.

Found by the outside check in `checks/`.

**How it shows.** In `checks/groups.py --seed 5403` at de9477f5, all three coordinators were killed for 5 s while one site was turning made-up keys away. A customer that the site had watched since before the flood fell silent meanwhile.
It should have been SAFE and pending. It was UNCERTAIN with `too_many_groups` for 10 s, which was its rule's `for`. [The guarantees](../../docs/reference/edge-cases.md#when-an-answer-may-be-late) allow that only for keys that are unwatched or new.
No page was late or lost for it.

**The cause.** The store says only which rules had unwatched keys, and not which keys those were. A leader with no read lease to go by takes any key of those rules to have been one.

**The fix.** A new leader already asks the sites for each such key at the judged ticks that they keep, and each answer says whether the key had room then.
A tick at which it had room everywhere and was calm now lifts the doubt, since every later one is judged too. That takes no new message.

Storing the list of unwatched keys would cost up to 1 MiB at every round of a flood. Having each answer say since when the site has watched the key would change the wire, for the same result.

**What is left.** Sites keep 3 s of a rule whose `for` is under a lease. A key that has been across for longer may really have had no room, and is UNCERTAIN until that short `for` is over.

**The tests** are `a_watched_key_that_crosses_during_a_cold_start_in_a_flood_is_pending` and the plan `cold-start-in-a-flood-doubts-a-watched-key`.
