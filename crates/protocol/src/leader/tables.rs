//! An edit of the tables on its way to the store, and from there to the monitors.

use std::collections::BTreeSet;
use std::sync::Arc;

use safezone_rules::table::{Limits, Shard, Tables};

use super::Leader;
use super::rules::{Monitored, RunningRule};
use crate::Now;
use crate::monitor::{Monitor, Prover};
use crate::store::Stored;
use crate::timing::PROMISE_MS;

/// A commit takes shards until it has this many bytes of them, so that no status waits long behind a large table.
const COMMIT_BYTES: usize = 96 << 10;

/// The tables that are in force, and those that are to be.
#[derive(Clone, Debug)]
pub(super) struct TableEdits {
    pub running: Tables,
    /// See [`crate::Work::rows`].
    pub listed_rows: usize,
    /// The latest that were asked for, unless they are being written.
    wanted: Option<Tables>,
    /// With the shards that have yet to be sent.
    writing: Option<(Tables, Vec<Arc<Shard>>)>,
}

impl TableEdits {
    pub fn new(stored: &Stored) -> Self {
        Self { running: stored.tables.clone(), listed_rows: 0, wanted: None, writing: None }
    }

    /// The store may lack some shards, so all are written again.
    pub fn restate(&mut self) {
        self.writing = Some((self.running.clone(), self.running.shards().cloned().collect()));
    }

    /// What the next commit should hold. The last must be stored.
    fn next(&mut self) -> Option<(Vec<Arc<Shard>>, Option<Tables>)> {
        if let Some(tables) = self.wanted.take_if(|_| self.writing.is_none()) {
            let mut known = BTreeSet::from_iter(self.running.shards().map(|shard| shard.digest()));
            let shards = tables.shards().filter(|shard| known.insert(shard.digest())).cloned().collect();
            self.writing = Some((tables, shards));
        }
        let (_, unsent) = self.writing.as_mut()?;
        let (mut shards, mut bytes) = (Vec::new(), 0);
        while bytes < COMMIT_BYTES
            && let Some(shard) = unsent.pop()
        {
            bytes += shard.text().len();
            shards.push(shard);
        }
        Some((shards, self.writing.take_if(|(_, unsent)| unsent.is_empty()).map(|(tables, _)| tables)))
    }
}

impl Leader {
    pub fn apply_tables(&mut self, tables: Tables) {
        self.tables.wanted = Some(tables);
    }

    /// Any other edit goes first, and no commit has both.
    ///
    /// A monitor that starts looks back at ticks from before the edit, and must not judge those by the new limits. So the edit
    /// waits for it, and its watermarks tell the next leader how far this one has judged.
    pub(super) fn release_tables(&mut self, now: Now) {
        let looks_back = |monitor: &Monitor<dyn Prover>| {
            monitor.rule().has_own_limits()
                && monitor.rule().for_ms > 0
                && monitor.starting_since_ms().is_some_and(|ms| now.steady_ms < ms + PROMISE_MS)
        };
        if self.tables.wanted.is_some() && self.monitored().any(|it| looks_back(it.monitor())) {
            return;
        }
        if !self.publisher.has_edit()
            && let Some((shards, tables)) = self.tables.next()
        {
            self.publisher.set_tables(shards, tables);
        }
    }

    /// The store holds these tables.
    pub(super) fn follow_tables(&mut self, now: Now, tables: Tables) {
        self.recall(now);
        for running in self.running.iter_mut().filter(|running| running.rule.table.is_some()) {
            let limits = Limits::new(running.rule.clone(), &tables);
            if !limits.has_table_of(&Limits::new(running.rule.clone(), &self.tables.running)) {
                running.lister.iter_mut().for_each(|lister| lister.follow(limits.clone(), now.tick()));
            }
            for monitored in &mut running.monitored {
                let scope = &self.scopes[monitored.scope];
                monitored.monitor_mut().follow_limits(now, limits.clone(), scope);
            }
        }
        self.tables.running = tables;
    }

    /// Goes through a slice of the tables' rows, for the rules that have waited longest, and hands out what is ready.
    pub(super) fn list_limits(&mut self, now: Now) {
        let mut due = Vec::from_iter(self.running.iter_mut().filter_map(
            |RunningRule { lister, monitored, .. }| {
                let lister = lister.as_mut()?;
                let lacking = monitored.iter().find_map(|it| it.keyed()?.monitor.lacking_edition());
                Some((lister.begin(lacking)?, lister))
            },
        ));
        due.sort_by_key(|(_, lister)| lister.behind_since());
        let (each, mut rows) = (self.bounds.changes_per_step.max(1), 0);
        due.retain(|(left, _)| {
            let has_room = rows < each.saturating_mul(self.bounds.lanes.max(1));
            rows += each.min(*left);
            has_room
        });
        let listed = self.workers.for_statements(rows).map(due, |(_, lister)| lister.go_on(each));
        self.tables.listed_rows += listed.into_iter().sum::<usize>();
        for RunningRule { lister, monitored, .. } in &mut self.running {
            let Some(lister) = lister else { continue };
            let keyed = monitored.iter_mut().filter_map(Monitored::keyed_mut);
            keyed.for_each(|it| it.monitor.follow_lister(now, lister));
        }
    }
}
