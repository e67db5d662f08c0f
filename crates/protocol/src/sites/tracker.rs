//! The fleet as the leader sees it: who is present, and what stands in the way of a whole cut.

use std::collections::BTreeMap;
use std::ops::{Index, IndexMut};

use super::progress::{Presence, SiteProgress};
use crate::message::RuleIndex;
use crate::planted::Bug;
use crate::store::{Fleet, Mark};
use crate::timing::CUT_DEADLINE_MS;
use crate::{Caveat, Now, Reason, SiteId, Tick};

/// A lease is ended this much early, so that UNCERTAIN is stored by the time it would have ended.
const COMMIT_MS: u64 = 100;

/// A site that is lost this many times…
const FLAPS: usize = 3;

/// …within this long…
const FLAP_SPAN_MS: u64 = 180_000;

/// …holds SAFE back until this long after it was last lost. Each return to SAFE costs a cut.
const HOLD_MS: u64 = 45_000;

#[derive(Debug)]
pub(crate) struct SiteTracker {
    /// By site id. A retired site has none.
    progress: Vec<Option<SiteProgress>>,
    /// Sites that have never been heard are waited for until then.
    expected_until_ms: u64,
    /// When sites were lately lost, oldest first.
    losses: BTreeMap<SiteId, Vec<u64>>,
    /// Until then, a loss is the leader's own doing.
    pardoned_until_ms: u64,
    /// A site with two processes, and until when that counts against it.
    pub duplicate: Option<(SiteId, u64)>,
}

/// What stands in the way of SAFE or FIRING, gathered once for all rules.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct Doubts {
    pub missing: Vec<SiteId>,
    pub flapping: Option<SiteId>,
    duplicate: Option<SiteId>,
    /// The latest loss of input.
    loss: Option<(Tick, SiteId)>,
    caveats: BTreeMap<RuleIndex, (SiteId, Caveat)>,
}

impl SiteTracker {
    /// Every site starts out present, but for those that the last leader found missing.
    pub fn new(now: Now, fleet: &Fleet, marks: &BTreeMap<SiteId, Mark>, missing: &[SiteId]) -> Self {
        let mut sites = Self {
            progress: Vec::new(),
            expected_until_ms: 0,
            losses: BTreeMap::new(),
            pardoned_until_ms: 0,
            duplicate: None,
        };
        sites.set_fleet(now, fleet);
        for (site, _) in fleet.members() {
            let presence =
                if missing.binary_search(&site).is_ok() { Presence::Absent } else { Presence::Present };
            sites[site] = SiteProgress::new(presence, marks.get(&site).copied());
        }
        sites
    }

    pub fn set_fleet(&mut self, now: Now, fleet: &Fleet) {
        self.progress.resize_with(fleet.sites.len(), || Some(SiteProgress::new(Presence::Present, None)));
        for (progress, member) in self.progress.iter_mut().zip(&fleet.sites) {
            progress.take_if(|_| member.retired);
        }
        self.expected_until_ms = now.steady_ms + CUT_DEADLINE_MS;
    }

    /// One more than the highest site id.
    pub fn len(&self) -> u32 {
        self.progress.len() as u32
    }

    pub fn get_mut(&mut self, site: SiteId) -> Option<&mut SiteProgress> {
        self.progress.get_mut(site.index())?.as_mut()
    }

    pub fn members(&self) -> impl Iterator<Item = (SiteId, &SiteProgress)> {
        SiteId::number(&self.progress).filter_map(|(site, progress)| Some((site, progress.as_ref()?)))
    }

    pub fn progress_mut(&mut self) -> impl Iterator<Item = &mut SiteProgress> {
        self.progress.iter_mut().flatten()
    }

    pub fn is_present(&self, site: SiteId) -> bool {
        matches!(self.progress.get(site.index()), Some(Some(progress)) if progress.presence == Presence::Present)
    }

    pub fn present(&self) -> impl Iterator<Item = SiteId> {
        (0..self.len()).map(SiteId).filter(|site| self.is_present(*site))
    }

    /// For each site id, whether it is present.
    pub fn presence(&self) -> Vec<bool> {
        (0..self.len()).map(|site| self.is_present(SiteId(site))).collect()
    }

    /// The sites that orders go to.
    pub fn attending(&self) -> Vec<SiteId> {
        self.members()
            .filter(|(_, progress)| progress.presence != Presence::Absent)
            .map(|(site, _)| site)
            .collect()
    }

    /// The sites whose lease is about to end.
    pub fn lapsed(&self, now: Now, lease_ms: u64) -> Vec<SiteId> {
        let ends_ms = |progress: &SiteProgress| {
            progress.heard_ms.map_or(self.expected_until_ms, |ms| ms + lease_ms - COMMIT_MS)
        };
        let lapsed = |progress: &SiteProgress| {
            progress.presence != Presence::Absent && now.steady_ms >= ends_ms(progress)
        };
        let lapsed =
            self.members().filter(|(_, progress)| lapsed(progress) && !Bug::SafePastLease.is_planted());
        lapsed.map(|(site, _)| site).collect()
    }

    /// When the first lease of a present site ends.
    pub fn first_lease_end_ms(&self, lease_ms: u64) -> Option<u64> {
        let heard = self.present().filter_map(|site| self[site].heard_ms);
        heard.min().map(|ms| ms + lease_ms).filter(|_| !Bug::SafePastLease.is_planted())
    }

    /// The leader has slept. Leases that end before it can have heard the sites again do not count as flaps.
    pub fn pardon(&mut self, now: Now) {
        self.pardoned_until_ms = now.steady_ms + CUT_DEADLINE_MS;
    }

    pub fn lose(&mut self, now: Now, site: SiteId) {
        let is_pardoned = now.steady_ms < self.pardoned_until_ms;
        let progress = &mut self[site];
        let flapped = progress.presence == Presence::Present && progress.heard_ms.is_some() && !is_pardoned;
        (progress.presence, progress.probed_ms) = (Presence::Absent, None);
        if flapped {
            let losses = self.losses.entry(site).or_default();
            losses.push(now.steady_ms);
            losses.drain(..losses.len().saturating_sub(FLAPS));
        }
    }

    pub fn marks(&self) -> BTreeMap<SiteId, Mark> {
        self.members().filter_map(|(site, progress)| Some((site, progress.mark?))).collect()
    }

    pub fn doubts(&self, now: Now) -> Doubts {
        let is_member = |site: &SiteId| matches!(self.progress.get(site.index()), Some(Some(_)));
        let flaps = |losses: &[u64]| {
            let (first, last) = (losses[0], losses[losses.len() - 1]);
            losses.len() == FLAPS && last - first <= FLAP_SPAN_MS && now.steady_ms < last + HOLD_MS
        };
        let duplicate = self.duplicate.filter(|(_, until_ms)| now.steady_ms < *until_ms);
        let mut doubts = Doubts {
            duplicate: duplicate.map(|(site, _)| site).filter(is_member),
            flapping: self
                .losses
                .iter()
                .filter(|(_, losses)| flaps(losses))
                .map(|(site, _)| *site)
                .find(is_member),
            ..Doubts::default()
        };
        for (site, progress) in self.members() {
            doubts.loss = doubts.loss.max(progress.mark.and_then(|mark| Some((mark.lost_through?, site))));
            if progress.presence != Presence::Present {
                doubts.missing.push(site);
                continue;
            }
            for (rule, caveat) in &progress.caveats {
                if *caveat == Caveat::Filling || !doubts.caveats.contains_key(rule) {
                    doubts.caveats.insert(*rule, (site, caveat.clone()));
                }
            }
        }
        doubts
    }
}

impl Doubts {
    /// Why no cut at `tick` could decide a rule.
    pub fn reason(&self, rule: RuleIndex, window_ticks: u64, tick: Tick) -> Option<Reason> {
        let missing = (!self.missing.is_empty()).then_some(Reason::MissingSites);
        let lost =
            self.lost_input(window_ticks, tick).map(|site| Reason::Incomplete(site, Caveat::LostInput));
        let caveat =
            || self.caveats.get(&rule).map(|(site, caveat)| Reason::Incomplete(*site, caveat.clone()));
        self.duplicate.map(Reason::DuplicateSite).or(missing).or(lost).or_else(caveat)
    }

    /// A site whose lost input is still in the window at `tick`.
    pub fn lost_input(&self, window_ticks: u64, tick: Tick) -> Option<SiteId> {
        self.loss.filter(|(through, _)| tick < *through + window_ticks).map(|(_, site)| site)
    }

    pub fn is_filling(&self, rule: RuleIndex) -> bool {
        matches!(self.caveats.get(&rule), Some((_, Caveat::Filling)))
    }
}

impl Index<SiteId> for SiteTracker {
    type Output = SiteProgress;

    fn index(&self, site: SiteId) -> &SiteProgress {
        self.progress[site.index()].as_ref().expect("only members are looked up")
    }
}

impl IndexMut<SiteId> for SiteTracker {
    fn index_mut(&mut self, site: SiteId) -> &mut SiteProgress {
        self.get_mut(site).expect("only members are looked up")
    }
}
