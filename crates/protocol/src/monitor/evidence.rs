//! What is published with a status: the cut's inputs, and the sites that moved the value.

use std::collections::BTreeMap;
use std::sync::Arc;

use safezone_zones::Condition;

use super::Scope;
use super::cut::{CompletedCut, add_up, difference};
use crate::{Cut, Decision, Inputs, Mover, RegionMover, SiteId};

/// The label that says which region a site is in.
const REGION: &str = "region";

/// How many of the sites or regions that moved a value are named.
const MOVERS: usize = 10;

impl CompletedCut {
    /// The batches behind it.
    pub fn inputs(&self, scope: &Scope) -> Arc<Cut> {
        let inputs = self.parts.iter().map(|(site, part)| Inputs {
            site: *site,
            log: part.log,
            span: part.sample.span,
        });
        let excluded = scope.excluded.iter().copied().filter(|site| !self.parts.contains_key(site));
        let fleet_version = scope.fleet.version;
        Arc::new(Cut {
            tick: self.tick,
            fleet_version,
            inputs: inputs.collect(),
            excluded: excluded.collect(),
        })
    }

    /// The value with its evidence. Movers are measured from `earlier`. The alert fills in `across`.
    pub(super) fn decision(&self, condition: &Condition, scope: &Scope, earlier: Option<&Self>) -> Decision {
        let earlier = earlier.filter(|earlier| earlier.tick < self.tick);
        Decision {
            value: self.value.ok(),
            across: false,
            cut: self.inputs(scope),
            movers: self.movers(condition, earlier),
            regions: self.regions(condition, scope, earlier),
            moved_since: earlier.map(|earlier| earlier.tick),
            sums: self.total.clone(),
            earlier_sums: earlier.map(|earlier| earlier.total.clone()),
        }
    }

    fn movers(&self, condition: &Condition, earlier: Option<&Self>) -> Vec<Mover> {
        let sites = self.parts.keys().map(|site| (*site, vec![*site]));
        let strongest = self.strongest(condition, earlier, sites);
        strongest.map(|(site, moved_by, own_value)| Mover { site, moved_by, own_value }).collect()
    }

    fn regions(&self, condition: &Condition, scope: &Scope, earlier: Option<&Self>) -> Vec<RegionMover> {
        let mut regions: BTreeMap<&String, Vec<SiteId>> = BTreeMap::new();
        for site in self.parts.keys() {
            if let Some(region) = scope.fleet.sites[site.index()].labels.get(REGION) {
                regions.entry(region).or_default().push(*site);
            }
        }
        let strongest = self.strongest(condition, earlier, regions);
        strongest
            .map(|(region, moved_by, own_value)| RegionMover { region: region.clone(), moved_by, own_value })
            .collect()
    }

    /// The sets of sites that pushed the value furthest, each with how far and with its own value. A set that
    /// pulled against the way the value went is not to blame, and is left out however hard it pulled.
    fn strongest<K>(
        &self,
        condition: &Condition,
        earlier: Option<&Self>,
        sets: impl IntoIterator<Item = (K, Vec<SiteId>)>,
    ) -> impl Iterator<Item = (K, f64, Option<f64>)> {
        let before = earlier.and_then(|earlier| earlier.value.ok()).unwrap_or(condition.limit.threshold());
        let moved = |(key, sites): (K, Vec<SiteId>)| {
            let (value, own) = (self.value.ok()?, self.sums_of(&sites));
            let mut unmoved = difference(&self.total, &own);
            if let Some(earlier) = earlier {
                unmoved = add_up(own.len(), [&unmoved[..], &earlier.sums_of(&sites)]);
            }
            let moved_by = value - condition.estimate(&unmoved)?;
            (moved_by != 0.0 && (moved_by > 0.0) == (value > before)).then_some((key, moved_by, own))
        };
        let mut sets: Vec<_> = sets.into_iter().filter_map(moved).collect();
        sets.sort_by(|a, b| b.1.abs().total_cmp(&a.1.abs()));
        let alone = Condition { min_records: 0, ..condition.clone() };
        sets.into_iter()
            .take(MOVERS)
            .map(move |(key, moved_by, own)| (key, moved_by, alone.judge(&own).value()))
    }

    fn sums_of(&self, sites: &[SiteId]) -> Vec<i128> {
        add_up(self.total.len(), sites.iter().filter_map(|site| Some(&self.parts.get(site)?.sample.sums[..])))
    }
}
