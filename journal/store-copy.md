# Copying a store, and reading its first format

**The problem.** Going from one coordinator to three began on an empty store. The history was lost, and [an open page was stranded](bugs/one-to-three-strands-webhook-page.md). A store of `25d0f9c` was refused outright.

**The copy** takes the records and the notes byte for byte, and appends them under the usual condition on the head, up to 100 in a transaction.
A copy that is interrupted leaves a prefix of the log, which the next run goes on from. Any other head is refused, so the command cannot overwrite a store, nor put old notes under a leader that has started.

| Option | Why not |
|---|---|
| Restate the content in one claim, as a leader does for a store that went backward | It carries no history and no notes |
| Write the head last | Coordinators follow the records and not the head, so it would hide nothing from one that was started too early |
| Have a coordinator copy by itself when it has both `--data` and an empty etcd | A wiped etcd would then silently get a store from before the move |

**The first format** was to be migrated by that command. It is converted as it is read instead, which takes the same decoder. That also covers a store that is already in etcd, and needs no step from the operator.
It had no states of alerts, so an alert fires if its last certain status did. Its `for` belonged to the pager, so an alert that was still waiting then pages early, which is the side that hides no incident.
Its one note holds the pages, and differs from the next form only in how an outbox is written.
