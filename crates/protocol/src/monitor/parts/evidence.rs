//! The sites and regions that moved a value, which are published with its status.

use std::collections::BTreeMap;

use safezone_rules::{Rule, Window};
use safezone_zones::{Binary, Condition, Expr, Finding, Limit, Statistic};

use crate::monitor::scope::Scope;
use crate::sums::{add_up, difference};
use crate::{Decision, Mover, OtherMovers, RegionMover, SiteId};

/// The label that says which region a site is in.
const REGION: &str = "region";

/// A value that differs by less than this part of itself may differ only by rounding.
const ROUNDING: f64 = 1e-12;

/// So many sites are named for one move, and as many regions.
const NAMED: usize = 10;

/// A site is failing if it makes this part of the excess.
const FAILING_PART: f64 = 0.1;

pub(in crate::monitor) type SumsBySite<'a> = BTreeMap<SiteId, &'a [i128]>;

/// A value, and the way that it went, for the sites to be compared with.
pub(in crate::monitor) struct Comparison<'a> {
    pub condition: &'a Condition,
    pub total: &'a [i128],
    pub value: f64,
    pub rose: bool,
}

/// How far the value of some sums lies beyond the limit, however few their records are.
pub(in crate::monitor) fn excess_under(condition: &Condition) -> impl Fn(&[i128]) -> Option<f64> {
    let condition = Condition { min_records: 0, ..condition.clone() };
    let sign = if matches!(condition.limit, Limit::Above(_)) { 1.0 } else { -1.0 };
    move |sums| Some(sign * (condition.estimate(sums)? - condition.limit.threshold()))
}

/// The sites that are across by themselves, and make a good part of the excess. That is how far a value is across, times its
/// records unless it is a total.
pub(in crate::monitor) fn failing(condition: &Condition, parts: &SumsBySite<'_>) -> Vec<SiteId> {
    let (excess, is_per_record) = (excess_under(condition), condition.statistic.is_per_record());
    let weighed = |(site, sums): (&SiteId, &&[i128])| {
        let excess = excess(sums)? * if is_per_record { condition.count(sums) as f64 } else { 1.0 };
        (excess > 0.0).then_some((*site, excess))
    };
    let excesses = Vec::from_iter(parts.iter().filter_map(weighed));
    let least = FAILING_PART * excesses.iter().map(|(_, excess)| excess).sum::<f64>();
    excesses.into_iter().filter(|(_, excess)| *excess >= least).map(|(site, _)| site).collect()
}

impl Comparison<'_> {
    /// Gives a decision the sites and the regions that moved the value most. A site with no `earlier` sums is compared with
    /// its absence.
    pub fn add_movers(
        &self,
        decision: &mut Decision,
        parts: &SumsBySite<'_>,
        earlier: &SumsBySite<'_>,
        scope: &Scope,
    ) {
        let mut regions: BTreeMap<&String, Vec<SiteId>> = BTreeMap::new();
        for site in parts.keys() {
            if let Some(region) = scope.fleet.sites[site.index()].labels.get(REGION) {
                regions.entry(region).or_default().push(*site);
            }
        }
        let (sites, others) = self.strongest(parts, earlier, parts.keys().map(|site| (*site, vec![*site])));
        let region = |(region, Mover { moved_by, own_value, sums, .. }): (&String, _)| RegionMover {
            region: region.clone(),
            moved_by,
            own_value,
            sums,
        };
        decision.movers = sites.into_iter().map(|(site, mover)| Mover { site, ..mover }).collect();
        decision.regions = self.strongest(parts, earlier, regions).0.into_iter().map(region).collect();
        (decision.other_movers, decision.compares_sites) = (others, true);
    }

    /// The sets of sites that pushed the value furthest. A set that pulled against the way the
    /// value went is not to blame, and is left out however hard it pulled.
    fn strongest<K>(
        &self,
        parts: &SumsBySite<'_>,
        earlier: &SumsBySite<'_>,
        sets: impl IntoIterator<Item = (K, Vec<SiteId>)>,
    ) -> (Vec<(K, Mover)>, OtherMovers) {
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
        let mut others = OtherMovers::default();
        for (_, _, own) in sets.split_off(sets.len().min(NAMED)) {
            others.sites += 1;
            others.across +=
                u32::from(condition.estimate(&own).is_some_and(|it| condition.limit.is_across(it)));
        }
        let describe = |(key, moved_by, sums): (K, f64, Vec<i128>)| {
            (key, Mover { moved_by, own_value: condition.judge(&sums).value(), sums, ..Mover::default() })
        };
        (sets.into_iter().map(describe).collect(), others)
    }
}

/// Whether a window with no records is across, as for a total with `below`. Only records can bring such a value back.
pub(crate) fn fires_on_silence(rule: &Rule) -> bool {
    // The limit in such a rule's condition is no key's.
    if rule.has_own_limits() && rule.own_limit().threshold().is_none() {
        return rule.key_limits.forget_after_ticks > 0;
    }
    let condition = safezone_zones::Condition { min_records: 0, ..rule.condition.clone() };
    matches!(condition.judge(&vec![0; condition.dims()]), Finding::Across(_))
}

/// Whether an empty window is across for any of a rule's keys, whatever limits they have.
pub fn may_fire_on_silence(rule: &Rule) -> bool {
    rule.key_limits.forget_after_ticks > 0 || fires_on_silence(rule)
}

/// Whether a rule does arithmetic between windows. A burn rate does not: it only takes the lower of their values.
pub(in crate::monitor) fn compares_windows(rule: &Rule) -> bool {
    /// The windows that a formula reads, or `None` if it compares some.
    fn windows(rule: &Rule, formula: &Expr) -> Option<Vec<Window>> {
        match formula {
            Expr::Total(nth) => Some(vec![rule.windows[*nth]]),
            Expr::Constant(_) | Expr::Mean(_) => Some(Vec::new()),
            Expr::Unary(_, inner) => windows(rule, inner),
            Expr::Binary(function, left, right) => {
                let sides = [windows(rule, left)?, windows(rule, right)?];
                let is_apart =
                    matches!(function, Binary::Min | Binary::Max) || sides.iter().any(Vec::is_empty);
                Some(sides.concat()).filter(|all| is_apart || all.iter().all(|it| *it == all[0]))
            }
        }
    }
    matches!(&rule.condition.statistic, Statistic::Totals { formula, .. } if windows(rule, formula).is_none())
}

#[cfg(test)]
mod tests {
    use safezone_rules::RuleSet;

    use super::{compares_windows, may_fire_on_silence};

    #[test]
    fn a_burn_rate_compares_no_windows() {
        for (value, compares) in [
            ("rate()[10s] / rate()", true),
            ("abs(mean(x)[1m] - mean(x)[5m])", true),
            ("sum(x) / count()", false),
            ("min(sum(x)[1m] / count()[1m], sum(x)[5m] / count()[5m]) / 0.001", false),
        ] {
            let rule =
                format!("fields.x.type = 'number'\n[[rule]]\nname = 'r'\nvalue = '{value}'\nabove = 2");
            assert_eq!(compares_windows(&RuleSet::parse(&rule).unwrap().rules()[0]), compares, "{value}");
        }
    }

    #[test]
    fn a_default_of_zero_does_not_keep_rows_from_firing_on_silence() {
        let rule =
            "fields.key.type = 'string'\n[[rule]]\nname = 'r'\nvalue = 'count()'\nby = ['key']\ntable = 't'";
        let rules = RuleSet::parse(&format!("{rule}\nbelow = {{ column = 'least', default = 0 }}")).unwrap();
        assert!(may_fire_on_silence(&rules.rules()[0]));
    }
}
