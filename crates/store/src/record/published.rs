//! A change that has been committed, as a replica holds it.

use std::borrow::Cow;
use std::fmt;

use prost::Message;
use safezone_protocol::store::{Fleet, OfGroup, Row};
use safezone_protocol::{AlertId, Change, Cut, Decision, Epoch, Group, Incident, Inputs};
use smallvec::SmallVec;

use super::{ChangeInputs, PackedInputs, Stamp, details, schema};
use crate::ended::Displaced;
use crate::{json, render};

/// A committed change. A clone is cheap, and needs no lock on the copy that it came from.
#[derive(Clone)]
pub struct Published(pub(crate) Row<FirstChange, OwnChange>);

/// The first change of a run. The epochs of the others follow it one by one.
#[derive(Clone)]
pub(crate) struct FirstChange {
    pub change: Change,
    pub stamp: Stamp,
    /// The epoch of the change before it.
    pub previous: Epoch,
    pub inputs: ChangeInputs,
    /// Each change's share of its record's size.
    pub bytes: usize,
    pub displaced: Displaced,
}

/// What the changes of one run do not have in common.
pub(crate) struct OwnChange {
    pub incident: Option<Incident>,
    pub value: Option<f64>,
    /// With the details, as they are stored.
    pub sums: SmallVec<[u8; 16]>,
}

impl OwnChange {
    /// The change that is otherwise like `first`.
    pub fn beside(&self, first: &Change, epoch: Epoch, group: Group) -> Change {
        let mut change = Change { epoch, group, incident: self.incident, ..first.clone() };
        if let Some(found) = change.status.decision_mut() {
            found.value = self.value;
            let read = self.read_sums(found);
            debug_assert!(read.is_ok(), "their record's checksum was right");
        }
        change
    }

    fn read_sums(&self, found: &mut Decision) -> anyhow::Result<()> {
        let stored: &[u8];
        (found.sums, stored) = postcard::from_bytes(&self.sums)?;
        details::set(found, schema::Decision::decode(stored)?)
    }
}

impl Published {
    /// The change. Its cut's inputs are left packed: see [`Self::inputs`]. That of a storm's key is put together for the occasion.
    pub fn change(&self) -> Cow<'_, Change> {
        let whole = |own: &OwnChange| Cow::Owned(own.beside(self.like(), self.epoch(), self.to_group()));
        self.0.own().map_or(Cow::Borrowed(self.like()), whole)
    }

    /// The change as streams and histories give it, with the end of any incident that it has displaced.
    pub fn event(&self, fleet: &Fleet) -> json::RuleStatus {
        let (mut status, displaced) = (render::change(&self.change(), fleet), &self.0.first().displaced);
        if !displaced.is_empty()
            && let Some(ended) = displaced.get(&AlertId { rule: self.rule().into(), group: self.to_group() })
            && self.incident().is_none_or(|own| own.id != ended.incident.id)
        {
            let place =
                if status.incident.is_some() { &mut status.replaced_incident } else { &mut status.incident };
            *place = Some(render::incident(ended.incident, &[], Some(ended.at_unix_ms), fleet));
        }
        status
    }

    /// A change that differs from it at most in its epoch, its value, sums, movers and limit, the values of its labels,
    /// and the id, start and value of its incident.
    pub fn like(&self) -> &Change {
        &self.0.first().change
    }

    /// Its epoch.
    pub fn epoch(&self) -> Epoch {
        Epoch(self.like().epoch.0 + self.0.nth() as u64)
    }

    /// The name of its rule.
    pub fn rule(&self) -> &str {
        &self.like().rule
    }

    /// Whether it is of one of that rule's groups.
    pub fn is_of_a_group(&self) -> bool {
        !self.like().group.is_empty()
    }

    /// The record that holds it.
    pub fn stamp(&self) -> Stamp {
        self.0.first().stamp
    }

    /// Changes that share the bytes of their inputs have the same, for as long as they are kept.
    pub(crate) fn inputs_address(&self) -> usize {
        self.0.first().inputs.own.as_ref().map_or(0, PackedInputs::address)
    }

    /// The inputs of the change's cut; none if it has no cut.
    pub fn inputs(&self) -> anyhow::Result<Vec<Inputs>> {
        self.0.first().inputs.own.as_ref().map_or(Ok(Vec::new()), PackedInputs::unpack)
    }

    /// What the change and the statuses of its scopes were computed from, if any of them has a cut.
    pub fn cut(&self, fleet: &Fleet) -> anyhow::Result<Option<json::Cut>> {
        let (change, inputs) = (self.change(), &self.0.first().inputs);
        let of_scopes = change.scopes.iter().map(|scope| &scope.status).zip(&inputs.of_scopes);
        let all = [(&change.status, &inputs.own)].into_iter().chain(of_scopes);
        let cuts = all.filter_map(|(status, inputs)| status.decision().zip(inputs.as_ref()));
        let cuts = cuts.map(|(found, inputs)| Ok(Cut { inputs: inputs.unpack()?, ..Cut::clone(&found.cut) }));
        Ok(render::cut(&change, &cuts.collect::<anyhow::Result<Vec<_>>>()?, fleet))
    }

    /// Its finding's sums, if it has one.
    pub fn sums(&self) -> Vec<i128> {
        let first = || self.like().status.decision().map(|found| found.sums.clone());
        self.0.own().map_or_else(first, |own| postcard::from_bytes(&own.sums).ok()).unwrap_or_default()
    }

    /// Its alert's incident, if it has one or ends it.
    pub fn incident(&self) -> Option<Incident> {
        self.0.own().map_or(self.like().incident, |own| own.incident)
    }

    pub(crate) fn value(&self) -> Option<f64> {
        self.0.own().map_or_else(|| self.like().status.decision()?.value, |own| own.value)
    }

    /// Its share of its record's size.
    pub fn bytes(&self) -> usize {
        self.0.first().bytes
    }

    /// The epoch of the change that was stored before it.
    pub(crate) fn previous(&self) -> Epoch {
        if self.0.nth() == 0 { self.0.first().previous } else { Epoch(self.epoch().0 - 1) }
    }

    /// Whether a client that has seen everything up to `cursor` misses nothing if this comes next.
    pub(crate) fn follows(&self, cursor: Epoch) -> bool {
        let previous = self.previous();
        // A cursor in the gap between two changes is either a number that was skipped, or a change that
        // the store lost. The store's going backward always starts a new term, which tells them apart.
        let skipped = cursor.term() >= self.stamp().term || cursor.term().0 == 0;
        previous == cursor || (previous < cursor && skipped)
    }
}

/// A change as if it had a record to itself, for a test or a benchmark of what reads changes.
impl From<Change> for Published {
    fn from(change: Change) -> Self {
        let (group, inputs) = (change.group.clone(), ChangeInputs { own: None, of_scopes: Box::default() });
        let stamp = Stamp { term: change.epoch.term(), number: change.epoch.0, ..Stamp::default() };
        let (previous, bytes, displaced) = Default::default();
        Self(Row::alone(FirstChange { change, stamp, previous, inputs, bytes, displaced }, group))
    }
}

impl OfGroup for Published {
    fn digest(&self) -> u128 {
        self.0.digest()
    }

    fn labels(&self) -> impl Iterator<Item = (&str, &str)> {
        self.0.labels()
    }
}

impl fmt::Debug for Published {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        (self.stamp(), self.change(), &self.0.first().inputs).fmt(f)
    }
}
