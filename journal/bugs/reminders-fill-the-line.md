# Sites repeated their reminders until a narrow line was full, and leader after leader was replaced

**Fixed.**

Found by a sweep of the simulator.

**How it showed.** Many keys fired under a rule with `keep_firing_for`, `recover_at` or a short `for`, and the line into each coordinator carried 0.3 to 0.6 Mbit/s. After one takeover, a new leader called healthy sites missing
(seeds 923000772 and 950048896). Or it lost touch with the others and was replaced, as were the next ten, and the rule had no status for over 10 s (seeds 951001404 and 961002070).
This had been put down to [the names in new streams](state-outgrows-the-line.md). A count of the bytes showed that those were a few percent.

**Cause.** A site lists up to 2 KB of firing alerts for a new leader, in case the store has lost them. It did so in every report until that leader had given it a new reminder, which it does only after its first commit.
So each probe, each repeat on every route and each answer to a candidate took 2 KB in place of some 50 bytes. The late answers drew more probes, and the coordinators' pings were lost among them.

**Fix.** Every order says through which epoch its sender's store is intact. A site lists its alerts only for a leader or candidate that may lack the reminder's epoch. An order that does not say,
as one that has passed through a standby of the last release, counts as lacking it.

**Cost.** Orders have a new field in wire version 6, of a few bits once a link has carried it. After a store has really lost that epoch, or while a leader has yet to judge every rule since a cold start, sites still repeat their lists.

**Tests.** The story `a_takeover_on_an_intact_store_is_sent_no_reminders`, and the plans `reminders-fill-the-line`, `reminders-fill-the-line-beside-a-clone`, `restart-on-a-narrow-line-misses-sites` and `923000772`.
The four plans fail without the fix. The stories of restored stores in `hand_overs.rs` show that the list still comes when it is needed.

**How it was attacked.** On real processes, alerts that were short of `recover_at` went on firing through 32 starts in a row on an empty store, and earlier cases of restored and emptied stores still hold.
Reading found no leader that wrongly believes its store intact: its first claimed order already leaves out every gap, and a site goes by the least that a term's orders say.
