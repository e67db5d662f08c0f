//! The records of a case, and what they add to each alert of a rule.

use std::collections::BTreeMap;

use anyhow::{bail, ensure};
use safezone_ingest::{Decoder, Encoding, Format};
use safezone_rules::distinct::Sightings;
use safezone_rules::sums::Split;
use safezone_rules::{Batch, GroupBy, GroupKey, Rule, RuleSet};
use safezone_site::window::Pane;
use serde::Deserialize;

use super::history::{Inputs, Values};
use super::tick;

/// Keeps a slip such as `every = "100ms", until = "30d"` from filling the memory.
const MAX_REPEATS: u64 = 100_000;

/// A group's value for each name in its rule's `by`, in order. It is empty for a rule that has none.
pub(super) type GroupValues = Vec<String>;

/// Copies of one record, which arrive once or at regular times.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Input {
    at: Option<String>,
    every: Option<String>,
    until: Option<String>,
    times: Option<u32>,
    /// A distinct count of this field takes each copy to have another value.
    varying: Option<String>,
    /// The labels of the site that takes it. Inputs with the same labels are at the same site.
    #[serde(default)]
    site: BTreeMap<String, String>,
    record: toml::Table,
}

/// An [`Input`] as a site would take it.
pub(super) struct Arrivals<'a> {
    input: &'a Input,
    ticks: Vec<u64>,
    batch: Batch,
    pane: Vec<i128>,
    /// The index of the field that is `varying`, in each of its forms.
    varying: Vec<usize>,
    /// Which fields the records of one arrival lack.
    pub fields: Pane,
}

/// Every site has a name, which is a label too. Those that a case leaves unnamed are `site-0`, `site-1` and so on.
pub(super) fn name_sites(inputs: &mut [Input]) {
    let mut numbers = BTreeMap::new();
    for input in inputs.iter_mut().filter(|input| !input.site.contains_key("name")) {
        let next = numbers.len();
        let number = *numbers.entry(input.site.clone()).or_insert(next);
        input.site.insert("name".into(), format!("site-{number}"));
    }
}

impl Input {
    pub fn decode(&self, rules: &RuleSet, decoder: &Decoder) -> anyhow::Result<Arrivals<'_>> {
        let json = serde_json::to_string(&self.record)?;
        let decoded = decoder.decode(Format::Json, Encoding::Identity, json.as_bytes())?;
        if let Some(problem) = decoded.flaws.problems.first() {
            bail!("a site would not take all of {json}: {}", problem.reason);
        }
        let mut pane = vec![0; rules.pane_keys().len()];
        rules.accumulate(&decoded.batch, &mut pane);
        let fields = Pane::of(rules, &decoded.batch).fields_of_copies(self.times.unwrap_or(1));
        let is_varying = |index: &usize| Some(&rules.fields()[*index].name) == self.varying.as_ref();
        let varying = Vec::from_iter((0..rules.fields().len()).filter(is_varying));
        if let Some(name) = self.varying.as_ref().filter(|_| varying.is_empty()) {
            bail!("`varying` names {name:?}, which is not a field");
        }
        Ok(Arrivals { input: self, ticks: self.ticks()?, batch: decoded.batch, pane, varying, fields })
    }

    fn ticks(&self) -> anyhow::Result<Vec<u64>> {
        let first = tick(&self.at)?;
        if self.every.is_none() && self.until.is_none() {
            return Ok(vec![first]);
        }
        let (gap, end) = (tick(&self.every)?, tick(&self.until)?);
        ensure!(
            gap > 0 && end > first,
            "a repeated input needs an `every` of 100ms or more, and an `until` after its `at`"
        );
        let repeats = (end - first).div_ceil(gap);
        ensure!(
            repeats <= MAX_REPEATS,
            "an input repeats more than {MAX_REPEATS} times: use a longer `every`"
        );
        Ok((0..repeats).map(|repeat| first + repeat * gap).collect())
    }
}

/// The inputs of each of a rule's groups, or of the rule itself if it has no `by`.
pub(super) fn by_group(
    rules: &RuleSet,
    rule: &Rule,
    all: &[Arrivals],
) -> anyhow::Result<BTreeMap<GroupValues, Inputs>> {
    let mut groups: BTreeMap<GroupValues, Inputs> = BTreeMap::new();
    if !rule.is_grouped() {
        groups.insert(Vec::new(), Inputs::default());
    }
    for arrivals in
        all.iter().filter(|one| rule.sites.as_ref().is_none_or(|sites| sites.matches(&one.input.site)))
    {
        let Some((key, sums)) = arrivals.sums(rule) else { continue };
        ensure!(
            key.as_bytes().len() <= rule.key_limits.max_key_bytes,
            "`{}` would not watch the key {key:?}, which is longer than its `max_key_bytes`",
            rule.name
        );
        let Some(group) = arrivals.group(rule, &key) else { continue };
        let inputs = groups.entry(group).or_default();
        let times = i128::from(arrivals.input.times.unwrap_or(1));
        for &tick in arrivals.ticks() {
            let totals = inputs.sums.entry(tick).or_insert_with(|| vec![0; sums.len()]);
            totals.iter_mut().zip(&sums).for_each(|(total, sum)| *total += times * sum);
        }
        inputs.values.extend(arrivals.values(rules, rule));
    }
    let within_bound = !rule.is_keyed() || groups.len() <= rule.key_limits.max_groups;
    ensure!(within_bound, "`{}` has more groups here than its `max_groups`", rule.name);
    Ok(groups)
}

impl Arrivals<'_> {
    /// The labels of its site.
    pub fn site(&self) -> &BTreeMap<String, String> {
        &self.input.site
    }

    /// The ticks at which records come. An input with `times = 0` only says that its site is there.
    pub fn ticks(&self) -> &[u64] {
        if self.input.times == Some(0) { &[] } else { &self.ticks }
    }

    /// Whether the record has the fields in a keyed rule's `by`. `None` if it would not count even with them.
    pub fn has_key(&self, rule: &Rule) -> Option<bool> {
        let mut has_key = false;
        let is_keyless = rule.accumulate_groups(&self.batch, |_, sums| has_key = counts(sums));
        (has_key || is_keyless).then_some(has_key)
    }

    /// The record's key, and what it adds. `None` if the rule is keyed and the record does not count for it.
    fn sums(&self, rule: &Rule) -> Option<(GroupKey, Vec<i128>)> {
        if !rule.is_keyed() {
            return Some((
                GroupKey::new([""]),
                rule.pane_indexes.iter().map(|&index| self.pane[index]).collect(),
            ));
        }
        let mut found = None;
        rule.accumulate_groups(&self.batch, |key, sums| found = Some((key.to_key(), sums.to_vec())));
        found.filter(|(_, sums)| counts(sums))
    }

    /// What it adds to a distinct rule's count.
    fn values(&self, rules: &RuleSet, rule: &Rule) -> Option<Values> {
        let is_varying = self.varying.contains(&rule.distinct()?.field);
        let &(_, hash) = Sightings::of(&Split::new(rules, rule, &[], &[]), &self.batch).hashes().first()?;
        let count = if is_varying { self.input.times.unwrap_or(1) } else { 1 };
        Some(Values { hash, count, ticks: self.ticks().into() })
    }

    /// `None` if the site lacks a label that the rule is grouped by.
    fn group(&self, rule: &Rule, key: &GroupKey) -> Option<GroupValues> {
        let mut fields = key.values();
        let value = |entry: &GroupBy| match entry {
            GroupBy::Field(_) => fields.next().map(str::to_owned),
            GroupBy::SiteLabel(name) => self.input.site.get(name).cloned(),
        };
        rule.by.iter().map(value).collect()
    }
}

/// A site takes a record of the weight 0 for none, so that makes no key known.
fn counts(sums: &[i128]) -> bool {
    sums.iter().any(|sum| *sum != 0)
}
