//! The leader's plan as one site holds it, and what it obliges the site to say.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use safezone_rules::RuleSet;

use super::floor::{Keeper, Surroundings};
use super::history::History;
use crate::message::{Directive, Floor, Order, RuleIndex};
use crate::timing::{Distance, Schedule};
use crate::{SealedTick, Tick};

#[derive(Debug)]
pub(super) struct Duties {
    pub rules: Arc<RuleSet>,
    pub schedule: Schedule,
    /// The version of the plan; 0 for none.
    pub version: u64,
    /// The rules whose sums are sent at every beat.
    pub paced: BTreeSet<RuleIndex>,
    /// Whether any report has been sent under this leader and these rules.
    pub reported: bool,
    keepers: BTreeMap<RuleIndex, Keeper>,
}

impl Duties {
    pub fn none(rules: Arc<RuleSet>, distance: Distance) -> Self {
        let schedule = Schedule::new(rules.lease_ms(), distance);
        Self {
            rules,
            schedule,
            version: 0,
            paced: BTreeSet::new(),
            reported: false,
            keepers: BTreeMap::new(),
        }
    }

    /// Takes on an order's directives, unless they are old or build on ones that never came.
    pub fn adopt(&mut self, order: &Order) {
        if order.version <= self.version || order.since > self.version {
            return;
        }
        let known = order.directives.iter().filter(|(index, _)| *index < self.rules.rules().len());
        for (index, directive) in known {
            match directive {
                Directive::Pace => {
                    self.keepers.remove(index);
                    self.paced.insert(*index);
                }
                Directive::Watch(reference, _) if self.keeps(*index, reference.version) => {}
                Directive::Watch(reference, share) => {
                    self.paced.remove(index);
                    self.keepers.insert(*index, Keeper::new(reference.clone(), *share));
                }
            }
        }
        self.version = order.version;
    }

    fn keeps(&self, index: RuleIndex, reference: u64) -> bool {
        self.keepers.get(&index).is_some_and(|keeper| keeper.reference.version == reference)
    }

    /// States the first floor under each reference whose anchor is sealed. True if there was any.
    pub fn anchor(&mut self, history: &History, latest: &SealedTick) -> bool {
        // A site that was down at the last beat starts from where it is.
        let start = history.at(self.schedule.beat_at(latest.tick)).unwrap_or(latest);
        self.restate(history, start, |keeper, _| {
            keeper.floor.is_none() && keeper.reference.anchor <= start.tick
        })
    }

    /// Checks every floor at a beat, and replaces those that broke. True if any did.
    pub fn check(&mut self, history: &History, beat: &SealedTick) -> bool {
        self.restate(history, beat, |keeper, around| !keeper.holds(around, beat))
    }

    /// Replaces the floors that are unlikely to last until the next report.
    pub fn renew(&mut self, history: &History, beat: &SealedTick, next_report: Tick) {
        self.restate(history, beat, |keeper, around| keeper.is_worn(next_report, around.schedule));
    }

    fn restate(
        &mut self,
        history: &History,
        sealed: &SealedTick,
        mut wanted: impl FnMut(&mut Keeper, Surroundings<'_>) -> bool,
    ) -> bool {
        let mut any = false;
        for (&index, keeper) in &mut self.keepers {
            let around =
                Surroundings { index, rule: &self.rules.rules()[index], history, schedule: self.schedule };
            if wanted(keeper, around) {
                keeper.state(around, sealed);
                any = true;
            }
        }
        any
    }

    /// The floors for a report: all of them, or those that have not been sent.
    pub fn take_floors(&mut self, complete: bool) -> Vec<Floor> {
        let keepers = self.keepers.values_mut();
        keepers
            .filter_map(|keeper| {
                (std::mem::take(&mut keeper.unsent) || complete).then(|| keeper.floor.clone())?
            })
            .collect()
    }
}
