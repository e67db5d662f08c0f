# An edit and then a takeover can page a webhook again

**Open.** Found by [the outside check](../outside-check-of-the-ledger.md).

**How it shows.** In `checks/groups.py NEW_FOLDER --seed 7311` at `f47811d9`, a rule's limit was edited, and the leader was killed at once. Nine seconds later a webhook got an open incident's page again,
with the same labels and a new `id`. The judge counted five alerts with a page too many. [The reference](../../docs/reference/webhooks.md#what-it-can-rely-on) allows that only after a restart of every coordinator.
A receiver that knows an alert by its labels sees one incident.

**A guess, not traced.** The pager takes itself to have started cold if its checkpoint is from before this process's first term. That can also hold after coordinators have restarted one by one. The edit's restatement then pages.

**The test** is that run, whose timing varies. CI has none.
