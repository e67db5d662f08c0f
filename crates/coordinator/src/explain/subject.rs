//! What is to be explained, which sites that concerns, and the answer in the API's words.

use std::collections::HashMap;
use std::sync::Arc;

use safezone_explain::Row;
use safezone_protocol::store::{Fleet, Stored};
use safezone_protocol::{Group, Now, SiteId, SiteView};
use safezone_rules::table::{Limits, OwnLimit};
use safezone_rules::{GroupBy, GroupKey, Rule};
use safezone_store::render;
use safezone_zones::Condition;

use super::Findings;
use crate::json::{ExplainedRow, Explanation, SiteProblem};

/// A group's key is sent to every site.
const MAX_KEY_BYTES: usize = 2 << 10;

pub struct Subject {
    pub(super) rule: Rule,
    pub(super) key: Option<GroupKey>,
    pub(super) top: usize,
    group: Group,
    /// What to split by, as it was written and as it is meant.
    by: Vec<(String, GroupBy)>,
    fleet: Arc<Fleet>,
    /// The sites that count, each with its class.
    sites: HashMap<SiteId, usize>,
    /// One site of each class. The sites of a class agree in the labels in `by`.
    classes: Vec<SiteId>,
}

impl Subject {
    /// One group of a rule, or all of the rule if `group` is empty. The error says what is wrong with the question.
    pub fn new(
        stored: &Stored,
        rule: &Rule,
        group: Group,
        names: &[String],
        top: usize,
    ) -> Result<Self, String> {
        let by = Vec::from_iter(names.iter().cloned().zip(stored.rules.set.split_by(names)?));
        let (key, labels) = (!group.is_empty()).then(|| group.split(rule)).unzip();
        let key = key.flatten();
        if key.as_ref().is_some_and(|key| key.as_bytes().len() > MAX_KEY_BYTES) {
            return Err(format!("a group's values may take {MAX_KEY_BYTES} bytes at most"));
        }
        let (mut sites, mut classes, mut known) = (HashMap::new(), Vec::new(), HashMap::new());
        for (site, member) in (0..).map(SiteId).zip(&stored.fleet.sites) {
            if member.group_in(rule).is_some_and(|own| labels.as_ref().is_none_or(|wanted| own == *wanted)) {
                let values = Vec::from_iter(by.iter().filter_map(label_of).map(|label| member.label(label)));
                let class = *known.entry(values).or_insert_with(|| {
                    classes.push(site);
                    classes.len() - 1
                });
                sites.insert(site, class);
            }
        }
        if sites.is_empty() {
            return Err(format!("no site counts for {}{}", rule.name, labels.unwrap_or_default()));
        }
        let is_unknown = |label: &&str| stored.fleet.sites.iter().all(|member| member.label(label).is_none());
        if let Some(label) = by.iter().filter_map(label_of).find(is_unknown) {
            return Err(format!("no site has the label `{label}`; `site.name` splits by site"));
        }
        let rule = with_own_limit(stored, rule, key.as_ref());
        Ok(Self { rule, key, top, group, by, fleet: stored.fleet.clone(), sites, classes })
    }

    /// `None` if the site does not count.
    pub(super) fn class_of(&self, site: SiteId) -> Option<usize> {
        self.sites.get(&site).copied()
    }

    pub(super) fn field_names(&self) -> Vec<String> {
        self.by.iter().filter(|(_, entry)| entry.field().is_some()).map(|(name, _)| name.clone()).collect()
    }

    pub(super) fn describe(&self, views: &[SiteView], now: Now, findings: Findings) -> Explanation {
        let Findings { tick, since, outcome, mut missing, mut flaws } = findings;
        // A row is no alert, so it has a value however few its records are.
        let statistic = super::rates::over(&self.rule, since.unwrap_or_default()..=tick);
        let condition = Condition { min_records: 0, statistic, ..self.rule.condition };
        let records = |sums: &[i128]| u64::try_from(condition.count(sums)).unwrap_or(0);
        let without = |row: &Row| {
            Vec::from_iter(outcome.total.iter().zip(&row.sums).map(|(all, own)| all.saturating_sub(*own)))
        };
        let row = |row: &Row| ExplainedRow {
            values: self.values_of(row).collect(),
            records: records(&row.sums),
            value: condition.judge(&row.sums).value(),
            value_without: condition.judge(&without(row)).value(),
            pushes_across: row.score > 0.0,
        };
        let mut explanation = Explanation {
            rule: self.rule.name.clone(),
            group: self.group.0.iter().cloned().collect(),
            by: self.by.iter().map(|(name, _)| name.clone()).collect(),
            tick: tick.0,
            cut_short_at_tick: since.map(|since| since.0),
            records: records(&outcome.total),
            value: condition.judge(&outcome.total).value(),
            rows: outcome.rows.iter().map(row).collect(),
            proved: outcome.is_proved,
            proved_rows: outcome.proved_rows,
            ..Explanation::default()
        };
        let first = since.map_or(self.rule.span_at(tick.0).start, |since| since.0);
        let views = HashMap::<_, _>::from_iter(views.iter().map(|view| (view.site, view)));
        for (site, member) in
            (0..).map(SiteId).zip(&self.fleet.sites).filter(|(site, _)| self.sites.contains_key(site))
        {
            let name = render::name(site, &self.fleet);
            let problem = match (views.get(&site).filter(|view| view.present), missing.remove(&site)) {
                (Some(view), None) => {
                    explanation.sites += 1;
                    let has_lost = view.lost_through.is_some_and(|lost| lost.0 >= first);
                    let lost = has_lost.then(|| "it has lost some of the window's records".into());
                    let doubled = view.duplicate.then(|| "two processes claim to be this site".into());
                    lost.or(doubled).or(flaws.remove(&site))
                }
                (_, why) => {
                    let is_excused = member.maintenance_at(now.unix_ms).is_some();
                    let list = if is_excused {
                        &mut explanation.excluded_sites
                    } else {
                        &mut explanation.missing_sites
                    };
                    list.push(name.clone());
                    why.flatten()
                }
            };
            explanation.problems.extend(problem.map(|detail| SiteProblem { site: name, detail }));
        }
        explanation
    }

    fn values_of<'a>(&'a self, row: &'a Row) -> impl Iterator<Item = (String, Option<String>)> {
        let (mut fields, member) = (row.key.values(), &self.fleet.sites[self.classes[row.class].index()]);
        self.by.iter().map(move |entry| {
            let value = label_of(entry).map_or_else(|| fields.next(), |label| member.label(label));
            (entry.0.clone(), value.filter(|value| !value.is_empty()).map(str::to_owned))
        })
    }
}

/// Rows are ranked against the key's own limit, or the default one for all keys together. With no limit, that is 0.
fn with_own_limit(stored: &Stored, rule: &Rule, key: Option<&GroupKey>) -> Rule {
    let of_key = |key| Limits::new(Arc::new(rule.clone()), &stored.tables).rule_of(Some(key)).own_limit();
    let own = key.map_or(rule.default_limit(), of_key);
    rule.judged_by(OwnLimit::named(own.limit, own.threshold().or(Some(0.0)), None))
}

fn label_of((_, entry): &(String, GroupBy)) -> Option<&str> {
    if let GroupBy::SiteLabel(label) = entry { Some(label) } else { None }
}
