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
    /// The sites that never count.
    pub others: BTreeSet<usize>,
    /// When the labels of other sites kept them out, and when they were moving in or out.
    moves: Vec<FaultSpan>,
}

impl Scope {
    /// The sites that the rule's `sites` selects, and that have every label in its `by`.
    pub fn of_rule(record: &Record, rule: &Rule) -> Self {
        Self::new(record, Vec::new(), rule, |_| true)
    }

    /// Those sites, sorted by the site labels in the rule's `by`.
    pub fn of_groups(record: &Record, rule: &Rule) -> Vec<Self> {
        let first = (0..record.sites).map(|site| (site, record.labels.get(site)));
        let all = first.chain(record.relabels.iter().map(|edit| (edit.site, Some(&edit.labels))));
        let groups: BTreeSet<Vec<String>> =
            all.filter_map(|(site, labels)| group_of(rule, site, labels)).collect();
        let scope = |group: &Vec<String>| Self::new(record, group.clone(), rule, |own| own == *group);
        groups.iter().map(scope).collect()
    }

    fn new(record: &Record, labels: Vec<String>, rule: &Rule, is_own: impl Fn(Vec<String>) -> bool) -> Self {
        let (mut others, mut moves) = (BTreeSet::new(), Vec::new());
        for site in 0..record.sites {
            let counts = |labels| group_of(rule, site, labels).is_some_and(&is_own);
            let mut is_in = counts(record.labels.get(site));
            let mut note = |from_ms, until_ms, kind| moves.push(FaultSpan { from_ms, until_ms, kind });
            let mut since_ms = None;
            for edit in record.relabels.iter().filter(|edit| edit.site == site) {
                if counts(Some(&edit.labels)) != is_in {
                    if !is_in {
                        note(since_ms.unwrap_or(0), edit.asked_ms, FaultKind::NotInFleet(site));
                    }
                    note(edit.asked_ms, edit.stored_ms + 1, FaultKind::Moving(site));
                    (is_in, since_ms) = (!is_in, Some(edit.stored_ms));
                }
            }
            match since_ms {
                _ if is_in => {}
                Some(since_ms) => note(since_ms, u64::MAX, FaultKind::NotInFleet(site)),
                None => drop(others.insert(site)),
            }
        }
        Self { labels, others, moves }
    }

    /// When the labels of other sites kept them out, and when they were moving in or out.
    pub fn moves(&self) -> &[FaultSpan] {
        &self.moves
    }

    /// Whether no edit of labels moves a site in or out.
    pub fn is_fixed(&self) -> bool {
        self.moves.is_empty()
    }

    /// The faults that concern these sites, and what maintenance makes of those.
    pub fn faults(&self, faults: &[FaultSpan], maintenance: &[Maintenance], lease_ms: u64) -> Vec<FaultSpan> {
        let concerns = |fault: &&FaultSpan| fault.kind.site().is_none_or(|site| !self.others.contains(&site));
        let own = || faults.iter().filter(concerns);
        let leaves = maintenance.iter().filter(|leave| !self.others.contains(&leave.site));
        let absences = leaves.flat_map(|leave| own().flat_map(move |fault| absence(leave, fault, lease_ms)));
        own().chain(&self.moves).cloned().chain(absences).collect()
    }
}

/// The values of the site labels in a rule's `by`, unless the site lacks one or the rule does not select it.
fn group_of(rule: &Rule, site: usize, labels: Option<&BTreeMap<String, String>>) -> Option<Vec<String>> {
    let mut labels = labels.cloned().unwrap_or_default();
    labels.entry("name".into()).or_insert_with(|| format!("site-{site}"));
    if rule.sites.as_ref().is_some_and(|sites| !sites.matches(&labels)) {
        return None;
    }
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
    if fault.kind.site() != Some(site) && !fault.kind.is_outside_model() {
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
