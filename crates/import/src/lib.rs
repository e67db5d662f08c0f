//! Prometheus's alerting rules, translated into a rule file over the records that `safezone scrape` sends.
//!
//! An alert is translated so that it fires for the same series, or it is skipped with the reason. None is approximated.

mod condition;
mod fields;
mod file;
mod formula;
mod grouping;
mod nan;
mod presence;
mod promql;
mod quotients;
mod selector;
mod templates;
mod threshold;
mod vector;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, anyhow, ensure};
use safezone_rules::RuleSet;
use safezone_rules::series::SeriesField;
use serde::{Deserialize, Deserializer};

use self::file::Rule;
use self::grouping::Grouping;
use self::promql::Recordings;
use self::templates::{Places, restates, shows_value};
use self::threshold::Threshold;
use self::vector::Branch;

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
    #[serde(default, deserialize_with = "or_empty")]
    groups: Vec<Group>,
    spec: Option<Box<Self>>,
}

#[derive(Deserialize)]
struct Group {
    name: Option<String>,
    limit: Option<u64>,
    query_offset: Option<String>,
    #[serde(default, deserialize_with = "texts")]
    labels: BTreeMap<String, String>,
    #[serde(default, deserialize_with = "or_empty")]
    rules: Vec<Entry>,
}

impl Group {
    /// What becomes of its settings that have no counterpart.
    fn notes(&self) -> impl Iterator<Item = String> {
        let limit = self.limit.filter(|limit| *limit > 0);
        let limit = limit.map(|_| {
            ("limit", "its alerts page for any number of series, where Prometheus would drop them all")
        });
        let is_zero = |text: &&String| humantime::parse_duration(text).is_ok_and(|it| it.is_zero());
        let offset = self.query_offset.as_ref().filter(|it| !is_zero(it));
        let offset = offset.map(|_| {
            ("query_offset", "its alerts are judged on the newest input, and so page that much sooner")
        });
        let name = self.name.as_deref().unwrap_or_default();
        limit
            .into_iter()
            .chain(offset)
            .map(move |(setting, effect)| format!("left out the {setting} of the group {name}: {effect}"))
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Entry {
    alert: Option<String>,
    record: Option<String>,
    expr: String,
    r#for: Option<String>,
    keep_firing_for: Option<String>,
    #[serde(default, deserialize_with = "texts")]
    labels: BTreeMap<String, String>,
    #[serde(default, deserialize_with = "texts")]
    annotations: BTreeMap<String, String>,
}

/// Prometheus takes a key with no value for an empty one, as it is once all that was under it has been commented out.
fn or_empty<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(yaml: D) -> Result<T, D::Error> {
    Ok(Option::deserialize(yaml)?.unwrap_or_default())
}

fn texts<'de, D: Deserializer<'de>>(yaml: D) -> Result<BTreeMap<String, String>, D::Error> {
    let texts: BTreeMap<String, Option<String>> = or_empty(yaml)?;
    Ok(texts.into_iter().map(|(name, text)| (name, text.unwrap_or_default())).collect())
}

/// What a rule file does not say of the fleet.
#[derive(Debug, Default)]
pub struct Fleet {
    /// The labels that belong to sites, and not to records.
    pub site_labels: BTreeSet<String>,
    /// The metric that a record with no `__name__` counts as. With none, such a record counts for no rule.
    pub log_metric: Option<String>,
}

/// Translates the YAML of a Prometheus rule file.
pub fn prometheus(yaml: &str, fleet: &Fleet) -> anyhow::Result<Import> {
    let documents: Vec<Document> = serde_saphyr::from_multiple(yaml)?;
    let groups = documents.into_iter().flat_map(|it| it.spec.map_or(it.groups, |spec| spec.groups));
    let groups = Vec::from_iter(groups);
    let notes = groups.iter().flat_map(Group::notes).collect();
    let with_group_labels = |Group { labels, rules, .. }| {
        rules
            .into_iter()
            .map(move |it| Entry { labels: labels.clone().into_iter().chain(it.labels).collect(), ..it })
    };
    let entries = Vec::from_iter(groups.into_iter().flat_map(with_group_labels));
    let mut importer = Importer { fleet, recordings: BTreeMap::new(), rules: Vec::new(), notes };
    for entry in &entries {
        entry.record.iter().for_each(|name| importer.recordings.entry(name).or_default().push(entry));
    }
    let alerts = Vec::from_iter(entries.iter().filter_map(|entry| Some((entry.alert.as_ref()?, entry))));
    ensure!(!alerts.is_empty(), "it has no alert under `groups`");
    let mut imported = 0;
    for &(name, entry) in &alerts {
        let before = (importer.rules.len(), importer.notes.len());
        match importer.add(name, entry) {
            Ok(()) => imported += 1,
            Err(why) => {
                importer.rules.truncate(before.0);
                importer.notes.truncate(before.1);
                importer.notes.push(format!("skipped {name}: {why:#}"));
            }
        }
    }
    let text = (imported > 0).then(|| importer.text()).map(|text| check(&text).map(|_| text)).transpose()?;
    Ok(Import { text, imported, skipped: alerts.len() - imported, notes: importer.notes })
}

struct Importer<'a> {
    fleet: &'a Fleet,
    recordings: Recordings<'a>,
    rules: Vec<Rule>,
    notes: Vec<String>,
}

impl Importer<'_> {
    fn add(&mut self, alert: &str, entry: &Entry) -> anyhow::Result<()> {
        for branch in promql::meaning(&entry.expr, &self.recordings)? {
            let rule = self.translate(alert, entry, &branch)?;
            self.rules.push(rule);
        }
        Ok(())
    }

    /// The fields and the labels of sites that tell a grouping's series apart.
    fn by(&self, grouping: &Grouping) -> anyhow::Result<BTreeSet<String>> {
        let sites = &self.fleet.site_labels;
        let by = match grouping {
            Grouping::By(labels) => labels.clone(),
            Grouping::Without(left_out) => {
                let series = SeriesField::name_without((left_out - sites).iter().map(String::as_str));
                let series = series
                    .context("`without` names a label with two underscores in a row, or one at its end")?;
                (sites - left_out).into_iter().chain([series]).collect()
            }
        };
        by.iter().try_for_each(|label| selector::check_name(label))?;
        Ok(by)
    }

    fn translate(&mut self, alert: &str, entry: &Entry, branch: &Branch) -> anyhow::Result<Rule> {
        let ((condition, has_its_value), by) = (branch.condition()?, self.by(&branch.grouping)?);
        let keeps_value = has_its_value && entry.annotations.values().any(|it| shows_value(it));
        let threshold = Threshold::of(&condition, !by.is_empty(), keeps_value)?;
        let totals = threshold.value.totals();
        let mut own_tests = totals.iter().flat_map(|total| total.tests.difference(&threshold.tests));
        if let Some(test) = own_tests.find(|test| self.fleet.site_labels.contains(&test.label)) {
            return Err(anyhow!("its sums select different sites by `{}`", test.label));
        }
        let mut waits = Vec::new();
        for (setting, text) in [("for", &entry.r#for), ("keep_firing_for", &entry.keep_firing_for)] {
            let Some(text) = text else { continue };
            let length =
                humantime::parse_duration(text).with_context(|| format!("its `{setting}` is bad"))?;
            waits.extend((!length.is_zero()).then(|| (setting, formula::duration(length))));
        }
        let is_grouped_by =
            |label: &str| branch.grouping.has(label) && !self.fleet.site_labels.contains(label);
        let own_labels =
            entry.labels.iter().filter(|(name, text)| !(is_grouped_by(name) && restates(name, text)));
        let own_labels = Vec::from_iter(own_labels);
        let mut rule = Rule {
            name: self.free_name(alert),
            expr: entry.expr.clone(),
            threshold,
            by,
            waits,
            labels: branch.constants.clone(),
            annotations: BTreeMap::new(),
        };
        if rule.name != alert {
            self.notes
                .push(format!("named the rule of {alert} {}; its pages keep their `alertname`", rule.name));
            rule.labels.insert("alertname".into(), alert.into());
        }
        let fleet = self.fleet;
        let check_alone = |rule: &Rule| check(&file::text([rule].into_iter(), fleet));
        // A group's label is renamed on a page if the rule has one of that name, whatever its text is.
        rule.labels.extend(own_labels.iter().map(|(name, _)| ((*name).clone(), "-".into())));
        let on_pages = check_alone(&rule)?.rules()[0].group_label_names();
        let places = Places::new(branch, rule.by.iter().cloned().zip(on_pages).collect());
        rule.labels.extend(own_labels.iter().map(|(name, text)| ((*name).clone(), places.translate(text))));
        check_alone(&rule)?;
        // Labels route a page, so an alert goes with them or not at all. It is of use without an annotation.
        for (name, template) in &entry.annotations {
            rule.annotations.insert(name.clone(), places.translate(template));
            let is_true = has_its_value && !rule.threshold.is_share || !shows_value(template);
            let checked =
                is_true.then(|| check_alone(&rule)).context("the rule's value is not Prometheus's `$value`");
            if let Err(why) = checked.flatten() {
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
        let logs = match self.fleet.log_metric {
            Some(_) => "",
            None => {
                "The lines of a log count for none of these rules. To count them, import again with --log-metric.\n"
            }
        };
        let head = format!(
            "Imported from Prometheus. At each site, run for each exporter:\n\n    \
             safezone scrape EXPORTER_URL{flags} --url SITE\n\n\
             Add --label for each label that Prometheus gives the target, such as job=api.\n{logs}"
        );
        let comments =
            file::comment(&[head].iter().chain(&self.notes).cloned().collect::<Vec<_>>().join("\n"));
        comments + "\n" + &file::text(self.rules.iter(), self.fleet)
    }
}

fn check(text: &str) -> anyhow::Result<RuleSet> {
    RuleSet::parse_new(text).map_err(|mistakes| anyhow!(mistakes.first()))
}
