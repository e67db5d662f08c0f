//! Which keys are on a family's roster. That can waste bytes or time, and cannot change a status.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::super::proof::Proof;
use super::super::{LedgerMonitor, LedgerProver};
use crate::Tick;
use crate::message::ledger::sheet::{MOST_ON_ROSTER, Roster};
use crate::message::ledger::{Bucket, KeyId};

/// A round hands back at most so many times the keys of the smallest storm.
const RETURNED_STORMS: usize = 2;

#[derive(Clone, Debug, Default)]
pub(super) struct Enrolment {
    /// With the tick at which each came.
    keys: BTreeMap<Bucket, (KeyId, Tick)>,
    pub roster: Arc<Roster>,
    /// The last tick that keys were let go for, and those that were then handed back although some rule needs them. In order.
    reviewed: Tick,
    returned: Vec<Bucket>,
}

impl Enrolment {
    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    /// Takes on those of a rule's open buckets that a sibling needs too, if they are a storm. True if any of the buckets is on it.
    pub fn admit(&mut self, open: &[Bucket], tick: Tick, family: &[&mut LedgerMonitor]) -> bool {
        let (host, provers) = (&family[0].prover, || family.iter().map(|it| &it.prover));
        let is_shared = |bucket: &&Bucket| {
            let needs =
                |it: &&LedgerProver| [&it.open, &it.notable, &it.pushed].iter().any(|it| it.contains(bucket));
            !self.keys.contains_key(bucket)
                && self.returned.binary_search(bucket).is_err()
                && provers().filter(needs).nth(1).is_some()
        };
        let with_id =
            |bucket: &Bucket| Some((*bucket, (provers().find_map(|it| it.some_id(*bucket))?, tick)));
        let (sites, most) = (host.feeds.len().max(1), host.family.most_rows);
        let room = (most / sites).min(MOST_ON_ROSTER).saturating_sub(self.keys.len());
        let new = Vec::from_iter(open.iter().filter(is_shared).filter_map(with_id).take(room));
        if new.len() * sites >= host.family.shared_from {
            self.keys.extend(new);
            self.publish(host);
        }
        open.iter().any(|bucket| self.keys.contains_key(bucket))
    }

    /// Before the first call for a tick, lets go of the keys that every rule's own statements prove.
    ///
    /// Floors cost less than sheets while keys stand still. So it also hands a few back to their rules at each round: those that
    /// only one rule needs, and those that have outlasted every window.
    pub fn review(&mut self, tick: Tick, family: &[&mut LedgerMonitor]) {
        if tick <= self.reviewed {
            return;
        }
        let (host, before) = (&family[0].prover, self.keys.len());
        let stay = family.iter().map(|it| it.rule().span_ticks()).max().unwrap_or(0);
        let has_time = !family.iter().any(|it| it.prover.is_overloaded() || it.prover.holds_sites());
        let most = host.family.shared_from.saturating_mul(RETURNED_STORMS).div_ceil(host.feeds.len().max(1));
        (self.reviewed, self.returned) = (tick, Vec::new());
        self.keys.retain(|&bucket, &mut (_, since)| {
            let needs = family.iter().filter(|it| it.lacks_own_proof(bucket)).take(2).count();
            let returns = (needs == 1 || tick >= since + stay) && has_time && self.returned.len() < most;
            self.returned.extend((needs > 0 && returns).then_some(bucket));
            needs > 0 && !returns
        });
        if self.keys.len() < before {
            self.publish(host);
        }
    }

    fn publish(&mut self, host: &LedgerProver) {
        self.roster = Arc::new(Roster::new(self.keys.values().map(|(id, _)| *id).collect(), host.hashing));
    }
}

impl LedgerProver {
    fn some_id(&self, bucket: Bucket) -> Option<KeyId> {
        self.book.only_id(bucket).or_else(|| Some(self.book.tally(bucket).keys.first()?.id))
    }
}

impl LedgerMonitor {
    /// Whether it would have to direct sites about a bucket, but for the sheets.
    fn lacks_own_proof(&self, bucket: Bucket) -> bool {
        let prover = &self.prover;
        let mut slots = prover.named.slots_in(prover.hashing.ids(bucket));
        match prover.proof_of(bucket, &prover.book.tally(bucket)) {
            Proof::Exact => false,
            Proof::Calm => slots.any(|slot| self.keys.has_alert(slot)),
            Proof::Firing(_) => !slots.any(|slot| self.keys.may_fire_on_floors(slot)),
            Proof::Open => true,
        }
    }
}
