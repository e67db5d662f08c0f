//! A scope, compiled.

use std::ops::Range;
use std::sync::Arc;

use safezone_protocol::Tick;
use safezone_rules::sums::Split;
use safezone_rules::{Rule, RuleSet};
use safezone_zones::Condition;

use crate::{Scope, rates};

/// The leader and every site make the same one of a scope.
#[derive(Debug)]
pub struct Plan {
    /// What it was made of.
    pub scope: Scope,
    /// The query's fields, and its one rule.
    pub rules: Arc<RuleSet>,
    /// The value of a row, however few its records are.
    pub condition: Condition,
    /// Adds up the rows.
    pub split: Split,
}

impl Plan {
    /// The error says what is wrong with the scope.
    pub fn new(scope: Scope) -> Result<Self, String> {
        let rules = Arc::new(scope.query.compile()?);
        let index = |name: &String| {
            let index = rules.fields().iter().position(|field| field.name == *name);
            index.ok_or_else(|| format!("the field {name} is not declared"))
        };
        let by: Vec<_> = scope.split.iter().map(index).collect::<Result<_, _>>()?;
        let pins = scope.pins.iter().map(|(name, value)| Ok((index(name)?, value.as_str())));
        let (rule, pins): (_, Vec<_>) = (&rules.rules()[0], pins.collect::<Result<_, String>>()?);
        let statistic = rates::over(rule, Tick(scope.since)..=Tick(scope.tick));
        let condition = Condition { statistic, limit: scope.limit, min_records: 0 };
        Ok(Self { split: Split::new(&rules, rule, &pins, &by), condition, rules, scope })
    }

    /// The query, as a rule.
    pub fn rule(&self) -> &Rule {
        &self.rules.rules()[0]
    }

    /// The ticks whose records count.
    pub fn ticks(&self) -> Range<Tick> {
        Tick(self.rule().span_at(self.scope.tick).start.max(self.scope.since))..Tick(self.scope.tick + 1)
    }
}
