//! Cuts: the sums of many sites at one and the same tick.

use std::collections::BTreeMap;
use std::sync::Arc;

use safezone_rules::Rule;
use safezone_zones::{Condition, Finding, Undefined};

use super::Scope;
use crate::message::Sample;
use crate::{Caveat, LogId, Now, Reason, SiteId, Tick};

/// One site's part of a cut.
#[derive(Clone, Debug)]
pub(crate) struct Part {
    pub log: LogId,
    pub sample: Arc<Sample>,
}

impl Part {
    /// False if the site did not have the sums that it was asked for, and sent zeros in their place.
    pub(super) fn has_sums(&self) -> bool {
        self.sample.caveat != Some(Caveat::Filling)
    }
}

/// The sums that have come for one tick. It is a cut once every site that is present has sent them.
#[derive(Clone, Debug, Default)]
pub(crate) struct PendingCut {
    parts: BTreeMap<SiteId, Part>,
    /// The sites that owe their sums, and since when on the steady clock they could have sent them.
    awaited: BTreeMap<SiteId, u64>,
}

impl PendingCut {
    /// Waits for a site's sums. False if they have come, or are awaited already.
    pub(super) fn wait_for(&mut self, now: Now, tick: Tick, site: SiteId) -> bool {
        let is_new = !self.expects(site);
        if is_new {
            self.wait_again(now, tick, &[site]);
        }
        is_new
    }

    /// Waits for these sites, even for those whose sums have come.
    pub(super) fn wait_again(&mut self, now: Now, tick: Tick, sites: &[SiteId]) {
        let since_ms = now.steady_ms + tick.end_ms().saturating_sub(now.unix_ms);
        for site in sites {
            self.awaited.entry(*site).or_insert(since_ms);
        }
    }

    pub(super) fn wait_only_for(&mut self, present: &[SiteId]) {
        self.awaited.retain(|site, _| present.binary_search(site).is_ok());
        self.parts.retain(|site, _| present.binary_search(site).is_ok());
    }

    pub(super) fn add(&mut self, site: SiteId, part: Part) {
        self.awaited.remove(&site);
        self.parts.insert(site, part);
    }

    pub fn part_of(&self, site: SiteId) -> Option<&Part> {
        self.parts.get(&site)
    }

    /// Whether a site's sums have come or are awaited.
    pub fn expects(&self, site: SiteId) -> bool {
        self.parts.contains_key(&site) || self.awaited.contains_key(&site)
    }

    pub fn awaits(&self, site: SiteId) -> bool {
        self.awaited.contains_key(&site)
    }

    /// The sites that owe their sums, and since when.
    pub fn awaited(&self) -> impl ExactSizeIterator<Item = (SiteId, u64)> {
        self.awaited.iter().map(|(site, since_ms)| (*site, *since_ms))
    }

    /// How many sites' sums have come.
    pub fn answers(&self) -> usize {
        self.parts.len()
    }

    pub fn is_waiting(&self) -> bool {
        !self.awaited.is_empty()
    }

    /// Whether it will be complete once the sites that are awaited have answered.
    pub fn expects_all(&self, present: &[SiteId]) -> bool {
        self.parts.len() + self.awaited.len() >= present.len()
            && present.iter().all(|site| self.expects(*site))
    }

    pub(super) fn is_complete(&self, present: &[SiteId]) -> bool {
        !self.is_waiting() && self.expects_all(present)
    }

    pub(super) fn complete(mut self, tick: Tick, rule: &Rule, scope: &Scope) -> CompletedCut {
        self.wait_only_for(&scope.present);
        assert!(self.parts.values().all(|part| part.sample.tick == tick), "a cut mixes ticks");
        let mut cut = CompletedCut::new(tick, Arc::new(self.parts), &rule.condition);
        let lost = scope.lost_input(rule, tick).map(|site| Reason::Incomplete(site, Caveat::LostInput));
        cut.flaw = (!cut.covers(scope)).then_some(Reason::MissingSites).or(lost).or(cut.flaw);
        cut
    }
}

/// A cut of the sites that were present.
#[derive(Clone, Debug)]
pub(crate) struct CompletedCut {
    pub tick: Tick,
    pub parts: Arc<BTreeMap<SiteId, Part>>,
    pub total: Vec<i128>,
    /// The value, or why there is none.
    pub value: Result<f64, Undefined>,
    /// Why neither SAFE nor FIRING may rest on it: it lacks something, or something has been in doubt since.
    pub flaw: Option<Reason>,
    /// Whether it says nothing of use even about the data at hand, so that another is needed.
    pub void: bool,
}

impl CompletedCut {
    fn new(tick: Tick, parts: Arc<BTreeMap<SiteId, Part>>, condition: &Condition) -> Self {
        let total = add_up(condition.dims(), parts.values().map(|part| &part.sample.sums[..]));
        let caveats = parts.iter().filter_map(|(site, part)| Some((*site, part.sample.caveat.clone()?)));
        let worst = caveats.min_by_key(|(_, caveat)| *caveat != Caveat::Filling);
        let void = matches!(worst, Some((_, Caveat::Filling)));
        let flaw = worst.map(|(site, caveat)| Reason::Incomplete(site, caveat));
        let value = match condition.judge(&total) {
            Finding::Safe(value) | Finding::Across(value) => Ok(value),
            Finding::Undefined(why) => Err(why),
        };
        Self { tick, parts, total, value, flaw, void }
    }

    /// Whether it has the sums of all the scope's sites, but for those that are away for maintenance.
    pub(super) fn covers(&self, scope: &Scope) -> bool {
        scope.missing.is_empty() && scope.present.iter().all(|site| self.parts.contains_key(site))
    }

    /// Leaves out the sites that have been lost. If that changes the side, the cut is too old to go by.
    pub(super) fn narrow(&mut self, condition: &Condition, scope: &Scope) {
        let is_present = |site: &SiteId| scope.present.binary_search(site).is_ok();
        if !self.parts.keys().all(is_present) {
            let mut parts = BTreeMap::clone(&self.parts);
            parts.retain(|site, _| is_present(site));
            let narrowed = Self::new(self.tick, Arc::new(parts), condition);
            let moved = condition.judge(&self.total).side() != condition.judge(&narrowed.total).side();
            *self = Self { flaw: self.flaw.take(), void: self.void || moved, ..narrowed };
        }
    }
}

/// Ingest keeps honest sums far from overflow. Wrapping only stops a dishonest site from crashing the leader.
pub(crate) fn add_up<'a>(dims: usize, parts: impl IntoIterator<Item = &'a [i128]>) -> Vec<i128> {
    let mut total = vec![0_i128; dims];
    for part in parts {
        total.iter_mut().zip(part).for_each(|(total, part)| *total = total.wrapping_add(*part));
    }
    total
}

pub(crate) fn difference(to: &[i128], from: &[i128]) -> Vec<i128> {
    to.iter().zip(from).map(|(to, from)| to.wrapping_sub(*from)).collect()
}
