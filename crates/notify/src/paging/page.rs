//! One incident or ticket, as the pager holds it.
//!
//! The page of an incident is only a handle on the changes in the store, and is put into words as it is sent. So every
//! replica can hold the pages of a million keys, and take them in as fast as they are stored.
//!
//! A page's labels must outlast an edit, so it has a style: the rule's label templates when it opened, and any cells of
//! its row that they read. A page whose labels read a row leaves for a webhook only once a note has its style.

use std::cmp::Reverse;
use std::sync::Arc;

use roaring::RoaringTreemap;
use safezone_protocol::store::{OfGroup, Stored};
use safezone_protocol::{Epoch, Group, Status, Tick};
use safezone_rules::table::Tables;
use safezone_rules::{Rule, RuleSet};
use safezone_store::record::Stamp;
use safezone_store::{Published, render};
use xxhash_rust::xxh3::xxh3_128;

use crate::labels::{self, FLEET, INCIDENT, STORM, Style};
use crate::{Alert, Counts, Evidence, Kind, Labels};

/// The id of a page's incident. Tickets and summaries are numbered from [`FIRST_TICKET`].
pub(crate) type Id = u64;

/// A storm's ids lie side by side, so a million of them take at most 125 kB.
pub(crate) type Ids = RoaringTreemap;

/// It is above every epoch.
pub(crate) const FIRST_TICKET: Id = 1 << 60;

/// Stands for an alert within its rule: a group, or what a ticket is about. One subject's pages leave in order.
pub(crate) type Subject = u128;

pub(super) fn subject_of(words: &impl serde::Serialize) -> Subject {
    xxh3_128(&serde_json::to_vec(words).expect("a subject is plain data"))
}

/// What the changes of one rule in one record share. The store keeps that record for as long as a page has this.
#[derive(Debug)]
pub(super) struct Basis {
    pub stamp: Stamp,
    /// The rules that were running when the changes were read, and which of them is theirs.
    pub rules: Arc<RuleSet>,
    pub nth: Option<usize>,
    pub tables: Tables,
    pub style: Arc<Style>,
}

impl Basis {
    pub fn rule(&self) -> Option<&Rule> {
        self.nth.map(|nth| &self.rules.rules()[nth])
    }
}

#[derive(Clone, Debug)]
pub(super) struct Finding {
    pub change: Published,
    pub basis: Arc<Basis>,
}

impl Finding {
    fn evidence(&self, stored: &Stored) -> Evidence {
        let change = self.change.change();
        let Some(rule) = self.basis.rule() else {
            let words = format!(
                "{} had an incident, and its rule has since been removed or regrouped",
                change.alert()
            );
            return Evidence { epoch: change.epoch, ..Evidence::in_words(words) };
        };
        let reason = match &change.status {
            Status::Uncertain { reason, missing, .. } => {
                Some(render::explain(reason, missing, &stored.fleet))
            }
            Status::Safe(_) | Status::Firing(_) => None,
        };
        Evidence::of(&change, rule, &stored.fleet, reason)
    }
}

/// Which of a rule's waiting pages goes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
    pub class: Class,
    pub moment_ms: Reverse<u64>,
    pub weight: Reverse<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Class {
    Ticket,
    /// It is among the worst of those that opened, or ended, at one moment.
    #[default]
    Few,
    Storm,
    /// The rest of a mass recovery, and the end of a page that another has replaced.
    Ebb,
    /// It was in a request to Alertmanager that timed out, and may well have arrived.
    Unanswered,
}

impl Rank {
    pub fn new(class: Class, moment_ms: u64, weight: u64) -> Self {
        Self { class, moment_ms: Reverse(moment_ms), weight: Reverse(weight) }
    }
}

#[derive(Clone, Debug)]
pub(super) struct End {
    pub epoch: Epoch,
    pub rank: Rank,
    pub why: Why,
}

#[derive(Clone, Debug)]
pub(super) enum Why {
    Found(Finding),
    Told(Arc<Evidence>),
    /// The incident with the end's epoch for its id has taken its place.
    Replaced,
}

impl End {
    pub fn in_words(epoch: Epoch, class: Class, now_ms: u64, words: String) -> Self {
        let why = Why::Told(Arc::new(Evidence { epoch, ..Evidence::in_words(words) }));
        Self { epoch, rank: Rank::new(class, now_ms, 0), why }
    }

    pub fn at_ms(&self) -> u64 {
        self.rank.moment_ms.0
    }

    pub fn evidence(&self, stored: &Stored) -> Evidence {
        match &self.why {
            Why::Found(finding) => finding.evidence(stored),
            Why::Told(evidence) => Evidence::clone(evidence),
            Why::Replaced => {
                let words = format!("Incident {} takes the place of this one", self.epoch);
                Evidence { epoch: self.epoch, ..Evidence::in_words(words) }
            }
        }
    }
}

#[derive(Clone, Debug)]
pub(super) enum Text {
    /// It is made from this style and the page's findings.
    Styled(Arc<Style>),
    /// The store's changes do not have it, so it is saved whole: a ticket, a summary, or a page of an earlier release or generation.
    Written(Arc<Alert>, Group),
}

#[derive(Clone, Debug)]
pub(crate) struct Page {
    pub(super) subject: Subject,
    /// The last change when it was first known here.
    pub(super) since: Epoch,
    /// The version of the rules that its first change names, or 0.
    pub(super) rules_version: u64,
    pub(super) rank: Rank,
    pub(super) text: Text,
    /// The last finding that was across, and any later change that did not end it.
    pub(super) found: Option<Finding>,
    pub(super) later: Option<Box<Finding>>,
    pub(super) end: Option<Box<End>>,
}

impl Page {
    pub(super) fn written(alert: Arc<Alert>, group: Group, subject: Subject) -> Self {
        let class = if alert.kind == Kind::Crossing { Class::Few } else { Class::Ticket };
        let (since, rank) = (alert.evidence.epoch, Rank::new(class, alert.starts_at_unix_ms, alert.damage()));
        let text = Text::Written(alert, group);
        Self { subject, since, rules_version: 0, rank, text, found: None, later: None, end: None }
    }

    pub(super) fn as_written(&self) -> Option<&Arc<Alert>> {
        if let Text::Written(alert, _) = &self.text { Some(alert) } else { None }
    }

    /// Whether a release wrote it that stored no incidents. It belongs to the incident that its stored state was given.
    pub(super) fn has_no_incident(&self) -> bool {
        self.as_written().is_some_and(|alert| alert.incident.is_none())
    }

    pub fn group(&self) -> Group {
        match &self.text {
            Text::Written(_, group) => group.clone(),
            Text::Styled(_) => self.found.as_ref().map(|it| it.change.to_group()).unwrap_or_default(),
        }
    }

    pub(super) fn last_finding(&self) -> Option<&Finding> {
        self.later.as_deref().or(self.found.as_ref())
    }

    /// Its labels, but for the fleet's name.
    pub(super) fn labels(&self, rule: &str, id: Id) -> Labels {
        match &self.text {
            Text::Written(alert, _) => alert.labels.clone(),
            Text::Styled(style) => {
                let value = self.found.as_ref().and_then(|it| it.change.incident()?.value);
                style.labels(Kind::Crossing, rule, &self.group(), value).with(INCIDENT, Some(&id.to_string()))
            }
        }
    }

    /// Whether the store alone has its labels. That keeps the rules which a change names, and no earlier row of a table.
    pub(super) fn has_stored_labels(&self, stored: &Stored) -> bool {
        self.rules_version == stored.rules.version
            && matches!(&self.text, Text::Styled(it) if !it.reads_row())
    }

    pub(super) fn is_listed_as(&self, rule: &str, id: Id, listed: &Labels) -> bool {
        matches!(&self.text, Text::Styled(style) if self.labels(rule, id).with(FLEET, style.fleet.as_deref()).with(STORM, style.storm.as_deref()) == *listed)
    }

    /// What a storm's pages are ranked by.
    pub(crate) fn weight(&self) -> u64 {
        self.rank.weight.0
    }

    /// The tick and the counts of its last finding that was across.
    pub(crate) fn counts(&self) -> Option<(Tick, Counts)> {
        let Some(Finding { change, basis }) = &self.found else {
            return self.as_written().and_then(|it| it.evidence.cut_tick.zip(it.evidence.counts.clone()));
        };
        Some((change.like().status.decision()?.cut.tick, Counts::of_sums(basis.rule()?, &change.sums())?))
    }

    /// What it says while it fires, but for its rule's annotations.
    pub(crate) fn firing(&self, rule: &str, id: Id, stored: &Stored) -> Alert {
        let mut alert = match &self.text {
            Text::Written(alert, _) => Alert::clone(alert),
            Text::Styled(style) => Alert {
                group: labels::values_of(&self.group()),
                fleet: style.fleet.clone(),
                storm: style.storm.clone(),
                generation: style.generation,
                ..Alert::new(
                    Kind::Crossing,
                    self.labels(rule, id),
                    self.rank.moment_ms.0,
                    Evidence::default(),
                )
            },
        };
        let written = alert.evidence.epoch;
        let is_news = |finding: &&Finding| finding.change.epoch() > written;
        if let Some(found) = self.found.as_ref().filter(is_news) {
            alert.evidence = found.evidence(stored);
        }
        if let Some(later) = self.later.as_deref().filter(is_news) {
            let Evidence { waiting, incomplete, missing_sites, .. } = later.evidence(stored);
            alert.evidence = Evidence { waiting, incomplete, missing_sites, ..alert.evidence };
        }
        alert.incident = self.last_finding().and_then(|it| it.change.incident()).or(alert.incident);
        alert.key = (alert.kind == Kind::Crossing).then(|| labels::key_of(rule, &self.group()));
        alert
    }
}
