//! The text of the rule file that is made.

use std::collections::{BTreeMap, BTreeSet};

use toml::Value;

use crate::fields::{Field, NAME, Number, is_one_of};
use crate::formula::duration;
use crate::promql::Side;
use crate::threshold::Threshold;

/// An alert that has been translated.
pub struct Rule {
    pub name: String,
    pub expr: String,
    pub threshold: Threshold,
    pub by: BTreeSet<String>,
    pub waits: Vec<(&'static str, String)>,
    pub labels: BTreeMap<String, String>,
    pub annotations: BTreeMap<String, String>,
}

/// A file with these rules, and the fields that they read.
pub fn text<'a>(rules: impl Iterator<Item = &'a Rule> + Clone, site_labels: &BTreeSet<String>) -> String {
    let mut uses = BTreeMap::<&str, usize>::new();
    let mut needed_by = BTreeMap::<Field, BTreeSet<String>>::new();
    for rule in rules.clone() {
        for total in rule.threshold.value.totals() {
            total.metrics.iter().for_each(|metric| *uses.entry(metric).or_default() += 1);
            let numbers = match total.field {
                Some(Number::Observed) => {
                    [Number::Observed, Number::Highest].map(|it| it.field_for(rule.threshold.limit)).into()
                }
                other => Vec::from_iter(other.map(Number::field)),
            };
            let tested = total.tests.iter().map(|test| test.field.clone());
            for field in tested.chain(numbers).chain(rule.by.iter().cloned().map(Field::Label)) {
                needed_by.entry(field).or_default().extend(total.metrics.iter().cloned());
            }
        }
    }
    needed_by.retain(|field, _| !site_labels.contains(&field.to_string()));
    // A record from a log has no metric, and stands for one more of the commonest.
    let commonest = uses.iter().max_by_key(|(_, uses)| **uses).map_or("", |(metric, _)| metric);
    let mut text =
        format!("[fields]\n{NAME} = {{ type = \"string\", default = {} }}\n", Value::from(commonest));
    text.extend(needed_by.iter().map(|(field, metrics)| field.declaration(metrics)));
    rules.fold(text, |text, rule| text + "\n" + &rule.text(site_labels))
}

/// Text as the lines of a comment.
pub fn comment(text: &str) -> String {
    text.lines()
        .map(|line| format!("# {}", line.replace(char::is_control, " ")).trim_end().to_owned() + "\n")
        .collect()
}

impl Rule {
    fn text(&self, site_labels: &BTreeSet<String>) -> String {
        let Threshold { side, limit, min_records, metrics, tests, window, .. } = &self.threshold;
        let tests_of = |are_of_sites: bool| {
            let tests = tests.iter().filter(move |test| site_labels.contains(&test.label) == are_of_sites);
            tests.map(|test| test.text.clone())
        };
        let filter = Vec::from_iter([is_one_of(metrics)].into_iter().chain(tests_of(false))).join(" and ");
        let sites = Vec::from_iter(tests_of(true)).join(" and ");
        let place = |label: &String| {
            if site_labels.contains(label) { format!("site.{label}") } else { label.clone() }
        };
        let table =
            |entries: &BTreeMap<String, String>| (!entries.is_empty()).then(|| entries.clone().into());
        let settings = [
            ("name", Some(Value::from(&*self.name))),
            ("value", Some(self.threshold.spell_value().into())),
            ("where", Some(filter.into())),
            ("sites", (!sites.is_empty()).then(|| sites.into())),
            ("by", (!self.by.is_empty()).then(|| Vec::from_iter(self.by.iter().map(place)).into())),
            (if *side == Side::Above { "above" } else { "below" }, Some((*limit).into())),
            ("window", Some(duration(*window).into())),
            ("min_records", min_records.map(|records| i64::try_from(records).unwrap_or(i64::MAX).into())),
        ];
        let waits = self.waits.iter().map(|(name, length)| (*name, Some(Value::from(&**length))));
        let tables = [("labels", table(&self.labels)), ("annotations", table(&self.annotations))];
        let settings = settings.into_iter().chain(waits).chain(tables);
        let lines = settings.filter_map(|(name, value)| Some(format!("{name} = {}\n", value?)));
        comment(&self.expr) + "[[rule]]\n" + &String::from_iter(lines)
    }
}
