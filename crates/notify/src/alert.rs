//! What on-call is told.

use std::collections::BTreeMap;

use safezone_protocol::store::Fleet;
use safezone_protocol::{Change, Epoch, SiteId, Status, Tick};
use safezone_rules::Rule;
use safezone_zones::Limit;
use serde::{Deserialize, Serialize};

use crate::damper::Delays;

/// A page is read on a phone. The cut has the full lists.
const MAX_NAMED_SITES: usize = 5;

/// Each rule has one alert of each kind, and they fire and resolve apart from each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// The whole fleet's value is across the limit.
    Crossing,
    /// The status is UNCERTAIN.
    Uncertain,
    /// The status is UNCERTAIN, and the value over the data at hand is across the limit.
    PartialFinding,
}

impl Kind {
    pub(crate) const ALL: [Self; 3] = [Self::Crossing, Self::Uncertain, Self::PartialFinding];

    /// Whether a status calls for this alert. `None` if it cannot tell.
    pub(crate) fn called_for(self, status: &Status) -> Option<bool> {
        match (self, status) {
            (Self::Crossing, Status::Uncertain { .. }) => None,
            (Self::Crossing, _) => Some(matches!(status, Status::Firing(_))),
            (Self::Uncertain, Status::Uncertain { .. }) => Some(true),
            (Self::PartialFinding, Status::Uncertain { partial, .. }) => {
                partial.as_ref().map(|found| found.across)
            }
            (Self::Uncertain | Self::PartialFinding, _) => Some(false),
        }
    }

    pub(crate) fn delays(self, rule: &Rule) -> Delays {
        let on_ms = if self == Self::Uncertain { rule.uncertain_for_ms } else { rule.for_ms };
        Delays { on_ms, off_ms: rule.keep_firing_for_ms }
    }

    pub(crate) fn labels(self, rule: &Rule) -> BTreeMap<String, String> {
        let alertname = match self {
            Self::Crossing => &rule.name,
            Self::Uncertain => "SafezoneUncertain",
            Self::PartialFinding => "SafezonePartialFinding",
        };
        let mut labels = rule.labels.clone();
        labels.insert("alertname".into(), alertname.into());
        labels.insert("rule".into(), rule.name.clone());
        labels
    }
}

/// One alert, firing or resolved.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Alert {
    /// What it is about.
    pub kind: Kind,
    /// Its identity: `alertname`, `rule`, and the rule's own labels.
    pub labels: BTreeMap<String, String>,
    /// The rule's own annotations.
    pub annotations: BTreeMap<String, String>,
    /// When it began to fire.
    pub starts_at_unix_ms: u64,
    /// When it resolved, if it has.
    pub ends_at_unix_ms: Option<u64>,
    /// The last change that called for it, or the one that resolved it.
    pub evidence: Evidence,
}

/// A change, in brief.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Evidence {
    /// The change's epoch, which also names its cut.
    pub epoch: Epoch,
    /// `SAFE`, `FIRING` or `UNCERTAIN`.
    pub status: String,
    /// One sentence for people.
    pub summary: String,
    /// The tick of the cut, if there is one.
    pub cut_tick: Option<Tick>,
    /// The value at that cut.
    pub value: Option<f64>,
    /// The first few of the sites that moved the value most.
    pub movers: Vec<String>,
    /// The first few of the sites that were missing.
    pub missing_sites: Vec<String>,
}

impl Evidence {
    pub(crate) fn new(change: &Change, rule: &Rule, fleet: &Fleet, reason: Option<String>) -> Self {
        let decision = change.status.decision();
        let (status, missing) = match &change.status {
            Status::Safe(_) => ("SAFE", &[][..]),
            Status::Firing(_) => ("FIRING", &[][..]),
            Status::Uncertain { missing, .. } => ("UNCERTAIN", &missing[..]),
        };
        let finding = decision.and_then(|decision| Some(finding(rule, decision.value?, decision.across)));
        let detail = match (reason, finding) {
            (Some(reason), Some(finding)) => format!("{reason}; over the data at hand, {finding}"),
            (reason, finding) => reason.or(finding).unwrap_or_default(),
        };
        Self {
            epoch: change.epoch,
            status: status.into(),
            summary: format!("{} is {status}: {detail}", rule.name),
            cut_tick: decision.map(|decision| decision.cut.tick),
            value: decision.and_then(|decision| decision.value),
            movers: names(
                fleet,
                decision.iter().flat_map(|decision| &decision.movers).map(|mover| mover.site),
            ),
            missing_sites: names(fleet, missing.iter().copied()),
        }
    }

    /// Where the cut can be fetched, from the coordinator at `base_url`.
    pub(crate) fn cut_url(&self, base_url: &str) -> Option<String> {
        self.cut_tick.map(|_| format!("{base_url}/v1/cuts/{}", self.epoch))
    }
}

fn finding(rule: &Rule, value: f64, across: bool) -> String {
    let (side, limit) = match rule.condition.limit {
        Limit::Above(limit) => ("above", limit),
        Limit::Below(limit) => ("below", limit),
    };
    let not = if across { "" } else { "not " };
    format!("{} = {}, {not}{side} {limit}", rule.value, value as f32)
}

fn names(fleet: &Fleet, sites: impl Iterator<Item = SiteId>) -> Vec<String> {
    let members = sites.filter_map(|site| fleet.sites.get(site.0 as usize));
    members.take(MAX_NAMED_SITES).map(|member| member.name.clone()).collect()
}
