//! How often a round is done again for sites that come and go.
//!
//! A site that leaves opens the keys that it lent for, and the step that asks for those may wait for the next site to
//! leave. So a round makes up for departures only once. What later ones open was proved with their floors at the round's
//! tick, and is left to the next round.

use super::steps::Obstacles;
use super::{LedgerProver, Phase};
use crate::message::ledger::Bucket;
use crate::monitor::scope::Scope;
use crate::timing::{CUT_DEADLINE_MS, PATIENCE_MS};
use crate::{Now, Tick};

/// Those of one round.
#[derive(Clone, Debug, Default)]
pub(super) struct Departures {
    /// How many times sites have left.
    times: u32,
    /// What all sites were last asked to push after sites had left, in order. There is none once a site has had news since.
    asked: Option<Vec<Bucket>>,
}

impl Departures {
    pub fn note(&mut self) {
        self.times += 1;
    }

    pub fn note_full_step(&mut self, open: &[Bucket]) {
        self.asked = self.are_any().then(|| open.to_vec());
    }

    pub fn note_news(&mut self) {
        self.asked = None;
    }

    /// For how long sites have owed their updates of `tick`, which the next round is of. If each round waited a whole deadline
    /// for the next sites to leave, one that is late would never catch up. They still get the time for two questions.
    pub fn head_start_ms(&self, now: Now, tick: Tick) -> u64 {
        let most_ms = if self.are_any() { CUT_DEADLINE_MS - 2 * PATIENCE_MS } else { 0 };
        now.unix_ms.saturating_sub(tick.end_ms()).min(most_ms)
    }

    pub fn are_any(&self) -> bool {
        self.times > 0
    }

    /// Whether the round makes up for no more of them.
    pub fn are_too_many(&self) -> bool {
        self.times > 1
    }
}

impl LedgerProver {
    /// The last sites to return join at once, which gives a whole finding sooner. They do not hold up a round that others
    /// have left, nor the next once that is due.
    pub(super) fn find_latecomers(&mut self, now: Now, scope: &Scope) {
        self.latecomers =
            scope.latecomers(self.tick, |site| self.feeds.get(&site).is_none_or(|it| it.is_present));
        let may_join = match self.phase {
            Phase::Closed => now.tick() <= self.tick + self.cadence.interval,
            _ => !self.departures.are_any(),
        };
        if may_join && scope.is_mended_by(&self.latecomers) {
            self.latecomers.clear();
        }
    }

    /// Takes out the buckets that are open only for such later departures. True if there are any.
    pub(super) fn leave_to_next_round(&self, lacks: &mut Obstacles) -> bool {
        let open = lacks.open.len();
        if let Some(asked) = self.departures.asked.as_ref().filter(|_| self.departures.are_too_many()) {
            lacks.open.retain(|bucket| asked.binary_search(bucket).is_ok());
        }
        lacks.open.len() < open
    }
}
