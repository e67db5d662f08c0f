# While tens of thousands of one rule's keys change at once, no rule has a status

**Open.**

**How it shows.** In `checks/groups.py --seed 5401` at c576ea75, 26,000 made-up keys of 250 bytes fell silent under two rules that silence fires, a second after a takeover. The new leader went unheard for over a second and was replaced, and what fired was paged again.
The next one took 9 s to store 48,000 changes. Meanwhile every replica answered 503 for all four rules, and changes were up to 7 s late. When the keys were forgotten, the 503s came again for 3.4 s, with no coordinator lost.
No wrong status was served. The six cores were nearly full.

It needs no fault. `checks/silent_flood.py` sends such keys once, and asks for a third rule, which is calm. In one run each, that had no status for 6.6 s at de9477f5, 4.7 s at 7b2f9016, and 2.3 s at 010f926, which made fewer changes.
So whoever can make up keys for a rule that silence fires can disturb the others, against [the threat model](../docs/reference/threat-model.md#what-each-attacker-can-do).

**The cause**, from reading. All rules share [one commit in flight and one read lease](../crates/protocol/src/publish/mod.rs). The lease is not renewed while a change is being stored, and the one that follows a commit is dated from when that commit began.
A commit with megabytes of names outlasts both.

**What is left to try.** No fix was tried. Renewing the lease for the rules that have no change waiting would end their 503s. Their own changes would still wait behind the large commit, unless rules took turns in bounded commits.
A lower `max_groups` on such a rule bounds how many keys can change at once.

**The test.** `python3 checks/silent_flood.py NEW_FOLDER`, which is expected to fail on a few busy cores, and runs only on request.
