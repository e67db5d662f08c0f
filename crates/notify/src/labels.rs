//! The labels that identify an alert. Their names are those that every Alertmanager accepts.

use std::collections::BTreeMap;

use safezone_protocol::Group;
use safezone_protocol::store::Member;
use safezone_rules::table::Tables;
use safezone_rules::{Rule, template};

use crate::Kind;
use crate::text::{SUMMARY_BYTES, clipped};

pub(crate) type Labels = BTreeMap<String, String>;

/// The id of a page's incident. Receivers know an alert by its labels, so no resolution can close a later incident.
pub(crate) const INCIDENT: &str = "incident";

/// Names the fleet in Alertmanager.
pub(crate) const FLEET: &str = "safezone_fleet";

/// The labels that name a rule or one of its groups, whatever the rule's own `labels` are.
pub(crate) fn of_group(rule: &Rule, group: &Group) -> Labels {
    let values = group.0.iter().map(|(_, value)| value.clone());
    rule.group_label_names().into_iter().zip(values).chain([("rule".into(), rule.name.clone())]).collect()
}

/// All but [`INCIDENT`] and [`FLEET`], for an alert that begins at this `value`.
pub(crate) fn of_rule(kind: Kind, rule: &Rule, group: &Group, row: &Labels, value: Option<f64>) -> Labels {
    let mut ours = of_group(rule, group);
    ours.insert("alertname".into(), kind.alertname().unwrap_or(&rule.name).into());
    let fill = |(name, text): (&String, &String)| {
        (name.clone(), clipped(template::fill(text, &ours, row, value), SUMMARY_BYTES.max(text.len())))
    };
    let own = rule.labels.iter().filter(|(name, _)| !Rule::TAKEN_LABELS.contains(&name.as_str()));
    let mut labels = Labels::from_iter(own.map(fill));
    labels.append(&mut ours);
    // As in Prometheus, a label with an empty value is the same as no label. Alertmanager lists the alert without it.
    labels.retain(|_, value| !value.is_empty());
    labels
}

/// The cells that a group has in its rule's table.
pub(crate) fn row_of(tables: &Tables, rule: &Rule, group: &Group) -> Labels {
    tables.cells_for(rule, group.0.iter().map(|(_, value)| value.as_str()))
}

/// The group of `rule` that an alert with these labels would be about.
pub(crate) fn group_in(labels: &Labels, rule: &Rule) -> Group {
    let values =
        rule.group_label_names().into_iter().map(|name| labels.get(&name).cloned().unwrap_or_default());
    Group(rule.by_names.iter().cloned().zip(values).collect())
}

/// The group with these values, unless the rule is now grouped by something else.
pub(crate) fn group_of(rule: &Rule, values: &Labels) -> Option<Group> {
    let labels = rule.by_names.iter().map(|name| Some((name.clone(), values.get(name)?.clone())));
    labels
        .collect::<Option<Vec<_>>>()
        .filter(|labels| labels.len() == values.len())
        .map(|labels| Group(labels.into()))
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
pub(crate) fn subject_of_ticket(labels: &Labels) -> Labels {
    let about = ["rule", "site", "destination"].iter().find_map(|name| labels.get_key_value(*name));
    let both = labels.get_key_value("alertname").into_iter().chain(about);
    both.map(|(name, value)| (name.clone(), value.clone())).collect()
}
