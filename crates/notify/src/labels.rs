//! The labels that identify an alert. Their names are those that every Alertmanager accepts.

use std::collections::BTreeMap;
use std::sync::Arc;

use safezone_protocol::store::Member;
use safezone_protocol::{Epoch, Group};
use safezone_rules::series::{self, SeriesField};
use safezone_rules::table::Tables;
use safezone_rules::{Rule, template};
use serde::{Deserialize, Serialize};

use crate::text::{SUMMARY_BYTES, clipped};
use crate::{Kind, Labels};

/// The cells that a group has in its rule's table, by column.
type Row = BTreeMap<String, String>;

/// The id of a page's incident. Receivers know an alert by its labels, so no resolution can close a later incident.
pub(crate) const INCIDENT: &str = "incident";

/// Names the fleet in Alertmanager.
pub(crate) const FLEET: &str = "safezone_fleet";

/// Names the storm that a page opened in, in Alertmanager.
pub(crate) const STORM: &str = "safezone_storm";

/// The labels that name a rule or one of its groups, whatever the rule's own `labels` are.
pub(crate) fn of_group<'a>(rule: &'a Rule, group: &'a Group) -> impl Iterator<Item = (String, &'a str)> {
    let values = group.0.iter().map(|(_, value)| value.as_str());
    rule.group_label_names().into_iter().zip(values).chain([("rule".into(), rule.name.as_str())])
}

/// The annotations by which a fleet knows its own alerts in Alertmanager.
pub(crate) const FLEET_ID: &str = "fleet_id";
pub(crate) const KEY: &str = "key";
pub(crate) const GENERATION: &str = "generation";

/// What a page's labels are made from, besides its incident. It keeps this whatever is edited, and most pages of a rule share it.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Style {
    /// It is the rule's name, unless its labels set another.
    alertname: Option<String>,
    /// The label for each entry of `by`.
    names: Vec<String>,
    /// The rule's own labels, and the cells of the group's row if those read any.
    templates: BTreeMap<String, String>,
    row: Row,
    pub fleet: Option<String>,
    pub generation: Epoch,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub storm: Option<String>,
}

impl Style {
    pub fn of(rule: &Rule) -> Self {
        let own = rule.labels.iter().filter(|(name, _)| !Rule::TAKEN_LABELS.contains(&name.as_str()));
        let templates = own.map(|(name, text)| (name.clone(), text.clone())).collect();
        let alertname = Some(rule.alertname().to_owned()).filter(|it| *it != rule.name);
        Self { alertname, names: rule.group_label_names(), templates, ..Self::default() }
    }

    /// That of a rule that is gone, and was grouped by these names.
    pub fn plain<'a>(by: impl Iterator<Item = &'a str>) -> Self {
        Self {
            names: by.map(|name| name.replace(|letter: char| !letter.is_ascii_alphanumeric(), "_")).collect(),
            ..Self::default()
        }
    }

    /// The same, with another version of its rule.
    pub fn under(&self, rule: &Rule) -> Arc<Self> {
        let Self { fleet, generation, storm, .. } = self.clone();
        Arc::new(Self { fleet, generation, storm, ..Self::of(rule) })
    }

    fn columns(&self) -> impl Iterator<Item = String> {
        self.templates.values().flat_map(|text| template::columns_in(text))
    }

    pub fn reads_row(&self) -> bool {
        self.columns().next().is_some()
    }

    /// The same for a group with this row.
    pub fn with_row(self: &Arc<Self>, mut row: Row) -> Arc<Self> {
        row.retain(|column, _| self.columns().any(|it| it == *column));
        if row.is_empty() { self.clone() } else { Arc::new(Self { row, ..Self::clone(self) }) }
    }

    /// All but [`INCIDENT`] and [`FLEET`], for an alert that begins at this `value`.
    pub fn labels(&self, kind: Kind, rule: &str, group: &Group, value: Option<f64>) -> Labels {
        let of_group =
            self.names.iter().map(String::as_str).zip(group.0.iter().map(|(_, value)| value.as_str()));
        let ours = of_group.chain([
            ("rule", rule),
            ("alertname", kind.alertname().or(self.alertname.as_deref()).unwrap_or(rule)),
        ]);
        let ours = BTreeMap::from_iter(ours.map(|(name, text)| (name.to_owned(), text.to_owned())));
        // As in Prometheus, a series' labels are its alert's too, unless the rule has one of that name.
        let of_series = group.0.iter().filter(|(name, _)| SeriesField::named(name).is_some());
        let of_series = of_series.flat_map(|(_, value)| series::labels_in(value));
        let mut all =
            BTreeMap::from_iter(of_series.filter(|(name, _)| !Rule::TAKEN_LABELS.contains(&name.as_str())));
        all.extend(ours.clone());
        let fill = |(name, text): (&String, &String)| {
            (
                name.clone(),
                clipped(template::fill(text, &all, &self.row, value), SUMMARY_BYTES.max(text.len())),
            )
        };
        let own = Vec::from_iter(self.templates.iter().map(fill));
        all.extend(own.into_iter().chain(ours));
        // As in Prometheus, a label with an empty value is the same as no label. Alertmanager lists the alert without it.
        all.into_iter().filter(|(_, value)| !value.is_empty()).collect()
    }
}

/// The labels of an alert that begins now, with no value.
pub(crate) fn of_rule(kind: Kind, rule: &Rule, group: &Group, tables: &Tables) -> Labels {
    Style { row: row_of(tables, rule, group), ..Style::of(rule) }.labels(kind, &rule.name, group, None)
}

/// A page's [`KEY`], as in `errors?customer=acme`.
pub(crate) fn key_of(rule: &str, group: &Group) -> String {
    let query = form_urlencoded::Serializer::new(String::new()).extend_pairs(group.0.iter()).finish();
    if group.is_empty() { rule.to_owned() } else { format!("{rule}?{query}") }
}

/// The group in such a key. None if it is not of this rule, as when the rule has an annotation of its own by that name.
pub(crate) fn group_in_key(key: &str, rule: &str) -> Option<Group> {
    let (name, query) = key.split_once('?').unwrap_or((key, ""));
    (name == rule).then(|| Group(form_urlencoded::parse(query.as_bytes()).into_owned().collect()))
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
