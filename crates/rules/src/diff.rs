//! What changes from one rule set to another.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use safezone_zones::Limit;
use serde::{Deserialize, Serialize};

use crate::duration::{TICK_MS, in_words};
use crate::file::DEFAULT_UNSEEN_FOR_MS;
use crate::namespace::DEFAULT_NAMESPACE;
use crate::table_use::Column;
use crate::{FieldKind, Presence, Rule, RuleSet};

/// A part of a configuration.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Subject {
    /// The settings at the top of the file.
    Fleet,
    /// The field of this name.
    Field(String),
    /// The rule of this name.
    Rule(String),
}

/// A setting that differs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edit {
    /// Its name.
    pub setting: String,
    /// What it was, if it was set.
    pub from: Option<String>,
    /// What it becomes, if it stays set.
    pub to: Option<String>,
}

/// A part that is added, removed or changed. It displays as a few lines of text.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Difference {
    /// The part.
    pub subject: Subject,
    /// Its settings that differ.
    pub edits: Vec<Edit>,
    /// Whether it is there before.
    pub before: bool,
    /// Whether it is there after.
    pub after: bool,
    /// Whether it is a rule with sums that the sites do not keep yet, and must fill from their logs.
    pub needs_new_sums: bool,
}

type Settings = BTreeMap<String, String>;

impl RuleSet {
    /// What applying `next` would change. Comments, layout and the rules' order make no difference.
    pub fn diff(&self, next: &Self) -> Vec<Difference> {
        let (before, after) = (self.settings(), next.settings());
        let kept: BTreeSet<u64> = self.rules.iter().flat_map(Rule::sum_keys).copied().collect();
        let lacks_sums = |rule: &&Rule| rule.sum_keys().iter().any(|key| !kept.contains(key));
        let lacking: BTreeSet<_> =
            next.rules.iter().filter(lacks_sums).map(|rule| Subject::Rule(rule.name.clone())).collect();
        let difference = |(subject, from, to): (&Subject, Option<&Settings>, Option<&Settings>)| Difference {
            subject: subject.clone(),
            edits: edits(from.unwrap_or(&Settings::new()), to.unwrap_or(&Settings::new())),
            before: from.is_some(),
            after: to.is_some(),
            needs_new_sums: lacking.contains(subject),
        };
        side_by_side(&before, &after)
            .map(difference)
            .filter(|d| !d.edits.is_empty() || d.needs_new_sums)
            .collect()
    }

    fn settings(&self) -> BTreeMap<Subject, Settings> {
        let mut fleet = (Subject::Fleet, Settings::from([("lease".to_owned(), in_words(self.lease_ms))]));
        fleet.1.insert("unseen_for".to_owned(), in_words(self.unseen_for_ms));
        fleet.1.insert("source_tolerance".to_owned(), self.source_policy.tolerance.to_string());
        fleet.1.insert("source_expiry".to_owned(), in_words(self.source_policy.expiry_ms));
        fleet.1.insert("coordinators_apart".to_owned(), in_words(self.coordinators_apart_ms));
        fleet.1.extend(self.weight_field.clone().map(|path| ("weight_field".to_owned(), path)));
        fleet.1.extend(
            self.hides_times()
                .then(|| ("records' times".to_owned(), "not read, since `time` is a number".to_owned())),
        );
        if let Some(freshness) = &self.freshness {
            fleet.1.insert("time_field".to_owned(), freshness.time_field.clone());
            fleet.1.extend(freshness.max_age_ms.map(|ms| ("max_age".to_owned(), in_words(ms))));
            if let Some(duration) = &freshness.duration_field {
                fleet.1.insert("duration_field".to_owned(), duration.path.clone());
                fleet.1.insert("duration_unit".to_owned(), duration.unit.clone());
            }
        }
        // Namespaces may give one field several defaults.
        let mut values = BTreeMap::<_, BTreeMap<_, BTreeSet<_>>>::new();
        for (index, field) in self.fields.iter().enumerate() {
            let of_field = values.entry(Subject::Field(field.name.clone())).or_default();
            self.field_settings(index)
                .into_iter()
                .for_each(|(name, value)| _ = of_field.entry(name).or_default().insert(value));
        }
        let join = |(name, values): (String, BTreeSet<String>)| (name, Vec::from_iter(values).join(" or "));
        let fields =
            values.into_iter().map(|(field, settings)| (field, settings.into_iter().map(join).collect()));
        let rules = self.rules.iter().map(|rule| (Subject::Rule(rule.name.clone()), rule_settings(rule)));
        [fleet].into_iter().chain(fields).chain(rules).collect()
    }

    fn field_settings(&self, index: usize) -> Settings {
        let field = &self.fields[index];
        let mut settings = match field.kind {
            FieldKind::Number { decimals } => vec![("decimals", decimals.to_string())],
            FieldKind::Category { ref values } => vec![("values", values.join(", "))],
            FieldKind::String => vec![("type", "string".to_owned())],
        };
        settings.extend((field.path != field.name).then(|| ("path", field.path.clone())));
        settings.extend(match &field.presence {
            Presence::Required => None,
            Presence::When(test) => Some(("required", test.clone())),
            Presence::Optional => Some(("required", "false".to_owned())),
            Presence::Default(default) => Some(("default", default.text.clone())),
        });
        settings.into_iter().map(|(name, value)| (name.to_owned(), value)).collect()
    }
}

/// The settings that are not at their defaults.
fn rule_settings(rule: &Rule) -> Settings {
    let (side, limit, recover_at) = limits_in_words(rule);
    let min_records = rule.condition.min_records;
    let delay = |ms: u64| (ms > 0).then(|| in_words(ms));
    let own = [
        ("namespace", (rule.namespace != DEFAULT_NAMESPACE).then(|| rule.namespace.clone())),
        ("value", Some(rule.value.clone())),
        ("table", rule.table.as_ref().map(|used| used.name.clone())),
        (side, Some(limit)),
        ("recover_at", recover_at),
        ("by", rule.is_grouped().then(|| rule.by_names.join(", "))),
        ("explain_by", (!rule.explain_by.is_empty()).then(|| rule.explain_by.join(", "))),
        ("sites", rule.sites.as_ref().map(|sites| sites.as_str().to_owned())),
        ("max_groups", rule.is_keyed().then(|| rule.key_limits.max_groups.to_string())),
        ("max_key_bytes", rule.is_keyed().then(|| rule.key_limits.max_key_bytes.to_string())),
        ("forget_after", delay(rule.key_limits.forget_after_ticks * TICK_MS)),
        ("where", rule.filter.clone()),
        ("window", Some(in_words(rule.window_ticks * TICK_MS))),
        (
            "min_records",
            (min_records > rule.condition.statistic.is_per_record().into()).then(|| min_records.to_string()),
        ),
        ("for", delay(rule.for_ms)),
        ("keep_firing_for", delay(rule.keep_firing_for_ms)),
        ("uncertain_for", delay(rule.uncertain_for_ms)),
        ("unseen_for", (rule.unseen_for_ms != DEFAULT_UNSEEN_FOR_MS).then(|| in_words(rule.unseen_for_ms))),
        ("resolve_on_partial", (!rule.resolve_on_partial).then(|| "false".to_owned())),
        ("shadow", rule.is_shadow.then(|| "true".to_owned())),
    ];
    let labels = rule.labels.iter().map(|(name, value)| (format!("labels.{name}"), value.clone()));
    let annotations =
        rule.annotations.iter().map(|(name, value)| (format!("annotations.{name}"), value.clone()));
    own.into_iter()
        .filter_map(|(name, value)| Some((name.to_owned(), value?)))
        .chain(labels)
        .chain(annotations)
        .collect()
}

fn edits(before: &Settings, after: &Settings) -> Vec<Edit> {
    side_by_side(before, after)
        .filter(|(_, from, to)| from != to)
        .map(|(setting, from, to)| Edit { setting: setting.clone(), from: from.cloned(), to: to.cloned() })
        .collect()
}

/// Each key of either map, with its value in both.
fn side_by_side<'a, K: Ord, V>(
    before: &'a BTreeMap<K, V>,
    after: &'a BTreeMap<K, V>,
) -> impl Iterator<Item = (&'a K, Option<&'a V>, Option<&'a V>)> {
    let keys: BTreeSet<&K> = before.keys().chain(after.keys()).collect();
    keys.into_iter().map(|key| (key, before.get(key), after.get(key)))
}

/// The side on which a rule fires, its limit and its `recover_at`.
pub(crate) fn limits_in_words(rule: &Rule) -> (&'static str, String, Option<String>) {
    let (side, limit) = side_and_limit(rule.condition.limit);
    match &rule.table {
        Some(used) => (
            side,
            used.limit.to_string(),
            (used.recover_at != Column::default()).then(|| used.recover_at.to_string()),
        ),
        None => (side, limit.to_string(), rule.recover_at.map(|it| it.to_string())),
    }
}

pub(crate) fn side_and_limit(limit: Limit) -> (&'static str, f64) {
    match limit {
        Limit::Above(limit) => ("above", limit),
        Limit::Below(limit) => ("below", limit),
    }
}

impl fmt::Display for Difference {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let sign = match (self.before, self.after) {
            (false, _) => '+',
            (_, false) => '-',
            _ => '~',
        };
        match &self.subject {
            Subject::Fleet => write!(f, "{sign} fleet")?,
            Subject::Field(name) => write!(f, "{sign} field {name}")?,
            Subject::Rule(name) => write!(f, "{sign} rule {name}")?,
        }
        for Edit { setting, from, to } in self.edits.iter().filter(|_| self.after) {
            let [from, to] = [from, to].map(|value| value.as_deref().unwrap_or("(not set)"));
            match self.before {
                true => write!(f, "\n    {setting}: {from} -> {to}")?,
                false => write!(f, "\n    {setting}: {to}")?,
            }
        }
        if self.needs_new_sums {
            write!(f, "\n    (UNCERTAIN until every site has filled its window from its log)")?;
        }
        Ok(())
    }
}
