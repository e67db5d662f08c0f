//! What on-call is told.

use safezone_protocol::{Epoch, Incident, Phase};
use safezone_rules::Rule;
use safezone_rules::table::Tables;
use serde::{Deserialize, Serialize};

use crate::fingerprint::fingerprint;
use crate::labels;
use crate::text::{ANNOTATION_BYTES, clipped};
use crate::{Counts, Evidence, Labels};

/// What an alert is about. Alerts of different kinds fire and resolve apart from each other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// A rule or a group has an incident. Older checkpoints have another name for one that began while sites were missing.
    #[default]
    #[serde(alias = "partial_finding")]
    Crossing,
    /// A rule is UNCERTAIN for a reason of its own, such as too few records.
    Uncertain,
    /// A rule is across over the sites at hand, and has not paged since sites that cannot be seen may explain that.
    Unconfirmed,
    /// A site is away without maintenance.
    SiteMissing,
    /// A site answers, but its sums cannot be relied on.
    SiteFaulty,
    /// Only one member of a pair is in sync.
    PairDownToOne,
    /// A site has taken no record for a while.
    InputStopped,
    /// A site is turning records away, as malformed or as late.
    RecordsRejected,
    /// A named source of a site has stopped covering its time.
    SourceLagging,
    /// The coordinators are further apart than the beat allows for.
    TooFarApart,
    /// A receiver has failed to take some pages.
    PagesUndelivered,
    /// More of a rule's groups fire than a webhook can take in time.
    Storm,
    /// Incidents were over before a receiver that is far behind could be told of them.
    Missed,
    /// The store was restored.
    Generation,
}

/// The incidents that a summary stands for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Covered {
    /// How many they are.
    pub count: u64,
    /// The lowest of their ids. It is null if the summary is of tickets alone.
    pub first_incident: Option<Epoch>,
    /// The highest.
    pub last_incident: Option<Epoch>,
}

impl Kind {
    /// Its `alertname`. A crossing has none of its own, and takes its rule's name.
    pub(crate) fn alertname(self) -> Option<&'static str> {
        match self {
            Self::Crossing => None,
            Self::Uncertain => Some("SafezoneUncertain"),
            Self::Unconfirmed => Some("SafezoneUnconfirmed"),
            Self::SiteMissing => Some("SafezoneSiteMissing"),
            Self::SiteFaulty => Some("SafezoneSiteFaulty"),
            Self::PairDownToOne => Some("SafezonePairDownToOne"),
            Self::InputStopped => Some("SafezoneInputStopped"),
            Self::RecordsRejected => Some("SafezoneRecordsRejected"),
            Self::SourceLagging => Some("SafezoneSourceLagging"),
            Self::TooFarApart => Some("SafezoneCoordinatorsTooFarApart"),
            Self::PagesUndelivered => Some("SafezonePagesUndelivered"),
            Self::Storm => Some("SafezoneStorm"),
            Self::Missed => Some("SafezoneMissedIncidents"),
            Self::Generation => Some("SafezoneGeneration"),
        }
    }

    /// Whether it follows a trouble, and goes to every receiver.
    pub(crate) fn is_ticket(self) -> bool {
        !matches!(self, Self::Crossing | Self::Storm | Self::Missed | Self::Generation)
    }
}

/// One alert, firing or resolved.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Alert {
    /// What it is about.
    pub kind: Kind,
    /// Its identity: `alertname`, and perhaps `site`, or `rule` and `incident` with the labels of the rule and of the group.
    pub labels: Labels,
    /// Its group, by the names in the rule's `by`.
    #[serde(default, skip_serializing_if = "Labels::is_empty")]
    pub group: Labels,
    /// The rule's own annotations, with their templates filled in.
    pub annotations: Labels,
    /// When it began to fire.
    pub starts_at_unix_ms: u64,
    /// When it resolved, if it has.
    pub ends_at_unix_ms: Option<u64>,
    /// The last change that called for it, or the one that resolved it.
    pub evidence: Evidence,
    /// The fleet's name, which Alertmanager gets as a label. An alert that began without one stays so.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fleet: Option<String>,
    /// The storm that it opened in, which Alertmanager gets as a label too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub storm: Option<String>,
    /// The incident that it is the page of. A page from before incidents were stored gets one at its next change.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub incident: Option<Incident>,
    /// The id that Alertmanager knows its incident by, if an earlier release let it keep that through a restore of the store.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub former_incident: Option<Epoch>,
    /// The fleet's id, which outlasts a change of its name and a restore of its store.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fleet_id: Option<String>,
    /// A page's rule and group, in a form that no edit of labels changes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key: Option<String>,
    /// The store's generation when it began. That rises with each restore.
    #[serde(default)]
    pub generation: Epoch,
    /// The incidents that it stands for, if it is a summary of missed ones.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub covers: Option<Covered>,
    /// The rows that do most to take the value across, by the rule's `explain_by`, once they are known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub explanation: Option<String>,
}

impl Alert {
    /// A firing alert with no group and no annotations.
    pub(crate) fn new(kind: Kind, labels: Labels, since_ms: u64, evidence: Evidence) -> Self {
        Self { kind, labels, starts_at_unix_ms: since_ms, evidence, ..Self::default() }
    }

    /// The same for one that follows no change.
    pub(crate) fn in_words(kind: Kind, labels: Labels, since_ms: u64, summary: String) -> Self {
        Self::new(kind, labels, since_ms, Evidence::in_words(summary))
    }

    /// The same alert with this rule's annotations.
    pub(crate) fn worded_by(self, rule: &Rule, tables: &Tables) -> Self {
        if rule.annotations.is_empty() {
            return Self { annotations: Labels::default(), ..self };
        }
        let labels = self.labels.to_map();
        let row = tables.cells_for(rule, rule.by_names.iter().map_while(|name| self.group.get(name)));
        let fill = |(name, text): (&String, &String)| {
            let text = safezone_rules::template::fill(text, &labels, &row, self.evidence.value);
            (name.clone(), clipped(text, ANNOTATION_BYTES))
        };
        // A rule's own words say that it has crossed its limit, which an UNCERTAIN rule may well not have.
        let is_true = |(name, _): &(&String, &String)| {
            self.kind == Kind::Crossing || !matches!(name.as_str(), "summary" | "description")
        };
        Self { annotations: rule.annotations.iter().filter(is_true).map(fill).collect(), ..self }
    }

    pub(crate) fn incident_id(&self) -> Option<Epoch> {
        self.incident.map(|incident| incident.id)
    }

    /// The `id` of its page at a webhook. It has one as it fires and one as it resolves, whatever its evidence is by then.
    pub(crate) fn page_id(&self) -> String {
        // A ticket that is open through a restore is news again, while an incident never outlasts its generation.
        let generation = self.incident.is_none().then_some(self.generation);
        let name = (&self.fleet, &self.labels, self.starts_at_unix_ms, self.is_firing(), generation);
        fingerprint(&serde_json::to_string(&name).expect("an alert is plain data"))
    }

    pub(crate) fn labels_in_alertmanager(&self) -> Labels {
        let former = self.former_incident.map(|id| id.to_string());
        let own = [(labels::FLEET, &self.fleet), (labels::STORM, &self.storm), (labels::INCIDENT, &former)];
        self.labels
            .iter()
            .chain(own.into_iter().filter_map(|(name, text)| Some((name, text.as_deref()?))))
            .collect()
    }

    pub(crate) fn is_firing(&self) -> bool {
        self.ends_at_unix_ms.is_none()
    }

    /// The name of its rule, which is empty if it is about a site or the coordinators.
    pub(crate) fn rule(&self) -> &str {
        self.labels.get("rule").unwrap_or_default()
    }

    /// What a storm's groups are ranked by.
    pub(crate) fn damage(&self) -> u64 {
        self.evidence.counts.as_ref().map_or(0, Counts::damage)
    }

    pub(crate) fn resolved(&self, now_ms: u64, evidence: Evidence) -> Self {
        // Alertmanager refuses an alert that ends before it starts, and the last leader's clock may have been ahead.
        let ends_at_unix_ms = Some(now_ms.max(self.starts_at_unix_ms));
        let incident = self.incident.map(|incident| incident.in_phase(Phase::Ended));
        Self { ends_at_unix_ms, evidence, incident, ..self.clone() }
    }
}
