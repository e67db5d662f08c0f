//! Lets old records be deleted although alerts are stored as differences.
//!
//! A record says only which alerts changed, so a replica that starts needs every such record. Now and then the leader
//! therefore writes out all the states again, as a **checkpoint**, after which the earlier records are needless.
//! Any number of states must fit, and no alert may wait for them, so each record carries one small part.

use std::ops::Range;

use safezone_protocol::store::{Alerts, OfGroup, StateRow};
use safezone_protocol::{AlertId, Term};

use crate::Statuses;
use crate::record::{CheckpointPart, Epochs, Record, Stamp};

/// About how large one part may be before compression.
const PART_BYTES: usize = 128 << 10;

/// About what a state takes, besides the texts that name it.
const STATE_BYTES: usize = 48;

/// A checkpoint is due once the differences outnumber this, the states and the statuses, which keeps its cost in proportion.
const DIFFERENCES_MIN: usize = 1024;

#[derive(Clone, Debug, Default)]
pub struct Checkpoints {
    /// The term in which the latest checkpoint began.
    term: Term,
    unfinished: Option<Unfinished>,
    /// The last finished checkpoint's records, and those with differences since it began.
    needed: Vec<Stamp>,
    differences: usize,
    /// The states of the records that are being taken in together.
    unsettled: Vec<StateRow>,
}

#[derive(Clone, Debug)]
struct Unfinished {
    began: Stamp,
    /// The last id that a part has had.
    reached: Option<AlertId>,
    /// The states from before it began that no part or difference has mentioned since. Those that are still here at its
    /// end are left over from records that have been deleted or lost.
    unmentioned: Alerts,
}

/// What one record does to the states.
pub struct StatesOf {
    stamp: Stamp,
    part: Option<CheckpointPart>,
    rows: Vec<StateRow>,
    differences: usize,
    is_needed: bool,
}

impl Checkpoints {
    /// The records without which a replica that starts would get some alert wrong.
    pub fn needed(&self) -> &[Stamp] {
        &self.needed
    }

    /// The part that the next record of `term` should carry, if any.
    ///
    /// Each term begins with a checkpoint. That mends a store that went backward, and brings every copy to agree
    /// with the new leader's.
    pub fn next_part(&self, term: Term, states: &Alerts, statuses: &Statuses) -> Option<CheckpointPart> {
        let unfinished = self.unfinished.as_ref().filter(|_| self.term == term);
        let is_due = self.term != term
            || self.differences > DIFFERENCES_MIN.max(states.len()).max(statuses.group_count());
        if unfinished.is_none() && !is_due {
            return None;
        }
        let reached = unfinished.and_then(|unfinished| unfinished.reached.as_ref());
        let mut rest = states.from(reached.cloned().unwrap_or(AlertId::of_rule(""))).peekable();
        rest.next_if(|row| Some(&row.id()) == reached);
        let (mut states, mut bytes) = (Vec::new(), 0);
        while bytes < PART_BYTES
            && let Some(row) = rest.next()
        {
            let labels = row.labels().map(|(name, value)| name.len() + value.len());
            bytes += STATE_BYTES + row.rule().len() + labels.sum::<usize>();
            states.push(row.clone());
        }
        Some(CheckpointPart {
            is_first: unfinished.is_none(),
            states,
            in_force: rest.next().is_none().then(|| statuses.all().map(|last| last.epoch()).collect()),
        })
    }

    /// The places of the first and the last record of the last checkpoint that these records hold whole, and the epochs that
    /// it lists. No record of that one is ever deleted, so it has no hole.
    pub fn last_among(records: &[Record]) -> Option<(Range<usize>, Epochs)> {
        let parts =
            records.iter().enumerate().rev().filter_map(|(place, it)| Some((place, it.checkpoint.as_ref()?)));
        let (last, in_force) =
            parts.clone().find_map(|(place, part)| Some((place, part.in_force.clone()?)))?;
        let (first, _) = parts.clone().find(|(place, part)| *place <= last && part.is_first)?;
        Some((first..last, in_force))
    }

    /// Takes the states and the parts of checkpoints out of the next records, to be [applied](Self::apply). For each record that
    /// ends a checkpoint, it also gives the epochs that were in force before it.
    pub fn take_out(&self, records: &mut [Record]) -> (Vec<StatesOf>, Vec<Option<Epochs>>) {
        let mut has_begun = self.unfinished.is_some();
        let take_out = |record: &mut Record| {
            let of_groups = record.changes.iter().filter(|change| change.is_of_a_group()).count();
            let differences = record.alerts.len() + record.ended_rules.len() + of_groups;
            let is_needed = differences > 0 || record.checkpoint.is_some();
            // A later part whose first has been deleted belongs to a checkpoint that a newer one has replaced.
            let part = record.checkpoint.take().filter(|part| part.is_first || has_begun);
            let in_force = part.as_ref().and_then(|part| part.in_force.clone());
            has_begun = (has_begun || part.is_some()) && in_force.is_none();
            let (stamp, rows) = (record.stamp, std::mem::take(&mut record.alerts));
            (StatesOf { stamp, part, rows, differences, is_needed }, in_force)
        };
        records.iter_mut().map(take_out).unzip()
    }

    /// Brings the states up to the last of those records.
    pub fn apply(&mut self, records: Vec<StatesOf>, states: &mut Alerts) {
        for StatesOf { stamp, part, mut rows, differences, is_needed } in records {
            self.needed.extend(is_needed.then_some(stamp));
            part.into_iter().for_each(|part| self.apply_part(stamp, part, states));
            self.differences += differences;
            self.unsettled.append(&mut rows);
        }
        self.settle(states);
    }

    fn settle(&mut self, states: &mut Alerts) {
        let rows = std::mem::take(&mut self.unsettled);
        states.set_rows(&rows);
        self.unfinished.iter_mut().for_each(|it| it.unmentioned.remove_rows(&rows));
    }

    fn apply_part(&mut self, stamp: Stamp, part: CheckpointPart, states: &mut Alerts) {
        if part.is_first {
            self.settle(states);
            (self.term, self.differences) = (stamp.term, 0);
            self.unfinished = Some(Unfinished { began: stamp, reached: None, unmentioned: states.clone() });
        }
        self.unfinished.iter_mut().for_each(|it| it.reached = part.states.last().map(StateRow::id));
        self.unsettled.extend(part.states);
        if part.in_force.is_none() {
            return;
        }
        self.settle(states);
        let Some(finished) = self.unfinished.take() else { return };
        states.remove_rows(&Vec::from_iter(finished.unmentioned.rows().cloned()));
        self.needed.retain(|stamp| *stamp >= finished.began);
    }
}
