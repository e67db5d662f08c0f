//! Cuts: being gathered, and finished.

use std::sync::Arc;

use safezone_zones::{Condition, Finding};

use crate::message::Sample;
use crate::sites::SiteTracker;
use crate::timing::{CUT_DEADLINE_MS, PATIENCE_MS};
use crate::{Caveat, Cut, Decision, Inputs, LogId, Mover, Now, SiteId, Tick};

/// How many of the sites that moved a value are named.
const MOVERS: usize = 10;

/// One site's part of a cut.
#[derive(Clone, Debug)]
pub(super) struct Part {
    pub log: LogId,
    pub sample: Sample,
}

/// A cut that is waiting for sites.
#[derive(Debug)]
pub(super) struct Gathering {
    pub tick: Tick,
    /// When a site that has not answered is probed.
    pub late_ms: u64,
    /// When such a site is missing.
    pub deadline_ms: u64,
    awaited: Vec<bool>,
    waiting: usize,
    parts: Vec<Option<Part>>,
}

impl Gathering {
    /// Waits for every site that is present now.
    pub fn new(now: Now, tick: Tick, sites: &SiteTracker) -> Self {
        let start_ms = now.steady_ms + tick.end_ms().saturating_sub(now.unix_ms);
        let awaited = (0..sites.len()).map(|site| sites.is_present(SiteId(site))).collect::<Vec<_>>();
        Self {
            tick,
            late_ms: start_ms + PATIENCE_MS,
            deadline_ms: start_ms + CUT_DEADLINE_MS,
            waiting: awaited.iter().filter(|awaited| **awaited).count(),
            parts: vec![None; awaited.len()],
            awaited,
        }
    }

    pub fn awaits(&self, site: SiteId) -> bool {
        self.awaited.get(site.index()) == Some(&true)
    }

    pub fn awaited(&self) -> impl Iterator<Item = SiteId> {
        SiteId::number(&self.awaited).filter(|(_, awaited)| **awaited).map(|(site, _)| site)
    }

    /// Stops waiting for a site: it has answered, or is missing.
    pub fn settle(&mut self, site: SiteId, part: Option<Part>) {
        if self.awaits(site) {
            self.awaited[site.index()] = false;
            self.waiting -= 1;
            self.parts[site.index()] = part;
        }
    }

    pub fn is_finished(&self) -> bool {
        self.waiting == 0
    }

    pub fn finish(self, condition: &Condition, sites: &SiteTracker) -> Outcome {
        let sound =
            |site: SiteId| self.parts[site.index()].as_ref().is_some_and(|part| part.sample.caveat.is_none());
        let whole = sites.members().all(sound);
        Outcome::new(self.tick, self.parts.into(), whole, condition)
    }
}

/// A finished cut.
#[derive(Clone, Debug)]
pub(super) struct Outcome {
    pub tick: Tick,
    pub finding: Finding,
    /// Whether SAFE or FIRING may be entered on it: it covers the fleet, and nothing has been in doubt since.
    pub whole: bool,
    /// Whether it says nothing of use even about the data at hand, so that another is needed.
    pub void: bool,
    parts: Arc<[Option<Part>]>,
    total: Vec<i128>,
}

impl Outcome {
    fn new(tick: Tick, parts: Arc<[Option<Part>]>, whole: bool, condition: &Condition) -> Self {
        let samples = || parts.iter().flatten().map(|part| &part.sample);
        let total = add_up(condition.dims(), samples().map(|sample| &sample.sums[..]));
        let void = samples().any(|sample| sample.caveat == Some(Caveat::Filling));
        Self { tick, finding: condition.judge(&total), whole, void, parts, total }
    }

    /// A site that was still filling the rule's window when it answered.
    pub fn filling_site(&self) -> Option<SiteId> {
        let is_filling = |part: &Part| part.sample.caveat == Some(Caveat::Filling);
        SiteId::number(&self.parts)
            .find(|(_, part)| part.as_ref().is_some_and(is_filling))
            .map(|(site, _)| site)
    }

    pub fn sums_of(&self, site: SiteId) -> Option<&[i128]> {
        Some(&self.parts.get(site.index())?.as_ref()?.sample.sums)
    }

    /// Leaves out the sites that have gone missing. If that changes the side, the cut is too old to go by.
    pub fn narrow(&mut self, condition: &Condition, sites: &SiteTracker) {
        if SiteId::number(&self.parts).any(|(site, part)| part.is_some() && !sites.is_present(site)) {
            let parts = SiteId::number(&self.parts)
                .map(|(site, part)| part.clone().filter(|_| sites.is_present(site)));
            let narrowed = Self::new(self.tick, parts.collect(), false, condition);
            let void = self.void || !same_side(self.finding, narrowed.finding);
            *self = Self { void, ..narrowed };
        }
    }

    /// The value with its evidence. Movers are measured from `earlier`.
    pub fn decision(
        &self,
        condition: &Condition,
        fleet_version: u64,
        earlier: Option<&Self>,
    ) -> Option<Decision> {
        let value = value_of(self.finding).filter(|_| !self.void)?;
        let parts = || SiteId::number(&self.parts).filter_map(|(site, part)| Some((site, part.as_ref()?)));
        let inputs =
            parts().map(|(site, part)| Inputs { site, log: part.log, span: part.sample.span }).collect();
        let mut movers: Vec<Mover> = parts()
            .filter_map(|(site, part)| {
                let mut unmoved = self.total.clone();
                add(&mut unmoved, earlier.and_then(|earlier| earlier.sums_of(site)).unwrap_or_default());
                subtract(&mut unmoved, &part.sample.sums);
                let own_value = value_of(condition.judge(&part.sample.sums));
                Some(Mover { site, moved_by: value - value_of(condition.judge(&unmoved))?, own_value })
            })
            .filter(|mover| mover.moved_by != 0.0)
            .collect();
        movers.sort_by(|a, b| b.moved_by.abs().total_cmp(&a.moved_by.abs()));
        movers.truncate(MOVERS);
        Some(Decision {
            value: Some(value),
            across: matches!(self.finding, Finding::Across(_)),
            cut: Arc::new(Cut { tick: self.tick, fleet_version, inputs, excluded: Vec::new() }),
            movers,
            regions: Vec::new(),
            moved_since: earlier.map(|earlier| earlier.tick),
            sums: self.total.clone(),
            earlier_sums: earlier.map(|earlier| earlier.total.clone()),
        })
    }
}

pub(super) fn value_of(finding: Finding) -> Option<f64> {
    match finding {
        Finding::Safe(value) | Finding::Across(value) => Some(value),
        Finding::Undefined(_) => None,
    }
}

/// Whether two findings would give the same status.
pub(super) fn same_side(a: Finding, b: Finding) -> bool {
    match (a, b) {
        (Finding::Undefined(a), Finding::Undefined(b)) => a == b,
        _ => std::mem::discriminant(&a) == std::mem::discriminant(&b),
    }
}

pub(super) fn add_up<'a>(dims: usize, parts: impl Iterator<Item = &'a [i128]>) -> Vec<i128> {
    let mut total = vec![0; dims];
    parts.for_each(|part| add(&mut total, part));
    total
}

// Ingest keeps honest sums far from overflow. Wrapping only stops a dishonest site from crashing the leader.
fn add(total: &mut [i128], part: &[i128]) {
    total.iter_mut().zip(part).for_each(|(total, part)| *total = total.wrapping_add(*part));
}

pub(super) fn subtract(total: &mut [i128], part: &[i128]) {
    total.iter_mut().zip(part).for_each(|(total, part)| *total = total.wrapping_sub(*part));
}
