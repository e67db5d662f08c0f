//! Finding the keys that fire on floors and are about to recover.
//!
//! Once such a key is open, its round waits for every site that has it. Asked a round earlier, they reply with their heartbeats.

use foldhash::fast::FixedState;
use hashbrown::HashMap;

use crate::message::ledger::Bucket;
use crate::monitor::ledger::LedgerMonitor;

/// A key is waning if what proves it would be gone within so many rounds like the last.
const ROUNDS_AHEAD: f64 = 3.0;

/// With more keys across than this, some open in every round whatever is foreseen.
const MOST_ACROSS: usize = 1 << 17;

#[derive(Clone, Debug, Default)]
pub(super) struct Waning {
    /// What each key had to spare at the last round: of its firing margin, and of its records.
    spare: HashMap<Bucket, [f64; 2], FixedState>,
    /// Those of this round, in order.
    pub buckets: Vec<Bucket>,
}

impl Waning {
    /// Call it before a round's first step.
    pub fn look(&mut self, monitor: &LedgerMonitor) {
        let (prover, last) = (monitor.prover(), std::mem::take(self).spare);
        if !prover.may_defer() || prover.across().len() > MOST_ACROSS {
            return;
        }
        let spare = |&bucket: &Bucket| {
            let tally = prover.tally(bucket);
            let key = tally.keys.iter().find(|key| key.firing.sites > 0)?;
            let zones = prover.zones_of(key.id)?;
            let records = monitor.rule().condition.count(&key.sums).saturating_add(key.firing.records);
            let margin = key.firing.floors as f64 + zones.firing(1.0, &key.sums);
            Some((bucket, [margin, records as f64 - zones.least_records() as f64], zones.noise(&key.sums)))
        };
        let open = prover.turn().map_or(&[][..], |(open, _)| open);
        let mut all = Vec::from_iter(prover.across().iter().chain(open).copied());
        all.sort();
        all.dedup();
        for (bucket, spare, noise) in prover.book().map_buckets(&all, |it| *it, spare).into_iter().flatten() {
            let before = last.get(&bucket).unwrap_or(&spare);
            if spare
                .iter()
                .zip(before)
                .any(|(now, before)| *now <= noise + ROUNDS_AHEAD * (before - now).max(0.0))
            {
                self.buckets.push(bucket);
            }
            self.spare.insert(bucket, spare);
        }
    }
}
