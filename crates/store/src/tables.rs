//! Tables in the log.
//!
//! A table's rows are stored in shards, each named by its digest. They go first, a few to a record. A **manifest** then lists
//! the shards of every table, and so makes an edit of any size take effect at once. One row's edit writes one shard.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use safezone_protocol::Term;
use safezone_rules::table::{Shard, Table, Tables};

use crate::record::{Manifest, Record, Stamp};

/// What a copy knows of the shards.
#[derive(Clone, Debug, Default)]
pub(crate) struct StoredShards {
    /// Those of its tables, and those that wait for a manifest.
    by_digest: BTreeMap<u64, Held>,
    manifest_record: Stamp,
    /// Whether the last manifest lists a shard that the copy lacks, which is then left with earlier tables.
    is_behind: bool,
}

/// A shard, and the records that have it.
#[derive(Clone, Debug)]
struct Held {
    shard: Arc<Shard>,
    /// The last from before the last manifest, if the store is known to have one. A replica that starts needs it there.
    listed: Option<Stamp>,
    /// The last since.
    staged: Option<Stamp>,
}

impl Held {
    fn new(shard: Arc<Shard>) -> Self {
        Self { shard, listed: None, staged: None }
    }
}

impl StoredShards {
    pub fn of_seed(tables: &Tables) -> Self {
        Self {
            by_digest: tables.shards().map(|it| (it.digest(), Held::new(it.clone()))).collect(),
            ..Self::default()
        }
    }

    pub fn is_behind(&self) -> bool {
        self.is_behind
    }

    /// The records without which a replica that starts would get some table wrong.
    pub fn needed(&self) -> impl Iterator<Item = Stamp> {
        self.by_digest
            .values()
            .flat_map(|held| [held.listed, held.staged])
            .flatten()
            .chain([self.manifest_record])
    }

    /// Whether the store has every shard, given the last term that was claimed from a store that had lost records.
    pub fn are_all_stored(&self, mended_in: Term) -> bool {
        self.by_digest.values().all(|held| held.listed.is_some_and(|stamp| stamp.term >= mended_in))
    }

    pub fn apply(&mut self, record: &mut Record, tables: &mut Tables) {
        for shard in record.shards.drain(..) {
            self.by_digest.entry(shard.digest()).or_insert(Held::new(shard)).staged = Some(record.stamp);
        }
        let Some(manifest) = record.manifest.take() else { return };
        let listed = BTreeSet::from_iter(manifest.tables.iter().flat_map(|table| &table.shards).copied());
        let next = self.resolve(manifest, tables);
        (self.manifest_record, self.is_behind) = (record.stamp, next.is_none());
        *tables = next.unwrap_or_else(|| tables.clone());
        let in_use = BTreeSet::from_iter(tables.shards().map(|shard| shard.digest()));
        self.by_digest.retain(|digest, held| {
            // If the leader's tables lack it, its record may be one that the store has lost.
            held.listed = held.staged.take().or(held.listed).filter(|_| listed.contains(digest));
            listed.contains(digest) || in_use.contains(digest)
        });
    }

    /// A table that has not changed stays the very one that it was.
    fn resolve(&self, manifest: Manifest, before: &Tables) -> Option<Tables> {
        let mut by_name = BTreeMap::new();
        for listed in manifest.tables {
            let shards = listed.shards.iter().map(|digest| Some(self.by_digest.get(digest)?.shard.clone()));
            let table = Table::from_parts(listed.columns, shards.collect::<Option<_>>()?)?;
            let same = before.get(&listed.name).filter(|old| ***old == table).cloned();
            by_name.insert(listed.name, same.unwrap_or_else(|| Arc::new(table)));
        }
        Some(Tables { version: manifest.version, by_name: Arc::new(by_name) })
    }
}
