//! A replica's copy of the store. It only ever moves forward, whatever the store does.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem::take;
use std::sync::Arc;

use anyhow::Context;
use foldhash::HashSet;
use safezone_protocol::store::{Inheritance, Rules, Stored};
use safezone_protocol::{Epoch, FleetId, Status, Term, Workers};
use safezone_rules::RuleSet;

use crate::Published;
use crate::checkpoints::Checkpoints;
use crate::history::{History, Retention};
use crate::incidents::{EndedIncidents, Incidents};
use crate::json::{Config, Edit, Subject};
use crate::record::{CheckpointPart, Epochs, Packed, Record, Stamp};
use crate::statuses::Statuses;
use crate::succession::Succession;
use crate::tables::StoredShards;

/// How many edits of the rules are kept, and how many of the fleet.
const EDITS_MAX: usize = 1000;

/// For how many terms a copy remembers its last record.
const REMEMBERED_TERMS: usize = 64;

/// Records that are ready to be taken in. Unpacking and compiling can take long, and need no lock on a copy.
pub struct Unpacked {
    records: Vec<Record>,
    /// The last rules among them. No others will ever run.
    rules: Option<Rules>,
}

impl Unpacked {
    /// Reads all of these records, or fails. Rules that equal the `running` ones are not compiled again.
    pub fn new<'a>(
        packed: impl IntoIterator<Item = &'a Packed>,
        running: &Arc<RuleSet>,
    ) -> anyhow::Result<Self> {
        Self::of(packed.into_iter().map(Packed::unpack).collect::<Result<_, _>>()?, running)
    }

    /// The same for records that have been read.
    pub fn of(records: Vec<Record>, running: &Arc<RuleSet>) -> anyhow::Result<Self> {
        let config = records.iter().rev().find_map(|record| record.config.as_ref());
        let rules = config.map(|config| compile(config, running)).transpose()?;
        Ok(Self { records, rules })
    }
}

fn compile(config: &Config, running: &Arc<RuleSet>) -> anyhow::Result<Rules> {
    if running.source() == config.source {
        return Ok(Rules { version: config.version, set: running.clone() });
    }
    let set = RuleSet::parse(&config.source).with_context(|| {
        format!("this release cannot read stored configuration {}; upgrade it", config.version)
    })?;
    Ok(Rules { version: config.version, set: Arc::new(set.deciding()) })
}

/// What the records add up to.
#[derive(Clone, Debug)]
pub struct LocalCopy {
    /// The last record.
    pub stamp: Stamp,
    /// What the protocol goes by.
    pub stored: Stored,
    /// The last term that was claimed from a store that lacked a record or a term.
    pub mended_in: Term,
    /// The changes that are in force.
    pub statuses: Statuses,
    /// The recent changes.
    pub history: History,
    ended_incidents: EndedIncidents,
    /// By version: the running configuration and those that retained changes name, each with its record.
    configs: BTreeMap<u64, (Stamp, Config)>,
    /// Oldest first, each with its record.
    edits: BTreeMap<Subject, VecDeque<(Stamp, Edit)>>,
    /// The same for calls that changed nothing. A script may make any number of those, and they push out no edit.
    idle_calls: VecDeque<(Stamp, Edit)>,
    checkpoints: Checkpoints,
    pub(crate) shards: StoredShards,
    pub(crate) succession: Succession,
    /// Its last record of each recent term.
    term_ends: BTreeMap<Term, Stamp>,
    fleet_record: Stamp,
    lineage_record: Stamp,
    marks_record: Stamp,
    last_sums_record: Stamp,
    /// How much history it keeps.
    pub retention: Retention,
    workers: Workers,
}

impl LocalCopy {
    /// The copy of an empty store, for which `seed` stands in.
    pub fn new(seed: Stored, retention: Retention) -> Self {
        Self {
            stamp: Stamp::default(),
            shards: StoredShards::of_seed(&seed.tables),
            stored: seed,
            mended_in: Term::default(),
            statuses: Statuses::default(),
            history: History::default(),
            ended_incidents: EndedIncidents::default(),
            configs: BTreeMap::new(),
            edits: BTreeMap::new(),
            idle_calls: VecDeque::new(),
            checkpoints: Checkpoints::default(),
            succession: Succession::default(),
            term_ends: BTreeMap::new(),
            fleet_record: Stamp::default(),
            lineage_record: Stamp::default(),
            marks_record: Stamp::default(),
            last_sums_record: Stamp::default(),
            retention,
            workers: Workers::default(),
        }
    }

    /// Has these take in the states and the changes of a storm side by side.
    #[must_use]
    pub fn with_workers(self, workers: Workers) -> Self {
        Self { workers, ..self }
    }

    /// Takes in all of the store's records from the copy's last up to the store's head. Says whether any was new.
    pub fn take_in(&mut self, Unpacked { mut records, rules }: Unpacked) -> bool {
        records.retain(|record| record.stamp > self.stamp);
        if let Some(rules) = rules.filter(|_| records.iter().any(|record| record.config.is_some())) {
            self.stored.rules = rules;
        }
        if records.is_empty() {
            return false;
        }
        let workers = self.workers.for_statements(records.iter().map(|record| record.alerts.len()).sum());
        let (whole, lasting) = Checkpoints::last_among(&records).unzip();
        let whole = whole.unwrap_or_default();
        // A start must not build up the tables of storms that are long over.
        for record in &mut records[..whole.start] {
            (record.alerts, record.checkpoint) = Default::default();
        }
        let (states, in_force) = self.checkpoints.take_out(&mut records);
        let (mut checkpoints, mut alerts) = (take(&mut self.checkpoints), take(&mut self.stored.alerts));
        let apply_the_rest = || {
            for (place, (record, in_force)) in records.into_iter().zip(in_force).enumerate() {
                in_force.iter().for_each(|in_force| self.statuses.keep_only(in_force));
                self.apply(record, lasting.as_ref().filter(|_| place < whole.end));
            }
            self.statuses.settle();
        };
        workers.0(vec![Box::new(|| checkpoints.apply(states, &mut alerts)), Box::new(apply_the_rest)]);
        (self.checkpoints, self.stored.alerts) = (checkpoints, alerts);
        self.succession.end_loading();
        true
    }

    /// Whether it may hold other statuses than the leader's. It serves nothing until it has been [realigned](Self::realign).
    pub fn is_astray(&self) -> bool {
        self.succession.is_astray() || self.shards.is_behind()
    }

    /// An empty copy, to read the store afresh into.
    pub fn blank(&self) -> Self {
        Self::new(Stored::new(self.stored.rules.clone(), self.stored.fleet.clone()), self.retention)
    }

    /// Takes its alerts from a copy that has read the store afresh, if that has reached the same record.
    pub fn realign(&mut self, fresh: &Self) {
        if fresh.stamp == self.stamp && !fresh.is_astray() {
            (self.statuses, self.succession) = (fresh.statuses.clone(), fresh.succession);
            (self.stored.alerts, self.checkpoints) = (fresh.stored.alerts.clone(), fresh.checkpoints.clone());
            (self.stored.tables, self.shards) = (fresh.stored.tables.clone(), fresh.shards.clone());
            self.ended_incidents = fresh.ended_incidents.clone();
        }
    }

    /// The changes of keys that a new leader need not restate. None if it must restate them all.
    pub(crate) fn inheritance(&self) -> Option<Arc<dyn Inheritance>> {
        let lasting = self.statuses.lasting(self.succession.restated_in, &self.stored.alerts);
        Some(Arc::new(lasting.filter(|_| !self.is_astray())?))
    }

    /// The change with this epoch, if it is recent or still in force.
    pub fn change(&self, epoch: Epoch) -> Option<&Published> {
        self.history.change(epoch).or_else(|| self.statuses.all().find(|last| last.epoch() == epoch))
    }

    /// The same, if it is in the history. That takes no search.
    pub fn recent_change(&self, epoch: Epoch) -> Option<&Published> {
        self.history.change(epoch)
    }

    /// A rule's own last change, under any leader.
    pub fn last_of_rule(&self, rule: &str) -> Option<&Published> {
        self.statuses.of_rule(rule)
    }

    /// The changes that a client may be given as the latest. One of an earlier term is among them only if it is not SAFE,
    /// and the store is known to have lost none that came after it. A term's first commit says whether it is.
    pub fn in_force(&self) -> impl Iterator<Item = &Published> {
        let term = self.stored.term;
        let whole_since = if self.stored.epoch.term() >= term { self.succession.restated_in } else { term };
        self.statuses.notable().filter(move |last| {
            last.stamp().term
                >= if matches!(last.like().status, Status::Safe(_)) { term } else { whole_since }
        })
    }

    /// Of the recent changes, and then of the older ones that are still in force, those that are wanted.
    pub fn newest_first(
        &self,
        is_wanted: impl Fn(&Published) -> bool + Copy,
    ) -> impl Iterator<Item = &Published> {
        let older = std::iter::once_with(move || {
            let oldest = self.history.held_after(Epoch(0)).next().map(Published::epoch);
            let is_older = |last: &&Published| oldest.is_none_or(|oldest| last.epoch() < oldest);
            let mut older =
                Vec::from_iter(self.statuses.all().filter(is_older).filter(|last| is_wanted(last)));
            older.sort_by_cached_key(|last| std::cmp::Reverse(last.epoch()));
            older
        });
        self.history.newest_first().filter(move |past| is_wanted(past)).chain(older.flatten())
    }

    /// The retained changes after `cursor`, oldest first. If the history has lost some, those that are still in force or
    /// wait for the pager are here. After a storm it takes long to gather those, which needs no lock on the copy.
    pub fn retained_after(&self, cursor: Epoch) -> impl Iterator<Item = Published> + use<> {
        let has_gap = self.history.lacks_any_after(cursor);
        let is_later = move |past: &&Published| past.epoch() > cursor;
        let mut changes = Vec::from_iter(self.history.kept_after(cursor).cloned());
        let statuses = has_gap.then(|| self.statuses.clone());
        let gather = move || {
            if let Some(statuses) = statuses {
                changes.extend(statuses.all().filter(is_later).cloned());
                changes.sort_by_cached_key(Published::epoch);
                changes.dedup_by_key(|past| past.epoch());
            }
            changes
        };
        std::iter::once_with(gather).flatten()
    }

    /// Its incidents. Taking them is cheap however many they are.
    pub fn incidents(&self) -> Incidents {
        Incidents { stored: self.stored.clone(), ended: self.ended_incidents.clone() }
    }

    /// A version of the configuration, if it runs or a retained change names it.
    pub fn config(&self, version: u64) -> Option<&Config> {
        self.configs.get(&version).map(|(_, config)| config)
    }

    /// The retained edits of the rules and of the fleet, newest first.
    pub fn edits(&self) -> Vec<&Edit> {
        let mut edits: Vec<_> = self.edits.values().flatten().collect();
        edits.sort_by_key(|(stamp, _)| std::cmp::Reverse(*stamp));
        edits.into_iter().map(|(_, edit)| edit).collect()
    }

    /// Those of the store's records that can be deleted.
    pub fn needless(&self, mut stamps: Vec<Stamp>) -> Vec<Stamp> {
        // A store that went backward lacks the records that made the others needless.
        if !stamps.contains(&self.stamp) {
            return Vec::new();
        }
        let needed = self.needed_records();
        stamps.retain(|stamp| *stamp < self.stamp && !needed.contains(stamp));
        stamps
    }

    /// The edit that the call with this digest made, or found to be made already.
    pub fn made_by(&self, call: u64) -> Option<&Edit> {
        let mut all = self.edits.values().flatten().chain(&self.idle_calls);
        all.find(|(_, edit)| edit.call == Some(call)).map(|(_, edit)| edit)
    }

    /// The records from which a replica that starts would get this same copy.
    fn needed_records(&self) -> HashSet<Stamp> {
        let mut needed = HashSet::from_iter([
            self.stamp,
            self.fleet_record,
            self.lineage_record,
            self.marks_record,
            self.last_sums_record,
        ]);
        needed.extend(self.retained().map(|published| published.stamp()));
        needed.extend(self.configs.values().map(|(stamp, _)| stamp));
        needed.extend(self.edits.values().flatten().chain(&self.idle_calls).map(|(stamp, _)| stamp));
        needed.extend(&self.history.paged_records);
        needed.extend(self.ended_incidents.needed());
        needed.extend(self.checkpoints.needed());
        needed.extend(self.shards.needed());
        needed
    }

    /// Its last record of the term of `head`, or of the term before that. It has taken in none between that and `head`.
    pub(crate) fn last_toward(&self, head: Stamp) -> Option<Stamp> {
        self.term_ends.range(..=head.term).next_back().map(|(_, stamp)| *stamp)
    }

    /// The part of a checkpoint that the next record of `term` should carry, if any.
    pub(crate) fn next_checkpoint_part(&self, term: Term) -> Option<CheckpointPart> {
        self.checkpoints.next_part(term, &self.stored.alerts, &self.statuses)
    }

    fn retained(&self) -> impl Iterator<Item = &Published> {
        self.history.newest_first().chain(&self.history.unread).chain(self.statuses.all())
    }

    /// A record has this `version` of a subject. Any edit that made a later one was lost with a store that the other coordinators
    /// have restored, so its repeat must be made afresh.
    fn forget_lost_edits(&mut self, subject: Subject, version: Option<u64>) {
        let Some(version) = version else { return };
        for edits in self.edits.get_mut(&subject).into_iter().chain([&mut self.idle_calls]) {
            edits.retain(|(_, edit)| edit.subject != subject || edit.version <= version);
        }
    }

    /// Takes in all of a record but its states. If it is known which changes will `last`, the others go only into the history.
    fn apply(&mut self, mut record: Record, last: Option<&Epochs>) {
        let stamp = record.stamp;
        self.succession.apply(self.stamp, &record);
        self.forget_lost_edits(Subject::Rules, record.config.as_ref().map(|it| it.version));
        self.forget_lost_edits(Subject::Fleet, record.fleet.as_ref().map(|it| it.version));
        self.forget_lost_edits(Subject::Tables, record.manifest.as_ref().map(|it| it.version));
        self.shards.apply(&mut record, &mut self.stored.tables);
        if let Some(config) = &record.config {
            self.statuses.end(config.version, std::mem::take(&mut record.ended_rules));
        }
        self.ended_incidents.take_in(&mut record, self.retention);
        self.history
            .push(&mut record)
            .filter(|published| last.is_none_or(|last| last.contains(published.epoch())))
            .for_each(|published| self.statuses.update(published, self.succession.restated_in));
        if self.history.epoch() > self.stored.epoch {
            self.history.trim(self.retention, self.stored.epoch);
        }
        if let Some(config) = record.config {
            // The outgoing version stays too: the rest of a commit that took several records may still name it.
            let mut named: BTreeSet<_> =
                self.retained().map(|published| published.like().rules_version).collect();
            named.insert(config.version.saturating_sub(1));
            self.configs.retain(|version, _| named.contains(version));
            self.configs.insert(config.version, (stamp, config));
        }
        if let Some(fleet) = record.fleet {
            (self.stored.fleet, self.fleet_record) = (fleet, stamp);
        }
        if let Some(mut lineage) = record.lineage {
            // During an upgrade, a leader of the last release may store it without one.
            if lineage.generation.fleet == FleetId(0) {
                Arc::make_mut(&mut lineage).generation = self.stored.generation().clone();
            }
            (self.stored.lineage, self.lineage_record) = (lineage, stamp);
        }
        if let Some(marks) = record.marks {
            (self.stored.marks, self.marks_record) = (marks, stamp);
        }
        if let Some(sums) = record.last_sums {
            (self.stored.last_sums, self.last_sums_record) = (sums, stamp);
        }
        if let Some(edit) = record.edit {
            let edits = if edit.changed_nothing {
                &mut self.idle_calls
            } else {
                self.edits.entry(edit.subject).or_default()
            };
            edits.push_back((stamp, edit));
            edits.drain(..edits.len().saturating_sub(EDITS_MAX));
        }
        self.term_ends.insert(stamp.term, stamp);
        if self.term_ends.len() > REMEMBERED_TERMS {
            self.term_ends.pop_first();
        }
        self.stamp = stamp;
        self.mended_in = self.mended_in.max(record.mended_in);
        self.stored.term = stamp.term;
        self.stored.leader = Some(stamp.author);
        self.stored.epoch = self.history.epoch();
    }
}
