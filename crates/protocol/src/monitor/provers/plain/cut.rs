//! A cut of a rule that has no keys.

use std::collections::BTreeMap;
use std::sync::Arc;

use safezone_zones::{Condition, Statistic};

use crate::message::Sample;
use crate::monitor::parts::evidence::{Comparison, SumsBySite};
use crate::monitor::provers::cut::{holes_in, source_of};
use crate::monitor::scope::Scope;
use crate::monitor::statuses::prover::Source;
use crate::sums::add_up;
use crate::{Caveat, Cut, Decision, Gaps, Inputs, LogId, Reason, SiteId, Tick};

/// One site's part of a cut.
#[derive(Clone, Debug)]
pub(crate) struct Part {
    pub log: LogId,
    /// That of the process which sent it.
    pub incarnation: u64,
    pub sample: Arc<Sample>,
}

impl Part {
    /// False if the site did not have the sums that it was asked for, and sent zeros in their place.
    pub(super) fn has_sums(&self) -> bool {
        !self.sample.gaps.has(&Caveat::Filling)
    }
}

/// A cut of the sites that were present.
#[derive(Clone, Debug)]
pub(crate) struct CompletedCut {
    pub tick: Tick,
    pub parts: Arc<BTreeMap<SiteId, Part>>,
    /// The sums of the sites that had them.
    pub total: Vec<i128>,
    pub value: Option<f64>,
    /// The batches behind it. It has none if it says nothing of use even about the data at hand.
    pub(super) inputs: Option<Arc<Cut>>,
    /// What it lacks.
    pub(super) flaw: Option<Reason>,
}

impl CompletedCut {
    pub(super) fn new(
        tick: Tick,
        parts: BTreeMap<SiteId, Part>,
        condition: &Condition,
        scope: &Scope,
    ) -> Self {
        assert!(parts.values().all(|part| part.sample.tick == tick), "a cut mixes ticks");
        let sums = parts.values().filter(|part| part.has_sums()).map(|part| &part.sample.sums[..]);
        let total = add_up(condition.dims(), sums);
        let inputs = parts.iter().map(|(site, Part { log, sample, .. })| {
            (Inputs { site: *site, log: *log, span: sample.span }, sample.gaps.flaw())
        });
        let (source, flaw) = source_of(tick, inputs, scope);
        let inputs = if let Source::Cut(inputs) = source { Some(inputs) } else { None };
        Self { tick, value: condition.judge(&total).value(), total, parts: Arc::new(parts), inputs, flaw }
    }

    /// The sums that were the newest at `tick`, to compare a cut with. It is void, as they are of different ticks.
    pub(super) fn of_newest(tick: Tick, parts: BTreeMap<SiteId, Part>, condition: &Condition) -> Self {
        let total = add_up(condition.dims(), parts.values().map(|part| &part.sample.sums[..]));
        Self {
            tick,
            value: condition.estimate(&total),
            total,
            parts: Arc::new(parts),
            inputs: None,
            flaw: None,
        }
    }

    pub(super) fn holes(&self) -> Vec<(SiteId, Gaps)> {
        holes_in(self.parts.iter().map(|(site, part)| (*site, &part.sample.gaps)))
    }

    /// Whether it says nothing of use, so that another is needed.
    pub fn is_void(&self) -> bool {
        self.inputs.is_none()
    }

    /// Whether it may leave out input, other than that of sites on maintenance.
    pub fn is_partial(&self, scope: &Scope) -> bool {
        let lacks =
            |site| self.inputs.as_ref().is_none_or(|it| !it.covers(site) && !it.excluded.contains(&site));
        self.flaw.is_some() || scope.present.iter().chain(&scope.missing).copied().any(lacks)
    }

    /// The same cut less the sites that have been lost, if there are any. If that changes the side, or another site has
    /// returned since, it is too old to go by.
    pub(super) fn narrowed(&self, condition: &Condition, scope: &Scope) -> Option<Self> {
        let is_present = |site: &SiteId| scope.present.binary_search(site).is_ok();
        self.parts.keys().find(|site| !is_present(site))?;
        let mut parts = BTreeMap::clone(&self.parts);
        parts.retain(|site, _| is_present(site));
        let mut narrowed = Self::new(self.tick, parts, condition, scope);
        let has_moved = condition.judge(&self.total).side() != condition.judge(&narrowed.total).side();
        let lacks_a_site = narrowed.parts.len() < scope.present.len();
        narrowed.inputs.take_if(|_| has_moved || lacks_a_site || self.is_void());
        // A site that has returned since casts no doubt that the cut did not have. It may have been away on maintenance.
        if lacks_a_site && scope.missing.is_empty() {
            narrowed.flaw.clone_from(&self.flaw);
        }
        Some(narrowed)
    }

    /// Says which sites moved the value of a decision on this cut, since `earlier`.
    pub(super) fn explain(
        &self,
        decision: &mut Decision,
        condition: &Condition,
        scope: &Scope,
        earlier: Option<&Self>,
    ) {
        let earlier = earlier.filter(|earlier| earlier.tick < self.tick);
        decision.moved_since = earlier.map(|earlier| earlier.tick);
        decision.earlier_sums = earlier
            .filter(|_| condition.statistic != Statistic::Distinct)
            .map(|earlier| earlier.total.clone());
        let Some(value) = self.value else { return };
        let rose = value > earlier.and_then(|earlier| earlier.value).unwrap_or(condition.limit.threshold());
        let (comparison, earlier) =
            (Comparison { condition, total: &self.total, value, rose }, earlier.map(Self::sums_by_site));
        comparison.add_movers(decision, &self.sums_by_site(), &earlier.unwrap_or_default(), scope);
    }

    fn sums_by_site(&self) -> SumsBySite<'_> {
        self.parts.iter().map(|(site, part)| (*site, &part.sample.sums[..])).collect()
    }
}
