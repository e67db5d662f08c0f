//! A replica's copy of the store. It only ever moves forward, whatever the store does.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Context;
use safezone_protocol::store::{Rules, Stored};
use safezone_rules::RuleSet;
use tokio::sync::watch;

use super::history::{History, Published, Retention};
use super::record::{Packed, Record, Stamp};
use crate::json::Config;

/// The copy, for its readers and for those who feed it.
#[derive(Clone)]
pub struct SharedCopy {
    pub whole: watch::Sender<LocalCopy>,
    /// Apart from the whole, so that the protocol never waits for its lock.
    pub stored: watch::Sender<Stored>,
}

impl SharedCopy {
    /// The copy of an empty store.
    pub fn new(seed: Stored, retention: Retention) -> Self {
        let whole = LocalCopy {
            stamp: Stamp::default(),
            stored: seed.clone(),
            statuses: BTreeMap::new(),
            history: History::default(),
            sources: Sources::default(),
            retention,
        };
        Self { whole: watch::Sender::new(whole), stored: watch::Sender::new(seed) }
    }

    pub fn stamp(&self) -> Stamp {
        self.whole.borrow().stamp
    }

    /// Takes in all of the store's records from the copy's last up to the store's head, or fails and takes none.
    pub fn take_in(&self, records: Vec<Packed>) -> anyhow::Result<()> {
        let unpack =
            |packed: Packed| packed.unpack().map(|(record, bytes)| Arrival { record, packed, bytes });
        let arrivals = records.into_iter().map(unpack).collect::<Result<_, _>>()?;
        let mut outcome = Ok(());
        self.whole.send_if_modified(|copy| {
            let before = copy.stamp;
            outcome = copy.apply(arrivals);
            if copy.stamp != before {
                self.stored.send_replace(copy.stored.clone());
            }
            copy.stamp != before
        });
        outcome
    }
}

/// A record, unpacked before the copy is locked.
struct Arrival {
    record: Record,
    packed: Packed,
    bytes: usize,
}

/// The records that hold what is in force.
#[derive(Debug, Default)]
struct Sources {
    rules: Stamp,
    fleet: Stamp,
    marks: Stamp,
    alerts: Vec<Stamp>,
}

/// What the records add up to.
#[derive(Debug)]
pub struct LocalCopy {
    /// The last record.
    pub stamp: Stamp,
    pub stored: Stored,
    /// Each running rule's last change.
    pub statuses: BTreeMap<String, Arc<Published>>,
    pub history: History,
    sources: Sources,
    retention: Retention,
}

impl LocalCopy {
    fn apply(&mut self, mut arrivals: Vec<Arrival>) -> anyhow::Result<()> {
        arrivals.retain(|arrival| arrival.record.stamp > self.stamp);
        if arrivals.is_empty() {
            return Ok(());
        }
        let config = arrivals.iter().rev().find_map(|arrival| arrival.record.config.as_ref());
        if let Some(config) = config {
            let rules = self.compile(config)?;
            self.forget_redefined(&rules.set);
            self.stored.rules = rules;
        }
        arrivals.into_iter().for_each(|arrival| self.push(arrival));
        let running = self.stored.rules.set.rules();
        self.statuses.retain(|name, _| running.iter().any(|rule| rule.name == *name));
        let in_force = [self.stamp, self.sources.rules, self.sources.fleet, self.sources.marks];
        let statuses = self.statuses.values().map(|published| published.stamp);
        self.history.trim(
            self.retention,
            statuses.chain(in_force).chain(self.sources.alerts.iter().copied()).collect(),
        );
        Ok(())
    }

    fn compile(&self, config: &Config) -> anyhow::Result<Rules> {
        let running = &self.stored.rules.set;
        if running.source() == config.source {
            return Ok(Rules { version: config.version, set: running.clone() });
        }
        let set = RuleSet::parse(&config.source).with_context(|| {
            format!("this release cannot read stored configuration {}; upgrade it", config.version)
        })?;
        Ok(Rules { version: config.version, set: Arc::new(set) })
    }

    /// A status says nothing about a rule that has since been given another meaning.
    fn forget_redefined(&mut self, next: &RuleSet) {
        for rule in self.stored.rules.set.rules() {
            if next.rules().iter().all(|next| next.fingerprint != rule.fingerprint) {
                self.statuses.remove(&rule.name);
            }
        }
    }

    fn push(&mut self, Arrival { mut record, packed, bytes }: Arrival) {
        let stamp = record.stamp;
        if record.config.is_some() {
            self.sources.rules = stamp;
        }
        if let Some(fleet) = record.fleet.take() {
            (self.stored.fleet, self.sources.fleet) = (fleet, stamp);
        }
        if let Some(marks) = record.marks.take() {
            (self.stored.marks, self.sources.marks) = (marks, stamp);
        }
        if stamp.term != self.stamp.term {
            self.stored.alerts = Arc::default();
            self.sources.alerts.clear();
        }
        if !record.alerts.is_empty() {
            self.sources.alerts.push(stamp);
        }
        self.stored.update_alerts(std::mem::take(&mut record.alerts));
        for published in self.history.push(record, &packed, bytes) {
            if published.change.group.is_empty() {
                self.statuses.insert(published.change.rule.clone(), published.clone());
            }
        }
        self.stamp = stamp;
        self.stored.term = stamp.term;
        self.stored.leader = Some(stamp.author);
        self.stored.epoch = self.history.epoch();
    }
}
