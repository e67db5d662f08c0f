//! The labels that identify an alert. Their names are those that every Alertmanager accepts.

use std::collections::BTreeMap;

use safezone_protocol::Group;
use safezone_protocol::store::Member;
use safezone_rules::table::Tables;
use safezone_rules::{Rule, template};

use crate::text::{SUMMARY_BYTES, clipped};
use crate::{Kind, Labels};

/// The cells that a group has in its rule's table, by column.
type Row = BTreeMap<String, String>;

/// The id of a page's incident. Receivers know an alert by its labels, so no resolution can close a later incident.
pub(crate) const INCIDENT: &str = "incident";

/// Names the fleet in Alertmanager.
pub(crate) const FLEET: &str = "safezone_fleet";

/// The labels that name a rule or one of its groups, whatever the rule's own `labels` are.
pub(crate) fn of_group<'a>(rule: &'a Rule, group: &'a Group) -> impl Iterator<Item = (String, &'a str)> {
    let values = group.0.iter().map(|(_, value)| value.as_str());
    rule.group_label_names().into_iter().zip(values).chain([("rule".into(), rule.name.as_str())])
}

/// All but [`INCIDENT`] and [`FLEET`], for an alert that begins at this `value`.
pub(crate) fn of_rule(kind: Kind, rule: &Rule, group: &Group, row: &Row, value: Option<f64>) -> Labels {
    let ours = of_group(rule, group).chain([("alertname".into(), kind.alertname().unwrap_or(&rule.name))]);
    let ours = BTreeMap::from_iter(ours.map(|(name, text)| (name, text.to_owned())));
    let fill = |(name, text): (&String, &String)| {
        (name.clone(), clipped(template::fill(text, &ours, row, value), SUMMARY_BYTES.max(text.len())))
    };
    let own = rule.labels.iter().filter(|(name, _)| !Rule::TAKEN_LABELS.contains(&name.as_str()));
    let own = Vec::from_iter(own.map(fill));
    // As in Prometheus, a label with an empty value is the same as no label. Alertmanager lists the alert without it.
    own.into_iter().chain(ours).filter(|(_, value)| !value.is_empty()).collect()
}

pub(crate) fn row_of(tables: &Tables, rule: &Rule, group: &Group) -> Row {
    tables.cells_for(rule, group.0.iter().map(|(_, value)| value.as_str()))
}

/// The group of `rule` that an alert with these labels would be about.
pub(crate) fn group_in(labels: &Labels, rule: &Rule) -> Group {
    let values =
        rule.group_label_names().into_iter().map(|name| labels.get(&name).unwrap_or_default().to_owned());
    Group(rule.by_names.iter().cloned().zip(values).collect())
}

/// A group's values, by the names in its rule's `by`.
pub(crate) fn values_of(group: &Group) -> Labels {
    group.0.iter().map(|(name, value)| (name, value)).collect()
}

/// The group with these values, unless the rule is now grouped by something else.
pub(crate) fn group_of(rule: &Rule, values: &Labels) -> Option<Group> {
    let labels = rule.by_names.iter().map(|name| Some((name.clone(), values.get(name)?.to_owned())));
    labels
        .collect::<Option<Vec<_>>>()
        .filter(|labels| labels.len() == values.iter().count())
        .map(|labels| Group(labels.into()))
}

pub(crate) fn of_kind(kind: Kind) -> Labels {
    [("alertname".into(), kind.alertname().unwrap_or_default().into())].into()
}

/// A site's own labels come along as `site_region` and so on, so that its tickets can be routed.
pub(crate) fn of_site(kind: Kind, site: &Member) -> Labels {
    let mut labels = of_kind(kind).to_map();
    labels.extend(site.labels.iter().map(|(name, value)| (format!("site_{name}"), value.clone())));
    labels.insert("site".into(), site.name.clone());
    Labels::from_iter(labels)
}

/// What a ticket is about. Unlike its labels, that outlasts an edit of its rule's or its site's.
pub(crate) fn subject_of_ticket(labels: &Labels) -> Labels {
    let about = ["rule", "site", "destination"].into_iter().find(|name| labels.get(name).is_some());
    // A rule's own labels may have one of that name too.
    let is_source = |name| name == "source" && about == Some("site");
    labels
        .iter()
        .filter(|(name, _)| *name == "alertname" || Some(*name) == about || is_source(*name))
        .collect()
}
