//! How a checkpoint of format 2 lays out a rule set's sums.
//!
//! It names each sum by a hash of which records it is of. For a rule with an `or`, a test for the empty text or totals of
//! different fields, those were only the records with all of the rule's fields. Such sums stand for today's until they
//! leave the window.

use crate::compile::Dialect;
use crate::{RuleSet, file};

/// The sums of one rule set in a checkpoint of format 2.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Format2Layout {
    /// What it has in place of [`RuleSet::pane_keys`].
    pub pane_keys: Vec<u64>,
    /// For each sum of today's pane, the place in the checkpoint's pane of the sum that stands for it.
    pub pane_sources: Vec<usize>,
    /// For each rule, what it has in place of [`Rule::sum_keys`](crate::Rule::sum_keys). The sums are in today's order.
    pub sum_keys: Vec<Vec<u64>>,
}

impl RuleSet {
    /// Where a checkpoint of format 2 has these rules' sums.
    pub fn format_2_layout(&self) -> Option<Format2Layout> {
        let former = file::parse(self.source(), Dialect::CheckpointFormat2).ok()?;
        let place = |rule: &crate::Rule| former.rules().iter().position(|old| old.name == rule.name);
        let former = former.only(&self.rules().iter().map(place).collect::<Option<Vec<_>>>()?);
        let mut sources = vec![None; self.pane_keys().len()];
        for (rule, old) in self.rules().iter().zip(former.rules()) {
            for (&place, &source) in rule.pane_indexes.iter().zip(&old.pane_indexes) {
                if sources[place].is_none() || self.pane_keys()[place] == former.pane_keys()[source] {
                    sources[place] = Some(source);
                }
            }
        }
        Some(Format2Layout {
            pane_keys: former.pane_keys().to_vec(),
            pane_sources: sources.into_iter().collect::<Option<_>>()?,
            sum_keys: former.rules().iter().map(|rule| rule.sum_keys().to_vec()).collect(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Stores and checkpoints hold these hashes.
    #[test]
    fn keys_and_fingerprints_stay_the_same_from_release_to_release() {
        let source = "[fields]
            origin = { type = 'category', values = ['east', 'west'] }
            x = { type = 'number' }
            y = { type = 'number', decimals = 1 }
            [[rule]]\nname = 'r0'\nabove = 1\nvalue = 'entropy(origin)'\nwhere = 'x > 1 or not y < 2'
            [[rule]]\nname = 'r1'\nabove = 1\nvalue = 'sqrt(mean(abs(x - y))) / variance(x)'
            [[rule]]\nname = 'r2'\nabove = 1\nvalue = 'quantile(y, 0.5, [1, 2])'";
        let [former, current] = [Dialect::CheckpointFormat2, Dialect::Current].map(|dialect| {
            Vec::from_iter(file::parse(source, dialect).unwrap().rules().iter().map(|rule| rule.fingerprint))
        });
        assert_eq!(former, [0x4d31_1351_28bf_0f79, 0xf624_a911_790a_9ea5, 0x0966_5168_b7b9_b1f9]);
        assert_eq!(current, [0xaa6b_1793_2c96_50d3, former[1], former[2]]);
    }

    #[test]
    fn a_rule_knows_the_waits_that_were_stored_under_the_former_names_of_its_sums() {
        for value in ["mean(x > 1 or y > 1)", "sum(x) / sum(y)", "mean(x > 1 or origin == 'east')"] {
            let source = format!(
                "fields = {{ x.type = 'number', y.type = 'number', origin = {{ type = 'category', values = ['east'] }} }}
                [[rule]]\nname = 'r'\nabove = 0.5\nfor = '1m'\nvalue = \"{value}\""
            );
            let [former, current] = [Dialect::CheckpointFormat2, Dialect::Current]
                .map(|dialect| file::parse(&source, dialect).unwrap().rules()[0].clone());
            assert_ne!(current.wait_fingerprints, former.wait_fingerprints);
            assert_eq!(current.format_2_wait_fingerprints, Some(former.wait_fingerprints));
        }
    }
}
