//! The labels that identify an alert. Their names are those that every Alertmanager accepts.

use std::collections::BTreeMap;

use safezone_protocol::Group;
use safezone_protocol::store::Member;
use safezone_rules::Rule;

use crate::Kind;

pub(crate) type Labels = BTreeMap<String, String>;

/// Marks a rule's own alert if its incident has already paged, as the alert that this label names.
pub(crate) const PAGED_AS: &str = "paged_as";

/// Names the fleet in Alertmanager, on the alerts that are about no rule.
pub(crate) const FLEET: &str = "safezone_fleet";

pub(crate) fn of_rule(kind: Kind, rule: &Rule, group: &Group) -> Labels {
    let mut labels = rule.labels.clone();
    labels.insert("alertname".into(), kind.alertname().unwrap_or(&rule.name).into());
    labels.insert("rule".into(), rule.name.clone());
    let values = rule.group_label_names().into_iter().zip(&group.0);
    labels.extend(values.map(|(name, (_, value))| (name, value.clone())));
    // As in Prometheus, a label with an empty value is the same as no label. Alertmanager lists the alert without it.
    labels.retain(|_, value| !value.is_empty());
    labels
}

/// The group of `rule` that an alert with these labels would be about.
pub(crate) fn group_in(labels: &Labels, rule: &Rule) -> Group {
    let values =
        rule.group_label_names().into_iter().map(|name| labels.get(&name).cloned().unwrap_or_default());
    Group(rule.by_names.iter().cloned().zip(values).collect())
}

pub(crate) fn of_kind(kind: Kind) -> Labels {
    [("alertname".into(), kind.alertname().unwrap_or_default().into())].into()
}

/// A site's own labels come along as `site_region` and so on, so that its tickets can be routed.
pub(crate) fn of_site(kind: Kind, site: &Member) -> Labels {
    let mut labels = of_kind(kind);
    labels.extend(site.labels.iter().map(|(name, value)| (format!("site_{name}"), value.clone())));
    labels.insert("site".into(), site.name.clone());
    labels
}

/// What a ticket is about. Unlike its labels, that outlasts an edit of its rule's or its site's.
pub(crate) fn subject_of_ticket(labels: &Labels) -> [Option<&String>; 2] {
    [labels.get("alertname"), ["rule", "site", "destination"].iter().find_map(|name| labels.get(*name))]
}
