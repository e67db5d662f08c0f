//! Which sites an alert is about, and so which faults concern it.

use std::collections::{BTreeMap, BTreeSet};

use safezone_rules::{GroupBy, Rule};

use super::leases::SLACK_MS;
use super::{DEADLINE_MS, FaultKind, FaultSpan, Maintenance, Record};

/// The sites of a rule, or of its groups that have the same site labels.
#[derive(Clone, Debug)]
pub struct Scope {
    /// The values of the site labels in the rule's `by`. Empty for the rule itself.
    pub labels: Vec<String>,
    /// The sites that do not count.
    pub others: BTreeSet<usize>,
}

impl Scope {
    /// The sites that the rule's `sites` selects, and that have every label in its `by`.
    pub fn of_rule(record: &Record, rule: &Rule) -> Self {
        let counts = |site| {
            let labels = record.labels_of(site);
            rule.sites.as_ref().is_none_or(|sites| sites.matches(&labels))
                && values_of(rule, &labels).is_some()
        };
        Self { labels: Vec::new(), others: (0..record.sites).filter(|site| !counts(*site)).collect() }
    }

    /// Those sites, sorted by the site labels in the rule's `by`.
    pub fn of_groups(record: &Record, rule: &Rule) -> Vec<Self> {
        let (all, mut members) = (Self::of_rule(record, rule), BTreeMap::<_, BTreeSet<usize>>::new());
        for site in (0..record.sites).filter(|site| !all.others.contains(site)) {
            members
                .entry(values_of(rule, &record.labels_of(site)).unwrap_or_default())
                .or_default()
                .insert(site);
        }
        let scope = |(labels, members): (_, BTreeSet<usize>)| Self {
            labels,
            others: (0..record.sites).filter(|site| !members.contains(site)).collect(),
        };
        members.into_iter().map(scope).collect()
    }

    /// The faults that concern these sites, and what maintenance makes of those.
    pub fn faults(&self, faults: &[FaultSpan], maintenance: &[Maintenance], lease_ms: u64) -> Vec<FaultSpan> {
        let concerns = |fault: &&FaultSpan| fault.kind.site().is_none_or(|site| !self.others.contains(&site));
        let own = || faults.iter().filter(concerns);
        let leaves = maintenance.iter().filter(|leave| !self.others.contains(&leave.site));
        let absences = leaves.flat_map(|leave| own().flat_map(move |fault| absence(leave, fault, lease_ms)));
        own().cloned().chain(absences).collect()
    }
}

/// The values of the site labels in a rule's `by`, unless the site lacks one.
fn values_of(rule: &Rule, labels: &BTreeMap<String, String>) -> Option<Vec<String>> {
    let value = |entry: &GroupBy| match entry {
        GroupBy::SiteLabel(name) => Some(labels.get(name).cloned()),
        GroupBy::Field(_) => None,
    };
    rule.by.iter().filter_map(value).collect()
}

/// While it has leave and cannot be reached, a site is as good as out of the fleet. While it has leave and
/// something else is wrong with it, it may or may not count.
fn absence(leave: &Maintenance, fault: &FaultSpan, lease_ms: u64) -> Vec<FaultSpan> {
    let Maintenance { site, asked_ms, stored_ms, until_ms } = *leave;
    if fault.kind.site() != Some(site) && fault.kind != FaultKind::OutsideModel {
        return Vec::new();
    }
    let may =
        asked_ms.max(fault.from_ms)..(until_ms + SLACK_MS).min(fault.until_ms.saturating_add(DEADLINE_MS));
    let must = stored_ms.max(fault.from_ms + lease_ms + SLACK_MS)..(until_ms - SLACK_MS).min(fault.until_ms);
    let spans = if fault.kind == FaultKind::Unreachable(site) && !must.is_empty() {
        vec![
            (may.start..must.start, FaultKind::Moving(site)),
            (must.end..may.end, FaultKind::Moving(site)),
            (must, FaultKind::NotInFleet(site)),
        ]
    } else {
        vec![(may, FaultKind::Moving(site))]
    };
    let lasting = spans.into_iter().filter(|(span, _)| !span.is_empty());
    lasting.map(|(span, kind)| FaultSpan { from_ms: span.start, until_ms: span.end, kind }).collect()
}
