//! Lets old records be deleted although alerts are stored as differences.
//!
//! A record says only which alerts changed, so a replica that starts needs every such record. Now and then the leader
//! therefore writes out all the states again, as a **checkpoint**, after which the earlier records are needless.
//! Any number of states must fit, and no alert may wait for them, so each record carries one small part.

use std::collections::BTreeSet;

use safezone_protocol::store::{Alerts, Stored};
use safezone_protocol::{AlertId, Epoch, Term};

use crate::record::{CheckpointPart, Record, Stamp};

/// About how large one part may be before compression.
const PART_BYTES: usize = 128 << 10;

/// About what a state takes, besides the texts that name it.
const STATE_BYTES: usize = 48;

/// A checkpoint is due once the differences outnumber both this and the states, which keeps its cost in proportion.
const DIFFERENCES_MIN: usize = 1024;

#[derive(Clone, Debug, Default)]
pub struct Checkpoints {
    /// The term in which the latest checkpoint began.
    term: Term,
    unfinished: Option<Unfinished>,
    /// The last finished checkpoint's records, and those with differences since it began.
    needed: Vec<Stamp>,
    differences: usize,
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

impl Checkpoints {
    /// The records without which a replica that starts would get some alert wrong.
    pub fn needed(&self) -> &[Stamp] {
        &self.needed
    }

    /// The part that the next record of `term` should carry, if any.
    ///
    /// Each term begins with a checkpoint. That mends a store that went backward, and brings every copy to agree
    /// with the new leader's.
    pub fn next_part(
        &self,
        term: Term,
        states: &Alerts,
        in_force: impl FnOnce() -> BTreeSet<Epoch>,
    ) -> Option<CheckpointPart> {
        let unfinished = self.unfinished.as_ref().filter(|_| self.term == term);
        let is_due = self.term != term || self.differences > DIFFERENCES_MIN.max(states.len());
        if unfinished.is_none() && !is_due {
            return None;
        }
        let reached = unfinished.and_then(|unfinished| unfinished.reached.as_ref());
        let mut rest = states.from(reached.cloned().unwrap_or(AlertId::of_rule(""))).peekable();
        rest.next_if(|(id, _)| Some(*id) == reached);
        let (mut states, mut bytes) = (Vec::new(), 0);
        while bytes < PART_BYTES
            && let Some((id, state)) = rest.next()
        {
            let labels = id.group.0.iter().map(|(name, value)| name.len() + value.len());
            bytes += STATE_BYTES + id.rule.len() + labels.sum::<usize>();
            states.push((id.clone(), state.clone()));
        }
        Some(CheckpointPart {
            is_first: unfinished.is_none(),
            states,
            in_force: rest.next().is_none().then(in_force),
        })
    }

    /// Moves a record's states into `stored`. If it ends a checkpoint, gives the epochs that were in force before it.
    pub fn apply(&mut self, record: &mut Record, stored: &mut Stored) -> Option<BTreeSet<Epoch>> {
        let part = record.checkpoint.take();
        let of_groups = record.changes.iter().filter(|(change, _)| !change.group.is_empty()).count();
        let differences = record.alerts.len() + record.ended_rules.len() + of_groups;
        if differences > 0 || part.is_some() {
            self.needed.push(record.stamp);
        }
        let in_force = part.and_then(|part| self.apply_part(record.stamp, part, stored));
        self.differences += differences;
        if let Some(unfinished) = &mut self.unfinished {
            record.alerts.iter().for_each(|(id, _)| unfinished.unmentioned.remove(id));
        }
        stored.update_alerts(record.alerts.drain(..));
        in_force
    }

    fn apply_part(
        &mut self,
        stamp: Stamp,
        part: CheckpointPart,
        stored: &mut Stored,
    ) -> Option<BTreeSet<Epoch>> {
        if part.is_first {
            (self.term, self.differences) = (stamp.term, 0);
            self.unfinished =
                Some(Unfinished { began: stamp, reached: None, unmentioned: stored.alerts.clone() });
        }
        // A later part whose first has been deleted belongs to a checkpoint that a newer one has replaced.
        let unfinished = self.unfinished.as_mut()?;
        unfinished.reached = part.states.last().map(|(id, _)| id.clone());
        for (id, state) in part.states {
            unfinished.unmentioned.remove(&id);
            stored.alerts.update(&id, Some(&state));
        }
        let in_force = part.in_force?;
        let finished = self.unfinished.take()?;
        finished.unmentioned.keys().for_each(|leftover| stored.alerts.remove(leftover));
        self.needed.retain(|stamp| *stamp >= finished.began);
        Some(in_force)
    }
}
