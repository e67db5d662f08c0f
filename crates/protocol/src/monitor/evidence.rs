//! The sites and regions that moved a value, which are published with its status.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use safezone_zones::{Condition, Limit};

use super::Scope;
use super::alert::ACQUITTED_PART;
use super::cut::{add_up, difference};
use crate::store::Blame;
use crate::{Mover, RegionMover, SiteId};

/// The label that says which region a site is in.
const REGION: &str = "region";

/// A value that differs by less than this part of itself may differ only by rounding.
const ROUNDING: f64 = 1e-12;

/// With this part, a site holds an incident unless its last sums clear it.
const NEWCOMERS_PART: f64 = 0.2;

/// A site's move may be chance, or a drift since an old cut. So it counts for no more than so many times what its absence would
/// hide, and no less than so many times under itself. That holds an incident if the site's last sums are lost.
const MOVE_TIMES: f64 = 3.0;

pub(super) type SumsBySite<'a> = BTreeMap<SiteId, &'a [i128]>;

/// A value, and the way that it went, for the sites to be compared with.
pub(super) struct Comparison<'a> {
    pub condition: &'a Condition,
    pub total: &'a [i128],
    pub value: f64,
    pub rose: bool,
}

/// Who moved a value most, the strongest first.
pub(super) struct Explanation {
    pub movers: Vec<Mover>,
    pub regions: Vec<RegionMover>,
    /// Each site has its part of the move, or of the [excess](failing) if that is more.
    pub blames: Vec<Blame>,
}

#[expect(clippy::cast_possible_truncation, clippy::cast_sign_loss, reason = "a part lies from 0 to 1")]
fn blame(site: SiteId, part: f64) -> Blame {
    Blame { site, part: ((part * f64::from(Blame::WHOLE)).ceil() as u32).max(ACQUITTED_PART + 1) }
}

/// The greatest parts, with one for a site at most.
pub(super) fn worst(mut blames: Vec<Blame>) -> Vec<Blame> {
    blames.sort_by_key(|it| Reverse(it.part));
    let mut named = BTreeSet::new();
    blames.iter().copied().filter(|it| named.insert(it.site)).take(Blame::NAMED).collect()
}

/// The sites with the greatest parts of those excesses that are above 0.
pub(super) fn parts_of(mut excesses: Vec<(SiteId, f64)>) -> Vec<Blame> {
    excesses.retain(|(_, excess)| *excess > 0.0);
    let whole: f64 = excesses.iter().map(|(_, excess)| excess).sum();
    worst(excesses.into_iter().map(|(site, excess)| blame(site, excess / whole)).collect())
}

/// How far the value of some sums lies beyond the limit, however few their records are.
pub(super) fn excess_under(condition: &Condition) -> impl Fn(&[i128]) -> Option<f64> {
    let condition = Condition { min_records: 0, ..condition.clone() };
    let sign = if matches!(condition.limit, Limit::Above(_)) { 1.0 } else { -1.0 };
    move |sums| Some(sign * (condition.estimate(sums)? - condition.limit.threshold()))
}

/// The same times their records, unless the value is a total. That of a mean adds up over sites.
pub(super) fn weighed_excess_under(condition: &Condition) -> impl Fn(&[i128]) -> Option<f64> {
    let (excess, is_per_record) = (excess_under(condition), condition.statistic.is_per_record());
    move |sums| Some(excess(sums)? * if is_per_record { condition.count(sums) as f64 } else { 1.0 })
}

/// The sites that are across by themselves, each with its part of the excess. A large one may have most of that, although
/// the value would be still worse without it.
pub(super) fn failing(condition: &Condition, parts: &SumsBySite<'_>) -> Vec<Blame> {
    let excess = weighed_excess_under(condition);
    // Every site is across by itself under a total that fires on silence.
    let is_silent = excess(&vec![0; condition.dims()]).is_some_and(|it| it > 0.0);
    let parts = parts.iter().filter(|_| !is_silent);
    parts_of(parts.filter_map(|(site, sums)| Some((*site, excess(sums)?))).collect())
}

impl Comparison<'_> {
    /// The sites and the regions that moved the value most. A site with no `earlier` sums is compared with its absence.
    pub fn movers(&self, parts: &SumsBySite<'_>, earlier: &SumsBySite<'_>, scope: &Scope) -> Explanation {
        let mut regions: BTreeMap<&String, Vec<SiteId>> = BTreeMap::new();
        for site in parts.keys() {
            if let Some(region) = scope.fleet.sites[site.index()].labels.get(REGION) {
                regions.entry(region).or_default().push(*site);
            }
        }
        let (sites, whole) = self.strongest(parts, earlier, parts.keys().map(|site| (*site, vec![*site])));
        let region = |(region, Mover { moved_by, own_value, rest_value, records, .. }): (&String, _)| {
            RegionMover { region: region.clone(), moved_by, own_value, rest_value, records }
        };
        let mut blames = failing(self.condition, parts);
        blames.extend(sites.iter().map(|(site, mover)| {
            // A site that has returned since moves a total by all that it has, however well it is.
            let is_new = !(earlier.is_empty()
                || earlier.contains_key(site)
                || self.condition.statistic.is_per_record());
            let most = if is_new { (mover.moved_by / self.value).abs().max(NEWCOMERS_PART) } else { 1.0 };
            let hidden = mover.rest_value.map_or(1.0, |rest| (self.value - rest) / mover.moved_by);
            blame(
                *site,
                most.min(mover.moved_by / whole) * (MOVE_TIMES * hidden).clamp(1.0 / MOVE_TIMES, 1.0),
            )
        }));
        Explanation {
            blames: worst(blames),
            movers: sites.into_iter().map(|(site, mover)| Mover { site, ..mover }).collect(),
            regions: self.strongest(parts, earlier, regions).0.into_iter().map(region).collect(),
        }
    }

    /// The sets of sites that pushed the value furthest, and how far all sets did. A set that pulled against the way the
    /// value went is not to blame, and is left out however hard it pulled.
    fn strongest<K>(
        &self,
        parts: &SumsBySite<'_>,
        earlier: &SumsBySite<'_>,
        sets: impl IntoIterator<Item = (K, Vec<SiteId>)>,
    ) -> (Vec<(K, Mover)>, f64) {
        let (condition, dims) = (Condition { min_records: 0, ..self.condition.clone() }, self.total.len());
        let moved = |(key, sites): (K, Vec<SiteId>)| {
            let sums_in = |parts: &SumsBySite<'_>| {
                add_up(dims, sites.iter().filter_map(|site| parts.get(site).copied()))
            };
            let own = sums_in(parts);
            let unmoved = add_up(dims, [&difference(self.total, &own)[..], &sums_in(earlier)]);
            // Without the only sites that have records there is no value, so they account for all of the excess.
            let has_all_records = condition.count(&unmoved) == 0;
            let without =
                condition.estimate(&unmoved).or(has_all_records.then(|| condition.limit.threshold()))?;
            let moved_by = self.value - without;
            (moved_by.abs() > ROUNDING * self.value.abs() && (moved_by > 0.0) == self.rose)
                .then_some((key, moved_by, own))
        };
        let mut sets: Vec<_> = sets.into_iter().filter_map(moved).collect();
        sets.sort_by(|a, b| b.1.abs().total_cmp(&a.1.abs()));
        let describe = |(key, moved_by, own): (K, f64, Vec<i128>)| {
            let own_value = condition.judge(&own).value();
            let rest_value =
                condition.estimate(&difference(self.total, &own)).filter(|_| !earlier.is_empty());
            let records = u64::try_from(condition.count(&own)).unwrap_or(0);
            (key, Mover { moved_by, own_value, rest_value, records, ..Mover::default() })
        };
        let whole = sets.iter().map(|(_, moved_by, _)| moved_by).sum();
        (sets.into_iter().take(Blame::NAMED).map(describe).collect(), whole)
    }
}
