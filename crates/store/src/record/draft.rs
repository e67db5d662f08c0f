//! Builds a record out of the protocol's types, and keeps count of its size.

use std::collections::{BTreeMap, HashMap};
use std::hash::Hash;
use std::sync::Arc;

use prost::Message;
use safezone_protocol::store::{AlertState, Fleet, HighWaterMark, Rules};
use safezone_protocol::{
    AlertId, Change, Cut, Decision, Epoch, Group, Lineage, ScopeStatus, SiteId, Status, Term, Unseen,
};
use safezone_rules::table::{Shard, Tables};

use super::columns::{AlertRuns, ChangeRun};
use super::{CheckpointPart, Packed, PackedInputs, Stamp, convert, details, schema};
use crate::ended::Ended;
use crate::json::Edit;

/// What a field's tag and length add to its message, at most.
const FRAMING_BYTES: usize = 5;

/// A record that is being written.
pub struct Draft<'a> {
    record: schema::Record,
    run: ChangeRun<'a>,
    alerts: AlertRuns<'a>,
    /// How many changes it has, and the last of them.
    last_change: Option<(usize, &'a Change)>,
    cuts: Table<schema::Cut>,
    /// Thousands of groups may share one `Arc`, and its inputs are packed only once. Holding the `Arc` keeps its
    /// address from being reused.
    cuts_by_address: HashMap<usize, (u32, Arc<Cut>)>,
    site_lists: Table<schema::SiteList>,
    bytes: usize,
}

impl<'a> Draft<'a> {
    /// An empty record that follows the change with the epoch `previous`.
    pub fn new(stamp: Stamp, previous: Epoch) -> Self {
        let record =
            schema::Record { stamp: stamp.to_string(), previous_epoch: previous.0, ..Default::default() };
        let (run, alerts, last_change, cuts, cuts_by_address, site_lists) = Default::default();
        Self { record, run, alerts, last_change, cuts, cuts_by_address, site_lists, bytes: 0 }
    }

    /// Its size so far, before compression.
    pub fn bytes(&self) -> usize {
        self.bytes + self.run.bytes() + self.alerts.bytes() + self.cuts.bytes + self.site_lists.bytes
    }

    pub fn set_rules(&mut self, rules: &Rules, ended_rules: Vec<String>) {
        let config =
            schema::Config { version: rules.version, source: rules.set.source().into(), ended_rules };
        self.record.config = Some(self.count(config));
    }

    pub fn set_fleet(&mut self, fleet: &Fleet) {
        self.record.fleet = Some(self.count(fleet.into()));
    }

    pub fn push_shard(&mut self, shard: &Shard) {
        let text = self.count(shard.text().to_owned());
        self.record.shards.push(text);
    }

    pub fn set_tables(&mut self, tables: &Tables) {
        let listed = tables.by_name.iter().map(|(name, table)| schema::Table {
            name: name.clone(),
            columns: table.columns().to_vec(),
            shards: table.shards().iter().map(|shard| shard.digest()).collect(),
        });
        self.record.manifest =
            Some(self.count(schema::Manifest { version: tables.version, tables: listed.collect() }));
    }

    pub fn set_lineage(&mut self, lineage: &Lineage) {
        self.record.lineage = Some(self.count(lineage.into()));
    }

    pub fn set_mended_in(&mut self, term: Term) {
        self.record.mended_in_term = term.0;
    }

    pub fn set_restated_in(&mut self, term: Term) {
        self.record.restated_in_term = Some(term.0);
    }

    pub fn set_follows(&mut self, last: Stamp) {
        self.record.follows = Some(last.to_string());
    }

    pub fn set_marks(&mut self, marks: &BTreeMap<SiteId, HighWaterMark>) {
        self.record.marks = Some(self.count(marks.into()));
    }

    pub fn set_last_sums(&mut self, sums: &[u8]) {
        self.record.last_sums = Some(self.count(sums.to_vec()));
    }

    pub fn set_checkpoint(&mut self, part: &CheckpointPart) {
        self.record.checkpoint = Some(self.count(part.into()));
    }

    pub fn set_edit(&mut self, edit: Edit) {
        self.record.edit = Some(self.count(edit.into()));
    }

    pub fn push_alert(&mut self, id: &'a AlertId, state: Option<&'a AlertState>) {
        self.alerts.push(id, state, self.last_change);
    }

    pub fn push_ended(&mut self, ended: Ended) {
        let ended = self.count(ended.into());
        self.record.ended_incidents.push(ended);
    }

    pub fn push_change(&mut self, change: &'a Change) -> anyhow::Result<()> {
        self.last_change = Some((self.last_change.map_or(1, |(count, _)| count + 1), change));
        if self.run.extend(change)? {
            return Ok(());
        }
        self.end_run();
        let stored = schema::Change {
            epoch: change.epoch.0,
            rule: change.rule.clone(),
            rules_version: change.rules_version,
            at_unix_ms: change.at_unix_ms,
            incident: change.incident.map(Into::into),
            holders: convert::site_numbers(&change.holders),
            scopes: change.scopes.iter().map(|scope| self.scope(scope)).collect::<Result<_, _>>()?,
            ..self.status(&change.group, &change.status)?
        };
        let stored = self.count(stored);
        self.record.changes.push(stored);
        Ok(())
    }

    pub fn pack(mut self) -> anyhow::Result<Packed> {
        self.end_run();
        let (cuts, site_lists) = (self.cuts.into_rows(), self.site_lists.into_rows());
        Packed::of(&schema::Record { cuts, site_lists, alerts: self.alerts.finish(), ..self.record })
    }

    fn end_run(&mut self) {
        if let Some(first) = self.record.changes.last_mut() {
            first.run = self.run.take();
        }
    }

    fn scope(
        &mut self,
        ScopeStatus { labels, status, crowding }: &ScopeStatus,
    ) -> anyhow::Result<schema::Scope> {
        Ok(schema::Scope {
            status: self.status(labels, status)?,
            crowding: crowding.as_ref().map(|it| (&it.reason).into()),
            unwatched_list: crowding.as_ref().map_or(0, |it| it.list.0),
        })
    }

    fn status(&mut self, group: &Group, status: &Status) -> anyhow::Result<schema::Change> {
        let mut stored = schema::Change {
            group: convert::group(group),
            is_firing: matches!(status, Status::Firing(_)),
            decision: status.decision().map(|decision| self.decision(decision)).transpose()?,
            ..Default::default()
        };
        if let Status::Uncertain { reason, missing, .. } = status {
            let sites = convert::site_numbers(missing);
            stored.reason = Some(reason.into());
            stored.missing_list = Some(self.site_lists.index_of(schema::SiteList { sites })?);
        }
        Ok(stored)
    }

    fn decision(&mut self, decision: &Decision) -> anyhow::Result<schema::Decision> {
        Ok(schema::Decision {
            value: decision.value,
            across: decision.across,
            cut: self.cut_index(&decision.cut)?,
            has_unwatched_keys: decision.unseen == Some(Unseen::UnwatchedKeys),
            is_of_forgotten_key: decision.unseen == Some(Unseen::ForgottenKey),
            sums: postcard::to_stdvec(&decision.sums)?,
            ..details::of(decision)?
        })
    }

    fn cut_index(&mut self, cut: &Arc<Cut>) -> anyhow::Result<u32> {
        let address = Arc::as_ptr(cut).addr();
        if let Some((index, _)) = self.cuts_by_address.get(&address) {
            return Ok(*index);
        }
        let index = self.cuts.index_of(schema::Cut {
            tick: cut.tick.0,
            fleet_version: cut.fleet_version,
            inputs: PackedInputs::of(&cut.inputs)?.0,
            excluded: convert::site_numbers(&cut.excluded),
        })?;
        self.cuts_by_address.insert(address, (index, cut.clone()));
        Ok(index)
    }

    fn count<M: Message>(&mut self, message: M) -> M {
        self.bytes += message.encoded_len() + FRAMING_BYTES;
        message
    }
}

/// Messages that are stored once each, and referred to by index.
#[derive(Default)]
struct Table<M> {
    indexes: HashMap<M, u32>,
    bytes: usize,
}

impl<M: Message + Eq + Hash> Table<M> {
    fn index_of(&mut self, message: M) -> anyhow::Result<u32> {
        let next = u32::try_from(self.indexes.len())?;
        Ok(*self.indexes.entry(message).or_insert_with_key(|message| {
            self.bytes += message.encoded_len() + FRAMING_BYTES;
            next
        }))
    }

    fn into_rows(self) -> Vec<M> {
        let mut rows: Vec<_> = self.indexes.into_iter().collect();
        rows.sort_by_key(|(_, index)| *index);
        rows.into_iter().map(|(message, _)| message).collect()
    }
}
