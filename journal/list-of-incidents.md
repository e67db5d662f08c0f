# Where the list of incidents comes from

`GET /v1/incidents` must give the same ids, starts and ends on every replica, also on one that started after old records were deleted.

**An open incident is read from its alert's state**, which checkpoints already keep whole. The list is made when it is asked for, from a snapshot that needs no lock. An index by id would make pages cheaper,
and would cost every change of a storm one more insertion on every replica. Storms have a deadline, and lists have none.

**An end is written down, and never worked out by a replica.** Most are changes. An incident that is replaced, or loses its rule, has no such change, so the writer adds a row to the record that drops it from the state.
The first plan was to let replicas notice a new id. But a record survives a sweep if any one of its changes is in force, so a replica can read an old opening, miss its end, and date that end at the next incident's start.

**Ended incidents have bounds of their own**, as large as the history's. A cut and the marks of 800 sites take tens of kilobytes, so sites that come and go would push them out of the history within hours.

**`value` is the opening value.** The last value of an ended incident is its recovery's, which tells nobody anything. The publisher fills it in together with the id, so the kernel knows of neither.

## Resuming a stream by its ids

A fresh stream begins with the statuses in force, whose last id may be far behind the store. A standard `EventSource` cannot read `Safezone-Current-Through`, resumed from that id, and was told of incidents that were over.
A lone `id:` line now follows those statuses if it is later. A client that is cut off in the middle of them still resumes from an old id: each event's id must be its epoch.
