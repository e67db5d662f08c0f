# While tens of thousands of one rule's keys change at once, no rule has a status

**Fixed.** The flooded rule itself is [still late](mass-change-is-slow-to-store.md).

Found by the outside check in `checks/`.

**How it showed.** In `checks/groups.py --seed 5401` at c576ea75, 26,000 made-up keys of 250 bytes fell silent under two rules that silence fires, a second after a takeover. The new leader went unheard for over a second and was replaced, and what fired was paged again.
The next one took 9 s to store 48,000 changes. Meanwhile every replica answered 503 for all four rules, and changes were up to 7 s late. When the keys were forgotten, the 503s came again for 3.4 s, with no coordinator lost.
No wrong status was served. The six cores were nearly full.

It needed no fault. `checks/silent_flood.py` sends such keys once, and asks for a third rule, which is calm. In one run each, that had no status for 6.6 s at de9477f5, 4.7 s at 7b2f9016, and 2.3 s at 010f926, which made fewer changes.
So whoever could make up keys for a rule that silence fires could disturb the others, against [the threat model](../../docs/reference/threat-model.md#what-each-attacker-can-do).

**The cause.** All rules shared one commit, of any size, and one read lease. The lease is not renewed while a change is being stored, and the one that follows a commit is dated from when that commit began.
A commit with megabytes of names outlasted both, and every later change waited behind it.

**The fix.** A commit holds about 600 KiB, which is one record of the store. [The rules share that equally](../../crates/protocol/src/publish/backlog.rs), and what does not fit waits in a queue of its own rule.
A change gets its epoch as it is sent to the store, so epochs have no gap, and each rule's changes stay in order. An alert's state goes with its change. Each commit brings a new lease, which leaves out the rules that still have changes waiting.
The lease from before is kept until 200 ms before its end, so a rule that needs only a few commits has a status throughout. A commit that fits is just as it was. Three things followed from this:

- The pager took a rule that the lease left out to be certain, and resolved its `SafezoneUncertain` ticket. It now leaves that as it is.
- The lineage and the marks go ahead of the changes that wait. So they no longer say that a rule's unknown past, or its lack of room, is over until those changes are stored. A commit of several records had that gap before.
- An edit goes ahead too. A replica can make sense of changes from before two edits of the rules and no more, so a second edit takes along all that waits.

**What it cost.** A rule whose changes take long loses its status up to 0.3 s sooner than it did. Times and versions of rules are no longer in order across rules. A second edit of the rules within one mass change still holds up every rule.
A leader that takes over just then does not learn from the lease which of the flooded rule's keys were unwatched, and [doubts them as after a cold start](cold-start-in-a-flood-doubts-watched-keys.md). No format has changed.

**The tests.** `a_mass_change_of_one_rule_holds_up_neither_the_status_nor_the_alert_of_another`, for a mass crossing and a mass recovery, `a_rule_whose_changes_take_two_commits_has_a_status_throughout`,
`a_rule_that_has_no_status_for_a_while_keeps_its_ticket`, and those in [`commits.rs`](../../crates/protocol/src/publish/commits.rs).

On real processes, all on three cores, the longest gap in `checks/silent_flood.py` fell from 6.2 s to 0.13 s. A fourth rule got a new crossing every second while those keys fired, recovered and were forgotten, and all 50 fired within 2.2 s.
The simulator's commits seldom need splitting, so it also ran with `commit_bytes` at 3,000 for 1,500 seeds, and at 30,000 for 100 crowded ones. One seed failed for that, since so small a commit could not keep up with its keys.
`checks/groups.py --seed 5401`, run once more, had a status in any 3 s, kept every deadline of the stream, and lost no leader without a fault. [One resolution was late](mass-change-is-slow-to-store.md) at Alertmanager.
`storm.py`, `firing_flood.py` and `flood_failovers.py` kept all their promises.

**How it was attacked.** On real processes with `commit_bytes` at 1,500, thousands of keys fired and then recovered, while the rule or the fleet was edited or the leader was killed. Every key was paged and resolved.
The 121 saved plans that have customers and no narrow line or known failure pass with that bound too. From reading, the API, the metrics, the dashboard and a standby at 010f926 give no status for a rule that the lease leaves out.
A fresh event stream [did give one](fresh-stream-begins-with-an-old-safe.md).
