//! Cuts: the answers of many sites about one and the same tick.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::monitor::scope::Scope;
use crate::monitor::statuses::prover::Source;
use crate::{Caveat, Cut, GapKind, Gaps, Inputs, Now, Reason, SiteId, Tick};

/// The answers that have come for one tick. It is a cut once every present site but the latecomers has sent its part.
#[derive(Clone, Debug)]
pub(crate) struct PendingCut<Part> {
    parts: BTreeMap<SiteId, Part>,
    /// The sites that owe their part, and since when on the steady clock they could have sent it.
    awaited: BTreeMap<SiteId, u64>,
}

impl<Part> Default for PendingCut<Part> {
    fn default() -> Self {
        Self { parts: BTreeMap::new(), awaited: BTreeMap::new() }
    }
}

impl<Part> PendingCut<Part> {
    /// Waits for a site's part. False if it has come, or is awaited already.
    pub(super) fn wait_for(&mut self, now: Now, tick: Tick, site: SiteId) -> bool {
        let is_new = !self.expects(site);
        if is_new {
            self.wait_again(now, tick, &[site]);
        }
        is_new
    }

    /// Waits for these sites to answer once `tick` has ended, even for those whose parts have come.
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

    /// Whether a site's part has come or is awaited.
    pub fn expects(&self, site: SiteId) -> bool {
        self.parts.contains_key(&site) || self.awaited.contains_key(&site)
    }

    pub fn awaits(&self, site: SiteId) -> bool {
        self.awaited.contains_key(&site)
    }

    /// The sites that owe their parts, and since when.
    pub fn awaited(&self) -> impl ExactSizeIterator<Item = (SiteId, u64)> {
        self.awaited.iter().map(|(site, since_ms)| (*site, *since_ms))
    }

    /// How many sites' parts have come.
    pub fn answers(&self) -> usize {
        self.parts.len()
    }

    pub fn is_waiting(&self) -> bool {
        !self.awaited.is_empty()
    }

    /// Whether it will be complete once the sites that are awaited have answered.
    pub fn expects_all(&self, tick: Tick, scope: &Scope) -> bool {
        let expected = self.parts.len() + self.awaited.len();
        2 * expected >= scope.present.len() && {
            let others = scope.present.len() - self.latecomers(tick, scope).len();
            expected >= others && scope.present.iter().filter(|site| self.expects(**site)).count() == others
        }
    }

    /// See [`Scope::latecomers`]. There are none if they are the last to return, since a whole cut is then asked for at once.
    pub(super) fn latecomers(&self, tick: Tick, scope: &Scope) -> Vec<SiteId> {
        Some(scope.latecomers(tick, |site| self.expects(site)))
            .filter(|late| !scope.is_mended_by(late))
            .unwrap_or_default()
    }

    pub(super) fn is_complete(&self, tick: Tick, scope: &Scope) -> bool {
        !self.is_waiting() && self.expects_all(tick, scope)
    }

    /// The parts of the sites that are present.
    pub(super) fn into_parts(mut self, present: &[SiteId]) -> BTreeMap<SiteId, Part> {
        self.wait_only_for(present);
        self.parts
    }
}

/// What sums with these inputs and caveats can be used for, and why they are not whole. The sites are in order.
pub(super) fn source_of<'a>(
    tick: Tick,
    parts: impl Iterator<Item = (Inputs, Option<&'a Caveat>)>,
    scope: &Scope,
) -> (Source, Option<Reason>) {
    let (inputs, caveats): (Vec<_>, Vec<_>) = parts.unzip();
    let is_left_out = |site: &SiteId| inputs.binary_search_by_key(site, |inputs| inputs.site).is_err();
    // A site that is filling has sent zeros in place of its sums, which is worse than any other caveat. Next comes a
    // window that is known only in part, since that decides whether a total may page.
    let caveats = inputs.iter().zip(caveats).filter_map(|(inputs, caveat)| {
        let lacks_sums = scope.may_be_of_an_old_copy(inputs, tick);
        Some((inputs.site, if lacks_sums { &Caveat::Filling } else { caveat? }))
    });
    let worst = caveats.min_by_key(|(_, caveat)| match caveat {
        Caveat::Filling => 0,
        Caveat::LacksField(_) => 1,
        Caveat::ShortLog => 2,
        _ => 3,
    });
    let missing = scope.present.iter().any(is_left_out).then_some(Reason::MissingSites);
    let flaw = worst.map(|(site, caveat)| Reason::Incomplete(site, caveat.clone())).or(missing);
    // With no inputs there is a finding only if sites are missing: it ends a partial finding that they were part of.
    if (inputs.is_empty() && scope.missing.is_empty()) || matches!(worst, Some((_, Caveat::Filling))) {
        return (Source::Void, flaw);
    }
    let excluded = scope.excluded.iter().copied().filter(is_left_out).collect();
    (Source::Cut(Arc::new(Cut { tick, fleet_version: scope.fleet.version, inputs, excluded })), flaw)
}

/// See [`Round::holes`](crate::monitor::statuses::prover::Round::holes).
pub(super) fn holes_in<'a>(parts: impl Iterator<Item = (SiteId, &'a Gaps)>) -> Vec<(SiteId, Gaps)> {
    let holes =
        |gaps: &Gaps| Gaps::from_iter(gaps.iter().filter(|it| it.cause.kind() == GapKind::Refused).cloned());
    parts.map(|(site, gaps)| (site, holes(gaps))).filter(|(_, holes)| !holes.is_empty()).collect()
}
