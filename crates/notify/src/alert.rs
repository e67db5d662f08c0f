//! What on-call is told.

use std::sync::Arc;

use safezone_protocol::{Epoch, Group, Incident, Phase};
use safezone_rules::Rule;
use safezone_rules::table::Tables;
use serde::{Deserialize, Serialize};

use crate::fingerprint::fingerprint;
use crate::labels;
use crate::text::{ANNOTATION_BYTES, clipped};
use crate::{Counts, Evidence, Labels};

/// What an alert is about. Alerts of different kinds fire and resolve apart from each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// A rule or a group has an incident. Older checkpoints have another name for one that began while sites were missing.
    #[serde(alias = "partial_finding")]
    Crossing,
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
    /// A named source of a site has stopped covering its time.
    SourceLagging,
    /// The coordinators are further apart than the beat allows for.
    TooFarApart,
    /// A receiver has failed to take some pages.
    PagesUndelivered,
}

impl Kind {
    pub(crate) const OF_SITES: [Self; 4] =
        [Self::SiteMissing, Self::SiteFaulty, Self::InputStopped, Self::RecordsRejected];

    /// Its `alertname`. A crossing has none of its own, and takes its rule's name.
    pub(crate) fn alertname(self) -> Option<&'static str> {
        match self {
            Self::Crossing => None,
            Self::Uncertain => Some("SafezoneUncertain"),
            Self::SiteMissing => Some("SafezoneSiteMissing"),
            Self::SiteFaulty => Some("SafezoneSiteFaulty"),
            Self::InputStopped => Some("SafezoneInputStopped"),
            Self::RecordsRejected => Some("SafezoneRecordsRejected"),
            Self::SourceLagging => Some("SafezoneSourceLagging"),
            Self::TooFarApart => Some("SafezoneCoordinatorsTooFarApart"),
            Self::PagesUndelivered => Some("SafezonePagesUndelivered"),
        }
    }
}

/// One alert, firing or resolved.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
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
    /// The incident that it is the page of. A page from before incidents were stored gets one at its next change.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub incident: Option<Incident>,
    /// The id that its incident had before the store was lost or restored, and still has in Alertmanager.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub former_incident: Option<Epoch>,
    /// The change at which its incident was last found to go on after being unknown. A receiver may have had its resolution by then.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub paged_anew_at: Option<Epoch>,
    /// The rows that do most to take the value across, by the rule's `explain_by`, once they are known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub explanation: Option<String>,
}

impl Alert {
    /// The page of an incident of a rule, or of one of its groups.
    pub(crate) fn of_incident(
        rule: &Rule,
        tables: &Tables,
        group: &Group,
        incident: Incident,
        evidence: Evidence,
    ) -> Self {
        let row = labels::row_of(tables, rule, group);
        let labels = labels::of_rule(Kind::Crossing, rule, group, &row, evidence.value);
        let labels = labels.with(labels::INCIDENT, Some(&incident.id.to_string()));
        let alert = Self::new(Kind::Crossing, labels, incident.started_at_unix_ms, evidence);
        Self { group: labels::values_of(group), incident: Some(incident), ..alert }.worded_by(rule, tables)
    }

    /// A firing alert with no group and no annotations.
    pub(crate) fn new(kind: Kind, labels: Labels, since_ms: u64, evidence: Evidence) -> Self {
        let (group, annotations, ends_at_unix_ms, fleet, incident, former_incident) = Default::default();
        Self {
            kind,
            labels,
            group,
            annotations,
            starts_at_unix_ms: since_ms,
            ends_at_unix_ms,
            evidence,
            fleet,
            incident,
            former_incident,
            paged_anew_at: None,
            explanation: None,
        }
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

    /// The `id` of its page at a webhook. An incident has one as it fires and one as it resolves, whatever its evidence is by then.
    pub(crate) fn page_id(&self) -> String {
        let name = match self.incident {
            Some(_) => serde_json::to_string(&(
                &self.fleet,
                &self.labels,
                self.starts_at_unix_ms,
                self.is_firing(),
                self.paged_anew_at,
            )),
            None => serde_json::to_string(self),
        };
        fingerprint(&name.expect("an alert is plain data"))
    }

    pub(crate) fn id_in_alertmanager(&self) -> Option<Epoch> {
        self.former_incident.or(self.incident_id())
    }

    /// Whether its incident may have ended long ago, so that a receiver which does not hold it open must not be sent it.
    pub(crate) fn may_have_ended(&self) -> bool {
        self.incident.is_some_and(|incident| incident.phase == Phase::Unknown)
    }

    pub(crate) fn is_firing(&self) -> bool {
        self.ends_at_unix_ms.is_none()
    }

    /// The name of its rule, which is empty if it is about a site or the coordinators.
    pub(crate) fn rule(&self) -> &str {
        self.labels.get("rule").unwrap_or_default()
    }

    /// What it is about, within its rule: a page's group, or a ticket's labels. The incidents of one group share this.
    pub(crate) fn subject(&self) -> &Labels {
        if self.kind == Kind::Crossing { &self.group } else { &self.labels }
    }

    /// Older checkpoints give a ticket about undelivered pages the kind of another, and only its name says what it is.
    pub(crate) fn migrate(self: &mut Arc<Self>) {
        let name = self.labels.get("alertname");
        if self.kind == Kind::TooFarApart && name == Kind::PagesUndelivered.alertname() {
            Arc::make_mut(self).kind = Kind::PagesUndelivered;
        }
    }

    /// About how much it takes in the store.
    pub(crate) fn bytes(&self) -> usize {
        const OTHER_FIELDS: usize = 600;
        let texts = [&self.labels, &self.group, &self.annotations].into_iter().flat_map(Labels::iter);
        OTHER_FIELDS
            + self.evidence.summary.len()
            + self.explanation.as_ref().map_or(0, String::len)
            + texts.map(|(name, text)| name.len() + text.len()).sum::<usize>()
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
