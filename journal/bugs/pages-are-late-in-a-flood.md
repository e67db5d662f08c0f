# Other rules' pages were late if the leader was lost in a flood

**Fixed** by [the pager's cells](../pager-cells.md). A takeover loads nothing, also after a restore. The test is `a_new_leader_pages_a_new_key_at_once_whatever_waits_of_its_rule`.

The rest of this page describes the bug as it stood at `b222729a`.

It is what [the fix for floods](firing-flood-delays-other-pages.md) left.

Found by a reviewer who tried to break the fix for [a flood that delays other pages](firing-flood-delays-other-pages.md).

**How it showed.** Six waves of 25,000 made-up hosts fired one rule, 5 s apart, and in every other wave the leader was killed or paused. Three coordinators, etcd and the receiver shared four cores of a busy machine.
Another rule's page then took 3 s in the second wave, 5 to 8 s in the fourth and 9 to 11 s in the sixth, in three runs. In the run that measured it, each was decided within 1.2 s. None of those pages was lost or out of order, and no epoch went back.

With no failover the webhook had every such page within 2.5 s. Alertmanager had them up to 1.1 s after the webhook, and in each of two runs one came after 3.1 or 3.5 s.

**The cause.** A new leader loaded the whole checkpoint, and took in all the changes since in one turn, before any page left. Both grow with the flood. Before each request to Alertmanager that had news, every alert was ranked.
And Alertmanager's list of what fires was read and compared in one turn of the task that sends all pages.

**The fix.** A takeover has two parts. The rules with the most alerts, pages or changes are *crowded*, and a checkpoint begins with a copy of itself that leaves them out.
A new leader reads only that head, and pages for the other rules. Meanwhile it takes over the crowded ones on another thread, with the same code, and then joins the two.
While a crowded rule is ranked for Alertmanager, the other rules' alerts are sent by themselves. The list is read on another thread, and compared in slices.
On the same four cores, the slowest page of the case above took 9.4 s before, and 1.6 s after.

**What it cost.** A large checkpoint has a new field, `head`, with up to 2,000 alerts and pages. An earlier release ignores it, and finds everything where it was.
During a flood Alertmanager gets about one more request a second. Tickets are looked for only once the crowded rules have been taken over.

**What is left.** No page leaves before a checkpoint is saved if the store has gone backward, the receivers have changed, or an earlier release led last. In a flood, that takes as long as it did.
There was no time to try a fix. `another_rule_pages_after_a_restore_before_a_flood_has_been_saved_again` is expected to fail.

**The test.** `a_new_leader_pages_for_other_rules_before_it_has_taken_over_a_flood`, `a_new_leader_pages_for_another_rule_while_it_waits_for_a_floods_checkpoint` and `another_rules_alert_reaches_alertmanager_while_a_flood_is_being_ranked`.
`python3 checks/flood_failovers.py NEW_FOLDER` is the whole case.

**Review.** The same waves were sent with a real Alertmanager, and the leader paused in every other one. Each other rule's page came once, within 1.4 s at both receivers, and no epoch went back in 18,000 pages.

**Review.** With etcd and a real Alertmanager, 6,000 keys fired and recovered in waves while four other rules flapped. Leaders were killed 24 to 28 times a run, up to three in a row within 0.4 s of their claims.
Of 45,000 pages a run, none was lost or out of order, every repeat had its `id`, and no epoch went back. Both receivers ended up holding just what fired.
With 16,000 keys and a slow webhook, the rule went past its 50,000 waiting pages and outdated ones were dropped, as the reference says. The rest held.
`flood_failovers.py` has the same load and limit as before, and now fails on a late page. The test of a flood's ranking now skips requests that have no alert but the watchdog, and asks the same of the others.
