//! What a page says about why it was sent.

use safezone_protocol::store::Fleet;
use safezone_protocol::{Change, Decision, Epoch, SiteId, Status, Tick};
use safezone_rules::Rule;
use safezone_zones::Limit;
use serde::{Deserialize, Serialize};

use crate::{CategoryShare, category_shares};

/// A page is read on a phone. The cut has the full lists.
const NAMED_SITES_MAX: usize = 5;

/// A change in brief, or for an alert that follows no change, only a summary.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Evidence {
    /// The change's epoch, which also names its cut. With no change, the last epoch at the time.
    pub epoch: Epoch,
    /// `SAFE`, `FIRING` or `UNCERTAIN`. An alert about a site has none.
    pub status: Option<String>,
    /// One sentence for people.
    pub summary: String,
    /// The rule's `where`.
    #[serde(rename = "where")]
    pub filter: Option<String>,
    /// The tick of the cut, if there is one.
    pub cut_tick: Option<Tick>,
    /// The value at that cut.
    pub value: Option<f64>,
    /// The first few of the sites that moved the value most.
    pub movers: Vec<String>,
    /// The same sites, each with its own value.
    pub sites: Vec<OwnValue>,
    /// The regions that moved the value most.
    pub regions: Vec<OwnValue>,
    /// The categories whose shares moved most.
    pub categories: Vec<CategoryShare>,
    /// The first few of the sites that were missing.
    pub missing_sites: Vec<String>,
    /// The first few of the sites that were away for maintenance.
    pub excluded_sites: Vec<String>,
}

/// A rule's value over the records of one site or one region alone.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OwnValue {
    /// The site or the region.
    pub name: String,
    /// Null if those records give no value.
    pub value: Option<f64>,
}

impl Evidence {
    /// `reason` says why the change is UNCERTAIN, if it is.
    pub(crate) fn of(change: &Change, rule: &Rule, fleet: &Fleet, reason: Option<String>) -> Self {
        let decision = change.status.decision();
        let (status, missing) = match &change.status {
            Status::Safe(_) => ("SAFE", &[][..]),
            Status::Firing(_) => ("FIRING", &[][..]),
            Status::Uncertain { missing, .. } => ("UNCERTAIN", &missing[..]),
        };
        let detail = match (reason, decision.and_then(|decision| finding(rule, decision))) {
            (Some(reason), Some(finding)) => format!(": {reason}; over the data at hand, {finding}"),
            (Some(detail), None) | (None, Some(detail)) => format!(": {detail}"),
            (None, None) => String::new(),
        };
        let evidence = Self {
            epoch: change.epoch,
            status: Some(status.into()),
            summary: format!("{} is {status}{detail}", change.alert()),
            filter: rule.filter.clone(),
            missing_sites: names(fleet, missing),
            ..Self::default()
        };
        let Some(decision) = decision else { return evidence };
        let movers = decision.movers.iter().take(NAMED_SITES_MAX);
        let sites: Vec<_> = movers
            .filter_map(|mover| Some(OwnValue { name: name(fleet, mover.site)?, value: mover.own_value }))
            .collect();
        let regions = decision.regions.iter();
        Self {
            cut_tick: Some(decision.cut.tick),
            value: decision.value,
            movers: sites.iter().map(|site| site.name.clone()).collect(),
            sites,
            regions: regions
                .map(|mover| OwnValue { name: mover.region.clone(), value: mover.own_value })
                .collect(),
            categories: category_shares(rule, decision),
            excluded_sites: names(fleet, &decision.cut.excluded),
            ..evidence
        }
    }

    /// Where the cut can be fetched, from the coordinator at `base_url`.
    pub(crate) fn cut_url(&self, base_url: &str) -> Option<String> {
        self.cut_tick.map(|_| format!("{base_url}/v1/cuts/{}", self.epoch))
    }
}

fn finding(rule: &Rule, decision: &Decision) -> Option<String> {
    let value = decision.value?;
    let (side, limit) = match rule.condition.limit {
        Limit::Above(limit) => ("above", limit),
        Limit::Below(limit) => ("below", limit),
    };
    let verdict = match (rule.condition.limit.is_across(value), decision.across) {
        (true, true) => format!("{side} {limit}"),
        (true, false) => format!("{side} {limit}, but not yet for long enough"),
        (false, true) => format!("no longer {side} {limit}, but not yet recovered"),
        (false, false) => format!("not {side} {limit}"),
    };
    let filter = rule.filter.as_ref().map_or(String::new(), |filter| format!(" (where {filter})"));
    Some(format!("{} = {}, {verdict}{filter}", rule.value, short(value)))
}

/// A value with the seven digits or so that a person would read.
#[expect(clippy::cast_possible_truncation, reason = "losing digits is the purpose")]
pub(crate) fn short(value: f64) -> f32 {
    value as f32
}

fn name(fleet: &Fleet, site: SiteId) -> Option<String> {
    fleet.sites.get(site.index()).map(|member| member.name.clone())
}

fn names(fleet: &Fleet, sites: &[SiteId]) -> Vec<String> {
    sites.iter().filter_map(|&site| name(fleet, site)).take(NAMED_SITES_MAX).collect()
}
