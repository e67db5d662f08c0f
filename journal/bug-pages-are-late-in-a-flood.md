# Other rules' pages are late if the leader is lost in a flood

**Open.** It is what [the fix for floods](bug-firing-flood-delays-other-pages.md) leaves. No fix has been tried.

**How it shows.** Six waves of 25,000 made-up hosts fired one rule, 5 s apart, and in every other wave the leader was killed or paused. Three coordinators, etcd and the receiver shared four cores of a busy machine.
Another rule's page then took 3 s in the second wave, 5 to 8 s in the fourth and 9 to 11 s in the sixth, in three runs. In the run that measured it, each was decided within 1.2 s. None of those pages was lost or out of order, and no epoch went back.

With no failover the webhook had every such page within 2.5 s. Alertmanager had them up to 1.1 s after the webhook, and in each of two runs one came after 3.1 or 3.5 s.

**The cause.** From reading: a new leader loads the whole checkpoint, and takes in all the changes since in one turn, before any page leaves. Both grow with the flood. And before each request to Alertmanager that has news, every alert is ranked.

**What could fix it.** A checkpoint for each rule, and slices for the changes that a new leader finds. Alertmanager's ranking could be done rule by rule.

**The test.** `python3 checks/flood_failovers.py NEW_FOLDER` is expected to fail, and so at times is the same with `--keep-leader`.
