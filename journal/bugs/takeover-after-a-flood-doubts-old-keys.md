# A takeover soon after a flood puts old keys in doubt, long after the flood

**Open.** Found by [the outside check](../outside-check-of-the-ledger.md). The keys are UNCERTAIN, and never falsely SAFE. The guarantees still call it wrong, since it outlasts its fault by over a lease.

**How it shows.** `checks/groups.py NEW_FOLDER --seed 7311` at `f47811d9` had 55 such answers. The rule had a window of 5 s and `for = "21s"`, and the guarantees end a flood's doubt after 23 s.

| The flood ended at | Then | A key from before the flood was UNCERTAIN with `too_many_groups` |
|--:|---|---|
| 120 s | A site was down from 125 to 157 s, and the leader paused at 133 s | from 141 to 191 s. It was across, and fired late |
| 194 s | The limit was edited at 209 s, and the leader killed at 212 s | until about 250 s, although it was calm |

**The likely cause**, from reading alone. A leader with no read lease for the same rule takes the store's mark to mean that any key was unwatched (`keep_crowding` in `leader/view.rs`).
It keeps that while a site is missing, and then for a wait. That is the root of [the doubt after a cold start](cold-start-in-a-flood-doubts-watched-keys.md) too.

**The test** is that run, whose timing varies. CI has none for a takeover.
