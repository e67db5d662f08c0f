//! Configuration and expressions: from records to sums. No I/O, clock or randomness.
//!
//! `file` reads the TOML, `syntax` parses each `value` and `where`, and `compile` turns those into a
//! statistic and the sums that it reads. `sums` shares the sums between rules, and computes them.

pub mod chance;
mod compile;
mod decimal;
mod diff;
pub mod distinct;
mod duration;
mod error;
mod explain;
mod field;
mod file;
mod former;
mod group;
pub mod namespace;
mod overlap;
mod pattern;
mod query;
mod re2;
mod rule;
mod secret;
mod sections;
mod selector;
pub mod series;
pub mod sums;
mod syntax;
pub mod table;
mod table_use;
pub mod template;
mod window;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64;

use crate::compile::Dialect;
pub use crate::decimal::{Decimal, NumberError};
pub use crate::diff::{Difference, Edit, Subject};
pub use crate::error::ConfigError;
pub use crate::explain::Explanation;
pub use crate::field::{Batch, DefaultValue, Dictionary, Field, FieldKind, Presence};
pub use crate::file::{
    DurationField, Freshness, MAX_COORDINATORS_APART_MS, MAX_SOURCE_BYTES, SourcePolicy,
    with_coordinators_apart,
};
pub use crate::former::Format2Layout;
pub use crate::group::{GroupBy, GroupKey, KeyLimits, KeyRef};
use crate::overlap::Overlap;
pub use crate::overlap::split_source;
pub use crate::query::{Pins, Query, Shortcut};
pub use crate::rule::Rule;
pub use crate::secret::as_written;
pub use crate::selector::SiteSelector;
pub use crate::sums::Lacking;
use crate::sums::{Grouping, MergedRecipe, Node, Requirement, Split, Tally};
pub use crate::window::Window;

/// Where a record's time is looked for if nobody names its field.
pub const USUAL_TIME_FIELD: &str = "time";

/// A configuration file, checked and compiled.
#[derive(Debug)]
pub struct RuleSet {
    source: Arc<str>,
    digest: u64,
    lease_ms: u64,
    unseen_for_ms: u64,
    source_policy: SourcePolicy,
    coordinators_apart_ms: u64,
    freshness: Option<Freshness>,
    weight_field: Option<String>,
    secret: Option<distinct::Secret>,
    fields: Vec<Field>,
    requirements: Arc<[Requirement]>,
    max_magnitudes: Vec<i64>,
    bounds: Vec<(usize, i64)>,
    rules: Vec<Rule>,
    merged: MergedRecipe,
    groupings: Vec<Arc<Grouping>>,
    distinct_splits: Vec<Split>,
    overlap: Option<Overlap>,
}

impl RuleSet {
    /// Checks and compiles a configuration file's text.
    pub fn parse(source: &str) -> Result<Self, ConfigError> {
        let (file, appendix) = split_source(source);
        let set = file::parse(file, Dialect::Current).and_then(|file| match appendix {
            Some(appendix) => overlap::parse(file, appendix).map_err(|mistake| vec![mistake]),
            None => Ok(file),
        });
        set.map_err(|mistakes| ConfigError::new(source, mistakes))
    }

    /// The same for a file that is to be applied. That is held to more than one which an earlier release has stored.
    pub fn parse_new(source: &str) -> Result<Self, ConfigError> {
        let set = Self::parse(split_source(source).0)?;
        file::check_new(&set).map_err(|mistakes| ConfigError::new(source, mistakes))?;
        Ok(set)
    }

    /// The same rules, as they are to replace `running`: a `by` whose names have only changed places keeps its old order.
    ///
    /// That order means nothing to an operator. But keys, stored alerts and pages are laid out by it, so to change it would
    /// end every alert of the rule.
    #[must_use]
    pub fn with_order_of_by(self, running: &Self) -> Self {
        file::reorder_by(&self, running).and_then(|source| Self::parse(&source).ok()).unwrap_or(self)
    }

    /// The rules at these indexes alone, over the same fields, for summing no more than they need.
    /// Its source and digest are still those of the whole file.
    pub fn only(&self, rules: &[usize]) -> Self {
        let wanted: BTreeSet<usize> = rules.iter().copied().collect();
        let rules = self.rules.iter().enumerate().filter(|(index, _)| wanted.contains(index));
        self.with_rules(self.fields.clone(), rules.map(|(_, rule)| rule.clone()).collect())
    }

    /// Stands among the names of fields for the `weight_field`.
    pub const WEIGHT: &str = "(weight)";

    /// The names of the fields that both sets have, and read from different paths. The [weight](Self::WEIGHT) is one.
    pub fn fields_read_otherwise_by(&self, other: &Self) -> Vec<String> {
        let differs = |own: &&Field| other.fields.iter().any(|it| it.name == own.name && it.path != own.path);
        let weight = (self.weight_field() != other.weight_field()).then(|| Self::WEIGHT.into());
        self.fields.iter().filter(differs).map(|field| field.name.clone()).chain(weight).collect()
    }

    /// Whether both sets take a record's weight, and the fields that they share, from the same places.
    pub fn reads_like(&self, other: &Self) -> bool {
        self.fields_read_otherwise_by(other).is_empty()
    }

    /// What can be made of its batches if the columns of these fields are not to be believed. Those lose their names, and the
    /// rules that read them are left out.
    #[must_use]
    pub fn disbelieving(&self, names: &[String]) -> Self {
        let mut fields = self.fields.clone();
        fields.iter_mut().filter(|field| names.contains(&field.name)).for_each(|field| field.name.clear());
        let is_believed = |rule: &&Rule| rule.fields.iter().all(|&field| !fields[field].name.is_empty());
        let rules = self.rules.iter().filter(is_believed).cloned().collect();
        // Sets are told apart by their sources.
        Self { source: format!("\n{}", self.source).into(), ..self.with_rules(fields, rules) }
    }

    /// Other rules and fields under the same settings.
    fn with_rules(&self, fields: Vec<Field>, rules: Vec<Rule>) -> Self {
        Self {
            unseen_for_ms: self.unseen_for_ms,
            source_policy: self.source_policy,
            coordinators_apart_ms: self.coordinators_apart_ms,
            freshness: self.freshness.clone(),
            weight_field: self.weight_field.clone(),
            secret: self.secret,
            requirements: self.requirements.clone(),
            ..Self::new(self.source.clone(), self.lease_ms, fields, rules)
        }
    }

    /// The same rules under another `coordinators_apart`, for replaying one set of sums in several ways.
    /// Its source and digest are still those of the file.
    pub fn placed_apart(&self, coordinators_apart_ms: u64) -> Self {
        Self { coordinators_apart_ms, ..self.only(&Vec::from_iter(0..self.rules.len())) }
    }

    /// Gives each rule its place in the pane.
    fn new(source: Arc<str>, lease_ms: u64, fields: Vec<Field>, mut rules: Vec<Rule>) -> Self {
        let (mut merged, mut max_magnitudes, mut end) =
            (MergedRecipe::default(), vec![i64::MAX; fields.len()], 0);
        for rule in &mut rules {
            if !rule.is_keyed() {
                rule.pane_indexes = merged.place(&rule.recipe);
            }
            rule.range = end..end + rule.pane_indexes.len();
            end = rule.range.end;
            for (&field, &max) in rule.fields.iter().zip(&rule.max_magnitudes) {
                max_magnitudes[field] = max_magnitudes[field].min(max);
            }
        }
        merged.finish();
        let bounds = rules.iter().flat_map(Rule::required_within).filter(|(_, max)| *max < i64::MAX);
        Self {
            digest: xxh3_64(source.as_bytes()),
            source,
            distinct_splits: rules.iter().filter_map(|rule| Split::by_own_keys(&fields, rule)).collect(),
            lease_ms,
            unseen_for_ms: file::DEFAULT_UNSEEN_FOR_MS,
            source_policy: SourcePolicy::DEFAULT,
            coordinators_apart_ms: file::DEFAULT_COORDINATORS_APART_MS,
            freshness: None,
            weight_field: None,
            secret: None,
            fields,
            requirements: Arc::default(),
            max_magnitudes,
            bounds: BTreeSet::from_iter(bounds).into_iter().collect(),
            groupings: Grouping::all_of(&rules).map(Arc::new).collect(),
            rules,
            merged,
            overlap: None,
        }
    }

    /// The text that it was compiled from.
    pub fn source(&self) -> &str {
        &self.source
    }

    /// A hash of the source, the same on every machine.
    pub fn digest(&self) -> u64 {
        self.digest
    }

    /// How long a site may be silent.
    pub fn lease_ms(&self) -> u64 {
        self.lease_ms
    }

    /// The fleet's `unseen_for`. A rule may have [its own](Rule::unseen_for_ms).
    pub fn unseen_for_ms(&self) -> u64 {
        self.unseen_for_ms
    }

    /// `source_tolerance` and `source_expiry`.
    pub fn source_policy(&self) -> SourcePolicy {
        self.source_policy
    }

    /// The longest round trip between two coordinators, by the operator's word. It sets the beat.
    pub fn coordinators_apart_ms(&self) -> u64 {
        self.coordinators_apart_ms
    }

    /// How old a record may be, if the file says.
    pub fn max_age_ms(&self) -> Option<u64> {
        self.freshness.as_ref()?.max_age_ms
    }

    /// Where a record has its time, if the file says.
    pub fn freshness(&self) -> Option<&Freshness> {
        self.freshness.as_ref()
    }

    /// Where a record says how many records it counts as, if the file names such a place.
    pub fn weight_field(&self) -> Option<&str> {
        self.weight_field.as_deref()
    }

    /// How many ticks the windows of any rule can reach back over; 0 if there are no rules.
    pub fn longest_window_ticks(&self) -> u64 {
        self.rules().iter().map(Rule::span_ticks).max().unwrap_or(0)
    }

    /// The length of the shortest window that any sum is over; 0 if there are no rules.
    pub fn shortest_window_ticks(&self) -> u64 {
        self.rules().iter().map(Rule::shortest_window_ticks).min().unwrap_or(0)
    }

    /// The declared fields, by name.
    pub fn fields(&self) -> &[Field] {
        &self.fields
    }

    /// For each field that is required, how many of a batch's records lack it although they should have it.
    pub fn lacking(&self, batch: &Batch) -> Vec<Lacking> {
        self.requirements.iter().flat_map(|requirement| requirement.check(batch, self)).collect()
    }

    /// The required fields that some rule can add up only to a magnitude, with each such magnitude.
    pub fn bounds(&self) -> &[(usize, i64)] {
        &self.bounds
    }

    /// For each field, the largest magnitude that every rule can add up. A larger number is absent for some
    /// rules, and still counts for the others.
    pub fn max_magnitudes(&self) -> &[i64] {
        &self.max_magnitudes
    }

    /// The rules, in the file's order.
    pub fn rules(&self) -> &[Rule] {
        &self.rules
    }

    /// The rules that read a table.
    pub fn readers_of(&self, table: &str) -> Vec<&Rule> {
        self.rules.iter().filter(|rule| rule.table.as_ref().is_some_and(|used| used.name == table)).collect()
    }

    /// One key for each sum of a pane, which holds every distinct sum over one tick.
    /// A sum has the same key in every rule set that needs it.
    pub fn pane_keys(&self) -> &[u64] {
        self.merged.keys()
    }

    /// What a pane's sums are, for a checker that adds records up by its own code: the nodes, each after its
    /// inputs, and every tally over them with the place of its first sum.
    pub fn definitions(&self) -> (&[Node], &BTreeMap<Tally, usize>) {
        (&self.merged.graph.nodes, &self.merged.tallies)
    }

    /// Its keyed rules, each in one grouping.
    pub fn groupings(&self) -> &[Arc<Grouping>] {
        &self.groupings
    }

    /// For each of its distinct rules, in order, the values that a batch has.
    pub fn sightings(&self, batch: &Batch) -> Vec<distinct::Sightings> {
        self.distinct_splits.iter().map(|split| distinct::Sightings::of(split, batch)).collect()
    }

    /// Adds a batch's records to a pane. Keyed rules are not in it: see [`Self::groupings`].
    pub fn accumulate(&self, batch: &Batch, pane: &mut [i128]) {
        self.merged.accumulate(batch, pane);
    }
}
