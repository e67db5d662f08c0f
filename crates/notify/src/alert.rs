//! What on-call is told.

use std::collections::BTreeMap;
use std::sync::Arc;

use safezone_protocol::{Change, Group};
use safezone_rules::Rule;
use serde::{Deserialize, Serialize};

use crate::labels::{self, Labels};
use crate::{Counts, Evidence};

/// What an alert is about. Alerts of different kinds fire and resolve apart from each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// A rule or a group is FIRING.
    Crossing,
    /// A rule or a group is UNCERTAIN, and would fire on the data at hand.
    PartialFinding,
    /// A rule is UNCERTAIN for a reason of its own, such as too few records.
    Uncertain,
    /// A site is away without maintenance.
    SiteMissing,
    /// A site answers, but its sums cannot be relied on.
    SiteFaulty,
    /// A site has taken no record for a while.
    InputStopped,
    /// A site is turning records away, as malformed or as late.
    RecordsRejected,
    /// The coordinators are further apart than the beat allows for.
    TooFarApart,
    /// A receiver has failed to take some pages.
    PagesUndelivered,
}

impl Kind {
    /// The kinds that follow the changes of status.
    pub(crate) const FINDINGS: [Self; 2] = [Self::Crossing, Self::PartialFinding];

    pub(crate) const OF_SITES: [Self; 4] =
        [Self::SiteMissing, Self::SiteFaulty, Self::InputStopped, Self::RecordsRejected];

    pub(crate) fn is_finding(self) -> bool {
        Self::FINDINGS.contains(&self)
    }

    /// Its `alertname`. A crossing has none of its own, and takes its rule's name.
    pub(crate) fn alertname(self) -> Option<&'static str> {
        match self {
            Self::Crossing => None,
            Self::PartialFinding => Some("SafezonePartialFinding"),
            Self::Uncertain => Some("SafezoneUncertain"),
            Self::SiteMissing => Some("SafezoneSiteMissing"),
            Self::SiteFaulty => Some("SafezoneSiteFaulty"),
            Self::InputStopped => Some("SafezoneInputStopped"),
            Self::RecordsRejected => Some("SafezoneRecordsRejected"),
            Self::TooFarApart => Some("SafezoneCoordinatorsTooFarApart"),
            Self::PagesUndelivered => Some("SafezonePagesUndelivered"),
        }
    }
}

/// The rule or group that a finding is about. Unlike an alert's labels, it outlasts an edit of the rule.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Subject(String, BTreeMap<String, String>);

impl Subject {
    pub fn rule(&self) -> &str {
        &self.0
    }

    pub fn of(change: &Change) -> Self {
        Self(change.rule.clone(), change.group.0.iter().cloned().collect())
    }
}

/// One alert, firing or resolved.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Alert {
    /// What it is about.
    pub kind: Kind,
    /// Its identity: `alertname`, and perhaps `site`, or `rule` with the labels of the rule and of the group.
    pub labels: BTreeMap<String, String>,
    /// Its group, by the names in the rule's `by`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub group: BTreeMap<String, String>,
    /// The rule's own annotations, with their templates filled in.
    pub annotations: BTreeMap<String, String>,
    /// When it began to fire.
    pub starts_at_unix_ms: u64,
    /// When it resolved, if it has.
    pub ends_at_unix_ms: Option<u64>,
    /// The last change that called for it, or the one that resolved it.
    pub evidence: Evidence,
    /// The fleet's name, if it is about no rule. Alertmanager gets that as a label. A ticket that an earlier release
    /// opened has none, and stays the same alert there.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fleet: Option<String>,
    /// Whether the store has no state for it after a gap in the history, in which it has probably resolved. Alertmanager may
    /// have been told that, so it is not sent there. No page has this.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) may_have_ended: bool,
    /// Whether this partial finding may be of an incident that paged as the rule's own alert before a cold start, on a
    /// store that has since been replaced. On the rule's own alert, it marks a resolution that may be needless. No request has this.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) may_have_paged: bool,
}

impl Alert {
    /// A firing alert about a rule, or about one of its groups.
    pub(crate) fn of_rule(kind: Kind, rule: &Rule, group: &Group, since_ms: u64, evidence: Evidence) -> Self {
        let labels = labels::of_rule(kind, rule, group);
        let fill = |(name, text): (&String, &String)| {
            (name.clone(), safezone_rules::template::fill(text, &labels, evidence.value))
        };
        // A rule's own words say that it has crossed its limit, which an UNCERTAIN rule may well not have.
        let is_true = |(name, _): &(&String, &String)| {
            kind.is_finding() || !matches!(name.as_str(), "summary" | "description")
        };
        let annotations = rule.annotations.iter().filter(is_true).map(fill).collect();
        Self {
            group: group.0.iter().cloned().collect(),
            annotations,
            ..Self::new(kind, labels, since_ms, evidence)
        }
    }

    /// A firing alert with no group and no annotations.
    pub(crate) fn new(kind: Kind, labels: Labels, since_ms: u64, evidence: Evidence) -> Self {
        let (group, annotations) = Default::default();
        Self {
            kind,
            labels,
            group,
            annotations,
            starts_at_unix_ms: since_ms,
            ends_at_unix_ms: None,
            evidence,
            fleet: None,
            may_have_ended: false,
            may_have_paged: false,
        }
    }

    pub(crate) fn is_firing(&self) -> bool {
        self.ends_at_unix_ms.is_none()
    }

    /// The name of its rule, which is empty if it is about a site or the coordinators.
    pub(crate) fn rule(&self) -> &str {
        self.labels.get("rule").map_or("", String::as_str)
    }

    /// What it is about, if it is a finding.
    pub(crate) fn subject(&self) -> Option<Subject> {
        self.kind.is_finding().then(|| Subject(self.labels["rule"].clone(), self.group.clone()))
    }

    /// This alert with the words and evidence of a newer one. It keeps its labels, or receivers would take it for another.
    pub(crate) fn continued_as(&self, newer: Self) -> Self {
        let (labels, fleet) = (self.labels.clone(), self.fleet.clone());
        let Self { starts_at_unix_ms, may_have_paged, .. } = *self;
        Self { labels, fleet, starts_at_unix_ms, may_have_paged, ..newer }
    }

    /// The rule's own alert, as it would be had it paged in place of this partial finding.
    pub(crate) fn as_crossing(&self) -> Self {
        let mut own = Self { kind: Kind::Crossing, ..self.clone() };
        own.labels.insert("alertname".into(), self.rule().into());
        own
    }

    /// Older checkpoints give a ticket about undelivered pages the kind of another, and only its name says what it is.
    pub(crate) fn migrate(self: &mut Arc<Self>) {
        let name = self.labels.get("alertname").map(String::as_str);
        if self.kind == Kind::TooFarApart && name == Kind::PagesUndelivered.alertname() {
            Arc::make_mut(self).kind = Kind::PagesUndelivered;
        }
    }

    /// About how much it takes in the store.
    pub(crate) fn bytes(&self) -> usize {
        const OTHER_FIELDS: usize = 600;
        let texts = [&self.labels, &self.group, &self.annotations].into_iter().flatten();
        OTHER_FIELDS
            + self.evidence.summary.len()
            + texts.map(|(name, text)| name.len() + text.len()).sum::<usize>()
    }

    /// What a storm's groups are ranked by.
    pub(crate) fn damage(&self) -> u64 {
        self.evidence.counts.as_ref().map_or(0, Counts::damage)
    }

    pub(crate) fn resolved(&self, now_ms: u64, evidence: Evidence) -> Self {
        // Alertmanager refuses an alert that ends before it starts, and the last leader's clock may have been ahead.
        Self { ends_at_unix_ms: Some(now_ms.max(self.starts_at_unix_ms)), evidence, ..self.clone() }
    }
}
