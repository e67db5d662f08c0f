//! What a rule computes and costs, for an operator.

use std::fmt;

use serde::Serialize;

use crate::diff::{duration, side_and_limit};
use crate::file::TICK_MS;
use crate::{Decimal, FieldKind, Rule, RuleSet};

/// One rule in words. It displays as a paragraph.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Explanation {
    /// The rule's name.
    pub rule: String,
    /// When it fires.
    pub fires: String,
    /// Which records count for it.
    pub counts: String,
    /// What a site adds up for it.
    pub sums: Vec<String>,
    /// How many of those another rule needs too, so that they are computed once.
    pub shared_sums: usize,
    /// The kind of zone that lets the sites stay silent.
    pub zone: &'static str,
    /// How many passes over a batch's columns it would take alone. Each costs about a nanosecond a record.
    pub passes: usize,
    /// How many ticks of its sums a site keeps.
    pub window_ticks: u64,
    /// The largest size of each number that it reads, beyond which a site rejects the record.
    pub accepts: Vec<String>,
}

impl RuleSet {
    /// Explains each rule.
    pub fn explain(&self) -> Vec<Explanation> {
        self.rules.iter().map(|rule| self.explain_rule(rule)).collect()
    }

    fn explain_rule(&self, rule: &Rule) -> Explanation {
        let (side, limit) = side_and_limit(rule.condition.limit);
        let others = || self.rules.iter().filter(|other| other.name != rule.name);
        let shared = |index: &&usize| others().any(|other| other.pane_indexes.contains(index));
        Explanation {
            rule: rule.name.clone(),
            fires: format!(
                "when {} is {side} {limit} over {}",
                rule.value,
                duration(rule.window_ticks * TICK_MS)
            ),
            counts: self.counted_records(rule),
            sums: rule.sum_names.clone(),
            shared_sums: rule.pane_indexes.iter().filter(shared).count(),
            zone: rule.condition.zone_kind(),
            passes: rule.recipe.passes(),
            window_ticks: rule.window_ticks,
            accepts: rule.fields.iter().filter_map(|&field| self.accepted_range(field)).collect(),
        }
    }

    fn counted_records(&self, rule: &Rule) -> String {
        let names: Vec<&str> = rule.fields.iter().map(|&field| self.fields[field].name.as_str()).collect();
        let mut text = if names.is_empty() {
            "all records".into()
        } else {
            format!("records with {}", names.join(", "))
        };
        if let Some(filter) = &rule.filter {
            text += &format!(", where {filter}");
        }
        if rule.condition.min_records > 1 {
            text += &format!("; UNCERTAIN with fewer than {}", rule.condition.min_records);
        }
        text
    }

    /// `None` unless some rule narrows the field's range.
    fn accepted_range(&self, field: usize) -> Option<String> {
        let FieldKind::Number { decimals } = self.fields[field].kind else { return None };
        let units = self.max_magnitudes[field];
        (units < i64::MAX)
            .then(|| format!("{} up to ±{}", self.fields[field].name, Decimal { units, decimals }))
    }
}

impl fmt::Display for Explanation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let sums = match self.sums.as_slice() {
            [first, second, .., last] if self.sums.len() > 6 => format!("{first}, {second}, …, {last}"),
            sums => sums.join(", "),
        };
        writeln!(f, "{}", self.rule)?;
        writeln!(f, "  fires    {}", self.fires)?;
        writeln!(f, "  counts   {}", self.counts)?;
        if !self.accepts.is_empty() {
            writeln!(f, "  accepts  {}", self.accepts.join(", "))?;
        }
        writeln!(f, "  sums     {sums}")?;
        writeln!(f, "  zone     {}", self.zone)?;
        write!(
            f,
            "  cost     {} sums ({} shared) kept for {} ticks; {} passes over each batch",
            self.sums.len(),
            self.shared_sums,
            self.window_ticks,
            self.passes
        )
    }
}
