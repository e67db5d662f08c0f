# What a site keeps of the past

Three faults had one root: a site tied what it knew to a rule's fingerprint or to a fixed schedule, and not to the sums themselves.

## Groups on demand

A table of groups is a copy of every key's sums, so a rule with a long `for` had one only at heartbeats. After a site's return, the leader could not cut
that rule for up to 9 s.

| Option | Why not, or why |
|---|---|
| Seal every rule's groups at every beat | Six times the copies, all day, for a query that is rare. It would still leave a wait of up to 1.5 s |
| Work a past table out again from the panes | A second way to make a table, which would have to undo admissions and sweeps too |
| The site tells its driver of each query, and the driver tells the window | One more output, and a list of ticks in the window to keep in step with it |
| **The window asks the site as it seals** | `Site::wants_groups` is true where the rule is judged or a query is waiting. The window loses its own copy of the schedule |

The price is that a query must arrive before its tick is sealed. One that is later is answered as of no use, and must be asked again.

The backtest seals ticks before any protocol has seen the ones before them, so it cannot ask. It seals groups at every fifth tick, and takes away those that the site
did not want. Its blocks went from 15 ticks to 5, so that it holds no more tables than before. Until then it had never told its windows of a shorter beat.

## One history

`History` kept sealed ticks, and `Snapshots` kept each keyed rule's tables, which had been taken out of those very ticks. Now a table stays in its tick until no
leader can ask for it, and one function finds a rule in a tick for both kinds. A table between two beats is kept for 32 ticks, as plain sums are, where it had 45.

That function went by the fingerprint, so after an edit of a limit or a wait every past tick was "filling". Now it goes by the rule's name and what the sums depend on.
The wrong answer had been hiding another: with the past at hand, seed 74 showed a leader resolving a firing group because its `for` had been edited.

## Silent keys

`count()` below 1 fires for a key with no record in the window. An edit began a new table and filled it from the window's records, so the key was gone and its page resolved.
A start without a checkpoint did the same.

| Option | Why not, or why |
|---|---|
| Keep the log for `forget_after` | An hour by default, where the log has a quarter of that. It would be four times the disk for a few names |
| Read the log back, and be UNCERTAIN where it ends | Right, but nearly every edit would then cost three quarters of an hour |
| Hand every key on, whatever the edit | `where = "host != 'old'"` would page for the very host that it leaves out |
| **Hand the keys on if the same records count, and otherwise read the log** | The usual edit costs nothing. The rule is UNCERTAIN only if there was a silent key and the log is too short, or the checkpoint is lost |

The doubt is one tick for each table: keys whose last record is no later may be missing. It is saved, and passes through further edits. It could not be one of the window's
gaps, since those would also hold a new rule UNCERTAIN for an hour, though it never promised to know older keys. It goes at the end of the checkpoint, under the same version:
a new version would have made the upgrade itself a lost checkpoint at every site.

Lost input is a doubt for `forget_after` too. I first left that out, as it means an hour of UNCERTAIN for such a rule whenever one disk in the fleet is replaced. But the simulator showed
SAFE for a customer whose only records were on the lost disk, and a wrong answer is worse. An operator who minds the hour can lower `forget_after`, which ends the doubt sooner.
