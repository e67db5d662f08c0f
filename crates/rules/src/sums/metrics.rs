//! Which metrics a rule reads, by its tests of `__name__`.

use super::{Arithmetic, Node, Tally};
use crate::{Rule, RuleSet};

/// What the names of a metric's series may end in.
const SUFFIXES: [&str; 5] = ["", "_total", "_bucket", "_count", "_sum"];

impl RuleSet {
    /// Whether one of a rule's tests of `__name__` passes for the records of a metric. With `None`, whether any passes
    /// for the records that name no metric.
    pub fn names_metric(&self, rule: &Rule, metric: Option<&str>) -> bool {
        rule.definition().0.iter().any(|node| match (node, metric) {
            (Node::Matches(field, _), _) if !rule.recipe.name_fields.contains(field) => false,
            (Node::Matches(_, test), Some(metric)) => {
                SUFFIXES.iter().any(|it| test.matches(&format!("{metric}{it}")))
            }
            (Node::Matches(field, test), None) => {
                self.fields()[*field].default().is_some_and(|it| test.matches(&it.text))
            }
            _ => false,
        })
    }
}

impl Rule {
    /// Whether any series [beside a log](crate::Batch::is_beside_a_log) can count for it.
    pub fn can_tell_series(&self) -> bool {
        !self.fields.is_empty()
    }

    /// For each of its sums, whether a record of this metric may add to it.
    pub fn sums_of_metric(&self, metric: &str) -> Vec<bool> {
        let by_name = SUFFIXES.map(|suffix| self.known_by_name(&format!("{metric}{suffix}")));
        let may_add = |tally: &Tally, known: &[Option<bool>]| match *tally {
            Tally::Count(test) | Tally::Histogram(test, ..) => known[test.id()] != Some(false),
            Tally::Total(test, term) | Tally::Lines(test, term) => {
                ![known[test.id()], known[term.id()]].contains(&Some(false))
            }
        };
        let of_tally = |tally: &Tally| vec![by_name.iter().any(|known| may_add(tally, known)); tally.sums()];
        self.recipe.tallies.iter().flat_map(of_tally).collect()
    }

    /// For each node, whether it passes or is other than 0, if a record's `__name__` alone decides that.
    fn known_by_name(&self, name: &str) -> Vec<Option<bool>> {
        let mut known = Vec::<Option<bool>>::new();
        for node in self.definition().0 {
            let either = |a: usize, b: usize, deciding: bool| match [known[a], known[b]] {
                both if both.contains(&Some(deciding)) => Some(deciding),
                [a, b] => a.and(b),
            };
            known.push(match *node {
                Node::Matches(field, ref test) if self.recipe.name_fields.contains(&field) => {
                    Some(test.matches(name))
                }
                Node::Indicator(a) => known[a],
                Node::Not(a) => known[a].map(|passes| !passes),
                Node::And(a, b) | Node::Arithmetic(Arithmetic::Multiply, a, b) => either(a, b, false),
                Node::Or(a, b) => either(a, b, true),
                _ => None,
            });
        }
        known
    }
}
