//! Configuration and expressions: from records to sums. No I/O, clock or randomness.
//!
//! `file` reads the TOML, `syntax` parses each `value` and `where`, and `compile` turns those into a
//! statistic and the sums that it reads. `sums` shares the sums between rules, and computes them.

mod compile;
mod decimal;
mod diff;
mod error;
mod explain;
mod field;
mod file;
mod rule;
pub mod sums;
mod syntax;

use std::collections::BTreeMap;

use xxhash_rust::xxh3::xxh3_64;

pub use crate::decimal::{Decimal, NumberError};
pub use crate::diff::{Difference, Edit, Subject};
pub use crate::error::ConfigError;
pub use crate::explain::Explanation;
pub use crate::field::{Batch, Field, FieldKind};
pub use crate::rule::Rule;
use crate::sums::{Node, Plan, Tally};

/// A configuration file, checked and compiled.
#[derive(Debug)]
pub struct RuleSet {
    source: String,
    lease_ms: u64,
    fields: Vec<Field>,
    max_magnitudes: Vec<i64>,
    rules: Vec<Rule>,
    plan: Plan,
}

impl RuleSet {
    /// Checks and compiles a configuration file's text.
    pub fn parse(source: &str) -> Result<Self, ConfigError> {
        file::parse(source, |_| true).map_err(|mistakes| ConfigError::new(source, mistakes))
    }

    /// The rules at these indexes alone, over the same fields, for summing no more than they need.
    /// Its source and digest are still those of the whole file.
    pub fn only(&self, rules: &[usize]) -> Self {
        let wanted = |name: &str| rules.iter().any(|&index| self.rules[index].name == name);
        file::parse(&self.source, wanted).expect("a part of a valid file is valid")
    }

    /// The text that it was compiled from.
    pub fn source(&self) -> &str {
        &self.source
    }

    /// A hash of the source, the same on every machine.
    pub fn digest(&self) -> u64 {
        xxh3_64(self.source.as_bytes())
    }

    /// How long a site may be silent.
    pub fn lease_ms(&self) -> u64 {
        self.lease_ms
    }

    /// The length of the longest window; 0 if there are no rules.
    pub fn longest_window_ticks(&self) -> u64 {
        self.rules().iter().map(|rule| rule.window_ticks).max().unwrap_or(0)
    }

    /// The declared fields, by name.
    pub fn fields(&self) -> &[Field] {
        &self.fields
    }

    /// For each field, the largest magnitude in a [`Batch`] that cannot overflow a fleet's sums.
    pub fn max_magnitudes(&self) -> &[i64] {
        &self.max_magnitudes
    }

    /// The rules, in the file's order.
    pub fn rules(&self) -> &[Rule] {
        &self.rules
    }

    /// One key for each sum of a pane, which holds every distinct sum over one tick.
    /// A sum has the same key in every rule set that needs it.
    pub fn pane_keys(&self) -> &[u64] {
        self.plan.keys()
    }

    /// For each sum of a pane, the first rule that needs it and what it adds up: `slow: sum(latency_ms)`.
    pub fn pane_names(&self) -> Vec<String> {
        let mut names = vec![String::new(); self.pane_keys().len()];
        for rule in self.rules.iter().rev() {
            for (&index, sum) in rule.pane_indexes.iter().zip(&rule.sum_names) {
                names[index] = format!("{}: {sum}", rule.name);
            }
        }
        names
    }

    /// What a pane's sums are, for a checker that adds records up by its own code: the nodes, each after its
    /// inputs, and every tally over them with the place of its first sum.
    pub fn definitions(&self) -> (&[Node], &BTreeMap<Tally, usize>) {
        (&self.plan.graph.nodes, &self.plan.tallies)
    }

    /// Adds a batch's records to a pane.
    ///
    /// The sums are exact for records within [`Self::max_magnitudes`]. Beyond those nothing overflows, but
    /// a term that is too large counts as ±2⁸¹: check records that were logged under laxer rules first.
    pub fn accumulate(&self, batch: &Batch, pane: &mut [i128]) {
        self.plan.accumulate(batch, pane);
    }
}
