//! What the leader and the policy may look at.

use super::directory::Directory;
use super::streams::Streams;
use super::table::Table;
use super::{KeyedMonitor, Slot, Summary};
use crate::Tick;
use crate::monitor::Scope;
use crate::rounds::Rounds;

impl KeyedMonitor {
    /// Every group's status was right at every judged tick up to this one.
    pub fn covered_through(&self) -> Option<Tick> {
        self.covered_through
    }

    pub fn summary(&self) -> Option<&Summary> {
        self.summary.as_ref()
    }

    pub fn has_zone(&self) -> bool {
        self.zone.is_some()
    }

    pub fn rounds(&self) -> Rounds {
        self.rounds
    }

    /// The tick of the round.
    pub fn tick(&self) -> Tick {
        self.tick
    }

    /// Whether the round has closed, and no query is under way.
    pub fn is_idle(&self) -> bool {
        self.round.is_some() && self.waiting_since_ms.is_none() && self.query.is_none()
    }

    pub fn open(&self) -> impl ExactSizeIterator<Item = Slot> {
        self.open.keys().copied()
    }

    /// Whether nothing is in doubt, but no whole cut has been taken since something was.
    pub fn lacks_whole_cut(&self, scope: &Scope) -> bool {
        let is_whole = self.round.as_ref().is_some_and(|round| round.coverage.flaw.is_none());
        is_whole
            && self.doubt_at(self.tick, scope).is_none()
            && self.cut.as_ref().is_none_or(|(_, flaw)| flaw.is_some())
    }

    /// The first tick after the round's at which a cut could end some group's wait.
    pub fn next_wait_end(&self) -> Option<Tick> {
        let ends = self
            .alerts
            .wait_ends()
            .map(|(slot, end)| (slot, self.schedule.next_groups_at(self.alerts.rule(), end)));
        ends.filter(|(slot, end)| self.alerts.judged(*slot) < Some(*end)).map(|(_, end)| end).min()
    }

    pub fn has_alert(&self, slot: Slot) -> bool {
        self.alerts.judged(slot).is_some()
    }

    /// A lower bound on a key's margin, if the rule has a default zone.
    pub fn bound(&self, slot: Slot) -> Option<f64> {
        Some(self.table.bound(slot, self.zone.as_ref()?, self.round.as_ref()?.shared))
    }

    /// The records behind the sums that sites state of a key.
    pub fn records(&self, slot: Slot) -> i128 {
        self.alerts.rule().condition.count(self.table.sums(slot))
    }

    /// Whether every site states a key's sums.
    pub fn is_cut(&self, slot: Slot) -> bool {
        self.round
            .as_ref()
            .is_some_and(|round| round.cut.is_some() && self.table.totals(slot).pushers == round.selective)
    }

    pub fn table(&self) -> &Table {
        &self.table
    }

    pub fn directory(&self) -> &Directory {
        &self.directory
    }

    pub fn streams(&self) -> &Streams {
        &self.streams
    }
}
