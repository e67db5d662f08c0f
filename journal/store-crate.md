# One store for the daemon and every simulated world

The simulator, the backtest, the stories and the model check each imitated the store. No seed could reach a record, a checkpoint, a sweep or the writer's retries, and three of them imitated a replica's answers too.

The store's logic is now the crate `store`, which does no I/O. The writer is a state machine whose one request is "append this if the head is still that". The daemon carries it out on etcd or redb,
and the four worlds on `MemoryLog`. The simulator's 200 first seeds and all its saved plans passed unchanged, so the imitations had hidden no bug that those reach.

## No copy of all alerts

The states were one `Arc<BTreeMap>`. The protocol's thread always held the last version, so each record copied all of them, on every replica.

| Option | |
|---|---|
| Let nobody hold the map | The pager, the API and a candidate each need the states as of one record, for longer than a lock may be held |
| A persistent map (`rpds`) | Chosen. A clone is a pointer, and a record copies only the paths that it changes |

The statuses in force are kept in the same way.
