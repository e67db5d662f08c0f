//! The text of the rule file that is made.

use std::collections::{BTreeMap, BTreeSet};

use toml::Value;

use crate::Fleet;
use crate::condition::Side;
use crate::fields::{Field, LINE, NAME, NO_LABEL, Number, is_one_of};
use crate::formula::duration;
use crate::threshold::Threshold;

/// The most that a key may have. Prometheus has no limit on a label.
const KEY_BYTES: i64 = 1024;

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
pub fn text<'a>(rules: impl Iterator<Item = &'a Rule> + Clone, fleet: &Fleet) -> String {
    let site_labels = &fleet.site_labels;
    let mut needed_by = BTreeMap::<Field, BTreeSet<String>>::new();
    for rule in rules.clone() {
        for test in rule.threshold.value.lines().into_iter().flat_map(|total| &total.tests) {
            needed_by.entry(test.field.clone()).or_default();
        }
        for total in rule.threshold.value.totals() {
            let numbers = match total.field {
                Some(Number::Observed) => {
                    [Number::Observed, Number::Highest].map(|it| it.field_for(rule.threshold.limit)).into()
                }
                Some(Number::Fraction) => vec![Number::Fraction.field()],
                Some(_) => [Number::Mean, Number::MeanRest].map(Number::field).into(),
                None => Vec::new(),
            };
            let tested = total.tests.iter().map(|test| test.field.clone());
            for field in tested.chain(numbers).chain(rule.by.iter().cloned().map(Field::Label)) {
                needed_by.entry(field).or_default().extend(total.metrics.iter().cloned());
            }
        }
    }
    needed_by.retain(|field, _| !site_labels.contains(&field.to_string()));
    let log_metric = fleet.log_metric.as_deref();
    needed_by.remove(&Field::Label(NAME.into()));
    let mut text = format!("[fields]\n{NAME} = {{ type = \"string\", default = \"{NO_LABEL}\" }}\n");
    text.extend(needed_by.iter().map(|(field, metrics)| field.declaration(metrics, log_metric)));
    let has_fractions = needed_by.contains_key(&Number::Fraction.field());
    if has_fractions || rules.clone().any(|rule| !rule.threshold.value.lines().is_empty()) {
        text += &format!("{LINE} = {{ type = \"number\", default = 1 }}\n");
    }
    rules.fold(text, |text, rule| text + "\n" + &rule.text(fleet))
}

/// Text as the lines of a comment.
pub fn comment(text: &str) -> String {
    text.lines()
        .map(|line| format!("# {}", line.replace(char::is_control, " ")).trim_end().to_owned() + "\n")
        .collect()
}

impl Rule {
    /// Its `by`, as the file has it.
    pub fn places(&self, fleet: &Fleet) -> Vec<String> {
        let place = |label: &String| {
            if fleet.site_labels.contains(label) { format!("site.{label}") } else { label.clone() }
        };
        self.by.iter().map(place).collect()
    }

    fn text(&self, fleet: &Fleet) -> String {
        let (site_labels, log_metric) = (&fleet.site_labels, fleet.log_metric.as_deref());
        let Threshold { side, limit, min_records, metrics, tests, window, .. } = &self.threshold;
        let tests_of = |are_of_sites: bool| {
            let tests = tests.iter().filter(move |test| site_labels.contains(&test.label) == are_of_sites);
            tests.map(|test| test.text.clone())
        };
        let filter = [is_one_of(metrics, log_metric)].into_iter().chain(tests_of(false));
        let filter = Vec::from_iter(filter).join(" and ");
        let sites = Vec::from_iter(tests_of(true)).join(" and ");
        let table =
            |entries: &BTreeMap<String, String>| (!entries.is_empty()).then(|| entries.clone().into());
        let settings = [
            ("name", Some(Value::from(&*self.name))),
            ("value", Some(self.threshold.spell_value(log_metric).into())),
            ("where", Some(filter.into())),
            ("sites", (!sites.is_empty()).then(|| sites.into())),
            ("by", (!self.by.is_empty()).then(|| self.places(fleet).into())),
            (if *side == Side::Above { "above" } else { "below" }, Some((*limit).into())),
            ("window", Some(duration(*window).into())),
            ("max_key_bytes", (!self.by.is_subset(site_labels)).then_some(KEY_BYTES.into())),
            ("min_records", min_records.map(|records| i64::try_from(records).unwrap_or(i64::MAX).into())),
        ];
        let waits = self.waits.iter().map(|(name, length)| (*name, Some(Value::from(&**length))));
        let tables = [("labels", table(&self.labels)), ("annotations", table(&self.annotations))];
        let settings = settings.into_iter().chain(waits).chain(tables);
        let lines = settings.filter_map(|(name, value)| Some(format!("{name} = {}\n", value?)));
        comment(&self.expr) + "[[rule]]\n" + &String::from_iter(lines)
    }
}
