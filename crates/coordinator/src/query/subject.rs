//! What is to be asked, which sites that concerns, and what their answers cover.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use safezone_protocol::store::{Fleet, Stored};
use safezone_protocol::{Group, Now, SiteId, SiteView, Tick};
use safezone_query::{Goal, MAX_MESSAGE_BYTES, Outcome, Row, Scope, Summary, rates};
use safezone_rules::{GroupBy, Pins, Query, Rule, RuleSet};
use safezone_store::render;
use safezone_zones::Condition;

use super::inquire::Missing;
use crate::json::{Covers, SiteProblem};

/// A group's key is sent to every site.
const MAX_KEY_BYTES: usize = 2 << 10;

/// A message must hold the sums of a row, and those of all rows.
const MAX_SUMS: usize = 1500;

/// Which rows of a rule are wanted.
pub struct Wanted<'a> {
    /// Only this group's records count, unless it is empty.
    pub group: &'a Group,
    /// The fields and site labels to split by.
    pub by: &'a [String],
    pub goal: Goal,
    /// See [`Scope::keeps_empty_rows`].
    pub keeps_empty_rows: bool,
    /// About what all sites together may send and get to prove the rows, and what any one may.
    pub bytes: (usize, usize),
}

impl Wanted<'_> {
    /// That is 5 kB at each of 800 sites, and in a small fleet what a link carries in three seconds.
    pub const BYTES: (usize, usize) = (4_000_000, 512 << 10);
}

/// A question that is ready to be put to the sites.
pub struct Subject {
    pub(super) rule: Rule,
    /// Its ticks have yet to be chosen.
    pub(super) scope: Scope,
    pub(super) goal: Goal,
    /// The name of the running rule that has the sums.
    pub(super) running: Option<String>,
    bytes: (usize, usize),
    /// What to split by, as it was written and as it is meant.
    by: Vec<(String, GroupBy)>,
    fleet: Arc<Fleet>,
    /// The sites that count, each with its class.
    sites: HashMap<SiteId, usize>,
    /// One site of each class. The sites of a class agree in the labels in `by`.
    classes: Vec<SiteId>,
}

/// What came of asking the sites.
pub struct Findings {
    pub(crate) covers: Covers,
    pub(crate) outcome: Outcome,
    /// The rule's condition, over the ticks that count.
    pub(crate) condition: Condition,
    pub(crate) answered: Vec<(SiteView, Summary)>,
}

impl Findings {
    pub(crate) fn records(&self, sums: &[i128]) -> u64 {
        u64::try_from(self.condition.count(sums)).unwrap_or(0)
    }

    /// The value of all rows together.
    pub fn value(&self) -> Option<f64> {
        self.condition.judge(&self.outcome.total).value().filter(|_| self.outcome.has_total)
    }
}

impl Subject {
    /// Some rows of a rule of `set`, which need not be running. The error says what is wrong with the question.
    pub(crate) fn new(
        stored: &Stored,
        set: &RuleSet,
        rule: &Rule,
        wanted: Wanted<'_>,
    ) -> Result<Self, String> {
        let Wanted { group, by: names, goal, keeps_empty_rows, bytes } = wanted;
        let by = Vec::from_iter(names.iter().cloned().zip(set.split_by(names)?));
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
        let split =
            Vec::from_iter(by.iter().filter(|it| label_of(it).is_none()).map(|(name, _)| name.clone()));
        let query = Query::of_rule(set, rule, &split);
        let pins = Pins::from_iter(
            query.by.iter().cloned().zip(key.iter().flat_map(|key| key.values()).map(String::from)),
        );
        // A pin from the `where` must not take the place of another from the group.
        let shortcut = query
            .shortcut(&stored.rules.set, &split)
            .filter(|it| it.pins.keys().all(|name| !pins.contains_key(name)));
        let mut scope = Scope {
            query,
            pins,
            split,
            limit: rule.condition.limit,
            since: 0,
            tick: 0,
            running: None,
            keeps_empty_rows,
        };
        let running = shortcut.map(|shortcut| {
            (scope.query, scope.running) = (shortcut.query, Some(shortcut.rule.sums_fingerprint));
            scope.pins.extend(shortcut.pins);
            shortcut.rule.name.clone()
        });
        if rule.condition.dims() > MAX_SUMS || scope.bytes() > MAX_MESSAGE_BYTES / 2 {
            return Err(format!(
                "this is too large to ask the sites: it may have {MAX_SUMS} buckets or categories, and {} KiB of text with their values",
                MAX_MESSAGE_BYTES >> 11
            ));
        }
        Ok(Self {
            rule: rule.clone(),
            scope,
            goal,
            running,
            bytes,
            by,
            fleet: stored.fleet.clone(),
            sites,
            classes,
        })
    }

    /// Whether a window with an `offset` ends before the input of every site that answered. No row has a value then.
    pub(super) fn lacks_its_past(&self, tick: Tick, answered: &[(SiteView, Summary)]) -> bool {
        let first = answered.iter().map(|(_, summary)| summary.first_tick).min();
        first.is_some_and(|first| self.rule.pasts_at(tick.0).any(|past| past.end <= first))
    }

    /// Refuses a label in `by` that is likely misspelt.
    pub fn check_labels(&self) -> Result<(), String> {
        let is_unknown = |label: &&str| self.fleet.sites.iter().all(|member| member.label(label).is_none());
        let unknown = self.by.iter().filter_map(label_of).find(is_unknown);
        unknown.map_or(Ok(()), |label| {
            Err(format!("no site has the label `{label}`; `site.name` splits by site"))
        })
    }

    /// The same question, with only so many bytes for each site to prove its rows.
    pub fn within(self, bytes: usize) -> Self {
        Self { bytes: (self.bytes.0, bytes), ..self }
    }

    /// Whether a running rule has its sums.
    pub fn has_running_sums(&self) -> bool {
        self.scope.running.is_some()
    }

    /// Whether any site counts for it.
    pub fn has_sites(&self) -> bool {
        !self.sites.is_empty()
    }

    /// `None` if the site does not count.
    pub(super) fn class_of(&self, site: SiteId) -> Option<usize> {
        self.sites.get(&site).copied()
    }

    /// The bytes for each of so many sites.
    pub(super) fn budget(&self, sites: usize) -> usize {
        (self.bytes.0 / sites.max(1)).min(self.bytes.1)
    }

    pub(super) fn condition_over(&self, scope: &Scope) -> Condition {
        let statistic = rates::over(&self.rule, Tick(scope.since)..=Tick(scope.tick));
        // The rows of an explanation are no alerts, so they count however few their records are.
        let min_records = if let Goal::Pushing(_) = self.goal { 0 } else { self.rule.condition.min_records };
        Condition { statistic, min_records, limit: self.rule.condition.limit }
    }

    pub(super) fn covers(
        &self,
        now: Now,
        (since, tick): (Option<Tick>, Tick),
        answered: &[(SiteView, Summary)],
        mut missing: Missing,
    ) -> Covers {
        let mut covers = Covers {
            tick: tick.0,
            cut_short_at_tick: since.map(|since| since.0),
            sites: answered.len(),
            logs_read: answered.iter().filter(|(_, summary)| summary.is_from_log).count(),
            ..Covers::default()
        };
        let first = since.map_or(self.rule.span_at(tick.0).start, |since| since.0);
        let no_past = self
            .lacks_its_past(tick, answered)
            .then(|| "it has no records from as long ago as `offset` asks".into());
        let answered = HashMap::<_, _>::from_iter(answered.iter().map(|it| (it.0.site, it)));
        for (site, member) in
            (0..).map(SiteId).zip(&self.fleet.sites).filter(|(site, _)| self.sites.contains_key(site))
        {
            let name = render::name(site, &self.fleet);
            let problem = if let Some((view, summary)) = answered.get(&site) {
                let has_lost = view.lost_through.is_some_and(|lost| lost.0 >= first);
                let lost = has_lost.then(|| "it has lost some of the window's records".into());
                let doubled = view.duplicate.then(|| "two processes claim to be this site".into());
                lost.or(doubled).or(summary.flaw.clone()).or(no_past.clone())
            } else {
                let is_excused = member.maintenance_at(now.unix_ms).is_some();
                let list = if is_excused { &mut covers.excluded_sites } else { &mut covers.missing_sites };
                list.push(name.clone());
                missing.remove(&site).flatten()
            };
            covers.problems.extend(problem.map(|detail| SiteProblem { site: name, detail }));
        }
        covers
    }

    pub(super) fn names(&self) -> Vec<String> {
        self.by.iter().map(|(name, _)| name.clone()).collect()
    }

    /// A value is `None` where the records lack the field, or the sites the label.
    pub(super) fn values_of(&self, row: &Row) -> BTreeMap<String, Option<String>> {
        let (mut fields, member) = (row.key.values(), &self.fleet.sites[self.classes[row.class].index()]);
        let value = |entry: &(String, GroupBy)| {
            let value = label_of(entry).map_or_else(|| fields.next(), |label| member.label(label));
            (entry.0.clone(), value.filter(|value| !value.is_empty()).map(str::to_owned))
        };
        self.by.iter().map(value).collect()
    }
}

fn label_of((_, entry): &(String, GroupBy)) -> Option<&str> {
    if let GroupBy::SiteLabel(label) = entry { Some(label) } else { None }
}
