//! A site's local check: is its margin still positive in every rule's zone?

use safezone_zones::Zone;

use crate::message::{Stamp, fraction};
use crate::{LogId, SealedTick, Tick};

/// The zones that a site was given, and how far it has checked them.
#[derive(Debug)]
pub(super) struct Watch {
    pub stamp: Stamp,
    pub checked_through: Tick,
    pub violated: bool,
    rules: u64,
    log: LogId,
    /// For each rule, its zone and this site's share.
    zones: Vec<(Zone, f64)>,
    /// The sums at which the drift is zero.
    base: Vec<i128>,
    drift: Vec<i128>,
}

impl Watch {
    /// `None` if the reference does not fit the rules that the site ran at its cut.
    pub fn new(stamp: Stamp, at: &SealedTick, reference: &[i128], shares: &[u64]) -> Option<Self> {
        let rules = at.rules.rules();
        if reference.len() != at.sums.len() || shares.len() != rules.len() {
            return None;
        }
        let zones = rules.iter().zip(shares).map(|(rule, &share)| {
            Some((rule.condition.zone(&reference[rule.range.clone()])?, fraction(share)))
        });
        Some(Self {
            stamp,
            checked_through: at.tick,
            violated: false,
            rules: at.rules.digest(),
            log: at.log,
            zones: zones.collect::<Option<_>>()?,
            base: at.sums.clone(),
            drift: Vec::new(),
        })
    }

    /// The same zones, with the drift at a past tick replaced.
    pub fn rebalanced(self, stamp: Stamp, at: &SealedTick, drift: &[i128]) -> Option<Self> {
        let base = at.sums.iter().zip(drift).map(|(sum, drift)| sum.saturating_sub(*drift)).collect();
        let fits = self.covers(at) && drift.len() == self.base.len();
        fits.then_some(Self { stamp, checked_through: at.tick, violated: false, base, ..self })
    }

    /// Whether the tick passes.
    pub fn check(&mut self, sealed: &SealedTick) -> bool {
        self.checked_through = sealed.tick;
        self.drift.clear();
        self.drift.extend(sealed.sums.iter().zip(&self.base).map(|(sum, base)| sum.saturating_sub(*base)));
        let mut zones = sealed.rules.rules().iter().zip(&self.zones);
        let passed = self.covers(sealed)
            && zones.all(|(rule, (zone, share))| zone.margin(*share, &self.drift[rule.range.clone()]) > 0.0);
        self.violated = !passed;
        passed
    }

    fn covers(&self, sealed: &SealedTick) -> bool {
        sealed.caveats.is_empty() && sealed.log == self.log && sealed.rules.digest() == self.rules
    }
}
