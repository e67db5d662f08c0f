//! Prometheus's alerting rules, translated into a rule file over the records that `safezone scrape` sends.
//!
//! An alert is translated so that it fires for the same series, or it is skipped with the reason. None is approximated.

mod file;
mod formula;
mod promql;
#[cfg(test)]
mod tests;
mod threshold;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, anyhow, ensure};
use safezone_rules::RuleSet;
use serde::Deserialize;

use self::file::Rule;
use self::promql::Translator;
use self::threshold::Threshold;

/// What has come of a file.
#[derive(Debug)]
pub struct Import {
    /// The rule file, if any alert could be translated.
    pub text: Option<String>,
    /// How many alerts were translated.
    pub imported: usize,
    /// How many were not.
    pub skipped: usize,
    /// What was skipped or changed, and why.
    pub notes: Vec<String>,
}

/// A rule file, or the Prometheus Operator's `PrometheusRule`.
#[derive(Deserialize)]
struct Document {
    #[serde(default)]
    groups: Vec<Group>,
    spec: Option<Box<Self>>,
}

#[derive(Deserialize)]
struct Group {
    #[serde(default)]
    labels: BTreeMap<String, String>,
    #[serde(default)]
    rules: Vec<Entry>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Entry {
    alert: Option<String>,
    record: Option<String>,
    expr: String,
    r#for: Option<String>,
    keep_firing_for: Option<String>,
    #[serde(default)]
    labels: BTreeMap<String, String>,
    #[serde(default)]
    annotations: BTreeMap<String, String>,
}

/// Translates the YAML of a Prometheus rule file. The labels in `site_labels` are those of sites, and not of records.
pub fn prometheus(yaml: &str, site_labels: &BTreeSet<String>) -> anyhow::Result<Import> {
    let documents: Vec<Document> = serde_saphyr::from_multiple(yaml)?;
    let groups = documents.into_iter().flat_map(|it| it.spec.map_or(it.groups, |spec| spec.groups));
    let with_group_labels = |Group { labels, rules }| {
        rules
            .into_iter()
            .map(move |it| Entry { labels: labels.clone().into_iter().chain(it.labels).collect(), ..it })
    };
    let entries = Vec::from_iter(groups.flat_map(with_group_labels));
    let mut importer = Importer {
        site_labels,
        recordings: BTreeMap::new(),
        grouped: BTreeSet::new(),
        rules: Vec::new(),
        notes: Vec::new(),
    };
    for Entry { record, expr, .. } in &entries {
        record
            .iter()
            .for_each(|name| importer.recordings.entry(name.clone()).or_default().push(expr.clone()));
    }
    let alerts = Vec::from_iter(entries.iter().filter_map(|entry| Some((entry.alert.as_ref()?, entry))));
    ensure!(!alerts.is_empty(), "it has no alert under `groups`");
    let by = alerts.iter().flat_map(|(_, entry)| importer.by_of(entry)).flatten();
    importer.grouped = by.filter(|label| !site_labels.contains(label)).collect();
    for &(name, entry) in &alerts {
        match importer.translate(name, entry) {
            Ok(rule) => importer.rules.push(rule),
            Err(why) => importer.notes.push(format!("skipped {name}: {why:#}")),
        }
    }
    let (imported, text) = (importer.rules.len(), importer.text());
    let text = (imported > 0).then(|| check(&text).map(|()| text)).transpose()?;
    Ok(Import { text, imported, skipped: alerts.len() - imported, notes: importer.notes })
}

struct Importer<'a> {
    site_labels: &'a BTreeSet<String>,
    recordings: BTreeMap<String, Vec<String>>,
    /// The fields that some alert groups by.
    grouped: BTreeSet<String>,
    rules: Vec<Rule>,
    notes: Vec<String>,
}

impl Importer<'_> {
    fn by_of(&self, entry: &Entry) -> Option<BTreeSet<String>> {
        let mut translator = Translator::new(&self.recordings, &self.grouped);
        translator.condition(&promql::parse(&entry.expr).ok()?).ok()?;
        translator.by
    }

    fn translate(&mut self, alert: &str, entry: &Entry) -> anyhow::Result<Rule> {
        let mut translator = Translator::new(&self.recordings, &self.grouped);
        let threshold = Threshold::of(&translator.condition(&promql::parse(&entry.expr)?)?)?;
        let totals = threshold.value.totals();
        let mut own_tests = totals.iter().flat_map(|total| total.tests.difference(&threshold.tests));
        if let Some(test) = own_tests.find(|test| self.site_labels.contains(&test.label)) {
            return Err(anyhow!("its sums select different sites by `{}`", test.label));
        }
        let mut waits = Vec::new();
        for (setting, text) in [("for", &entry.r#for), ("keep_firing_for", &entry.keep_firing_for)] {
            let Some(text) = text else { continue };
            let length =
                humantime::parse_duration(text).with_context(|| format!("its `{setting}` is bad"))?;
            waits.extend((!length.is_zero()).then(|| (setting, formula::duration(length))));
        }
        let mut rule = Rule {
            name: self.free_name(alert),
            expr: entry.expr.clone(),
            threshold,
            by: translator.by.unwrap_or_default(),
            waits,
            labels: entry.labels.clone(),
            annotations: BTreeMap::new(),
        };
        let (site_labels, grouped) = (self.site_labels, &self.grouped);
        let check_alone = |rule: &Rule| check(&file::text([rule].into_iter(), site_labels, grouped));
        check_alone(&rule)?;
        if rule.name != alert {
            self.notes
                .push(format!("renamed {alert} to {}: names are unique, and have no spaces", rule.name));
        }
        // Labels route a page, so an alert goes with them or not at all. It is of use without an annotation.
        for (name, template) in &entry.annotations {
            rule.annotations.insert(name.clone(), template.clone());
            if let Err(why) = check_alone(&rule) {
                rule.annotations.remove(name);
                self.notes.push(format!("left out the annotation {name} of {}: {why}", rule.name));
            }
        }
        Ok(rule)
    }

    fn free_name(&self, alert: &str) -> String {
        let name = alert.replace(|c: char| !c.is_ascii_alphanumeric() && !"-_.:".contains(c), "_");
        let mut names =
            [name.clone()].into_iter().chain((2_usize..).map(|number| format!("{name}-{number}")));
        names.find(|name| self.rules.iter().all(|rule| rule.name != *name)).expect("the names have no end")
    }

    fn text(&self) -> String {
        let metrics = self.rules.iter().flat_map(|rule| &rule.threshold.metrics);
        // Either name of a histogram scrapes all of it.
        let metrics = BTreeSet::from_iter(metrics.filter(|metric| !metric.ends_with("_bucket")));
        let flags = String::from_iter(metrics.iter().map(|metric| format!(" --metric {metric}")));
        let head = format!(
            "Imported from Prometheus. At each site, run for each exporter:\n\n    \
             safezone scrape EXPORTER_URL{flags} --url SITE\n\n\
             Add --label for each label that Prometheus gives the target, such as job=api.\n"
        );
        let comments =
            file::comment(&[head].iter().chain(&self.notes).cloned().collect::<Vec<_>>().join("\n"));
        comments + "\n" + &file::text(self.rules.iter(), self.site_labels, &self.grouped)
    }
}

fn check(text: &str) -> anyhow::Result<()> {
    RuleSet::parse_new(text).map(drop).map_err(|mistakes| anyhow!(mistakes.first()))
}
