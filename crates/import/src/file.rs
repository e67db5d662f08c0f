//! The text of the rule file that is made.

use std::collections::{BTreeMap, BTreeSet};

use toml::Value;

use crate::formula::{MEAN, NAME, OBSERVED, duration, is_one_of, tested_as};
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
pub fn text<'a>(
    rules: impl Iterator<Item = &'a Rule> + Clone,
    site_labels: &BTreeSet<String>,
    grouped: &BTreeSet<String>,
) -> String {
    let mut uses = BTreeMap::<&str, usize>::new();
    let mut needed_by = BTreeMap::<&str, BTreeSet<String>>::new();
    let mut optional = BTreeSet::new();
    for rule in rules.clone() {
        let shared = rule.threshold.tests.iter();
        optional.extend(shared.clone().filter(|test| test.allows_absence).map(|test| &*test.label));
        for total in rule.threshold.value.totals() {
            total.metrics.iter().for_each(|metric| *uses.entry(metric).or_default() += 1);
            optional.extend(total.tests.iter().filter(|test| test.allows_absence).map(|test| &*test.label));
            let labels = total.tests.iter().map(|test| &test.label);
            for field in labels.filter(|it| !site_labels.contains(*it)).map(|it| &**it).chain(total.field) {
                needed_by.entry(field).or_default().extend(total.metrics.iter().cloned());
            }
        }
    }
    // A record from a log has no metric, and stands for one more of the commonest.
    let commonest = uses.iter().max_by_key(|(_, uses)| **uses).map_or("", |(metric, _)| metric);
    let mut text =
        format!("[fields]\n{NAME} = {{ type = \"string\", default = {} }}\n", Value::from(commonest));
    for (field, metrics) in needed_by {
        let kind =
            if [OBSERVED, MEAN, "le"].contains(&field) { "\"number\", decimals = 6" } else { "\"string\"" };
        let required = if optional.contains(field) { false.into() } else { Value::from(is_one_of(&metrics)) };
        let name = tested_as(field, grouped);
        let path = if name == field { String::new() } else { format!(", path = \"{field}\"") };
        text += &format!("{name} = {{ type = {kind}{path}, required = {required} }}\n");
    }
    // PromQL has a group for the series that lack a label.
    for label in BTreeSet::from_iter(rules.clone().flat_map(|rule| rule.by.intersection(grouped))) {
        text += &format!("{label} = {{ type = \"string\", default = \"(none)\" }}\n");
    }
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
