//! How often a round is done again for sites that leave it.
//!
//! A site that leaves opens the keys that it lent for, and the step that asks for those may wait for the next site to
//! leave. So a round makes up for departures only once. What later ones open was proved with their floors at the round's
//! tick, and is left to the next round.

use super::LedgerProver;
use super::steps::Lacks;
use crate::message::ledger::Bucket;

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
        self.asked = (self.times > 0).then(|| open.to_vec());
    }

    pub fn note_news(&mut self) {
        self.asked = None;
    }

    /// Whether the round makes up for no more of them.
    pub fn are_too_many(&self) -> bool {
        self.times > 1
    }
}

impl LedgerProver {
    /// Takes out the buckets that are open only for such later departures. True if there are any.
    pub(super) fn leave_to_next_round(&self, lacks: &mut Lacks) -> bool {
        let open = lacks.open.len();
        if let Some(asked) = self.departures.asked.as_ref().filter(|_| self.departures.are_too_many()) {
            lacks.open.retain(|bucket| asked.binary_search(bucket).is_ok());
        }
        lacks.open.len() < open
    }
}
