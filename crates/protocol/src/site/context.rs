//! What a site's constraint, its floors and its forecast are all worked out from.

use std::sync::Arc;

use safezone_rules::Rule;

use super::history::{History, sample};
use crate::SealedTick;
use crate::message::{Goal, Reference, RuleIndex, Sample, Share};
use crate::timing::Schedule;
use crate::timing::cadence::Cadence;

/// What a constraint needs to know of its rule and its site.
#[derive(Clone, Copy)]
pub(super) struct RuleContext<'a> {
    pub index: RuleIndex,
    pub rule: &'a Rule,
    pub cadence: Cadence,
    pub schedule: Schedule,
    pub history: &'a History,
}

impl RuleContext<'_> {
    pub fn sample(&self, sealed: &SealedTick) -> Sample {
        sample(sealed, self.index, self.rule)
    }
}

/// A site's part of the reference.
#[derive(Clone, Debug)]
pub(super) struct Local {
    pub reference: Arc<Reference>,
    pub share: Share,
}

impl Local {
    /// A lower bound on `φ(share · reference + drift)`.
    pub fn margin(&self, rule: &Rule, goal: Goal, drift: &[i128]) -> f64 {
        let zone = self.reference.zone_of(rule, goal);
        zone.map_or(f64::NEG_INFINITY, |zone| zone.margin(self.share.fraction(), drift))
    }

    /// How far a drift moves the whole fleet's margin. A small share feels the zone's curvature far more than that.
    pub fn effect(&self, rule: &Rule, goal: Goal, drift: &[i128]) -> f64 {
        let zone = self.reference.zone_of(rule, goal);
        zone.map_or(0.0, |zone| zone.margin(1.0, drift) - zone.margin(1.0, &vec![0; drift.len()]))
    }
}
