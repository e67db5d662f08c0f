//! How many of a pane's records count for each rule.

use safezone_rules::RuleSet;

use super::{Pane, cells};

impl Pane {
    /// By weight, for each of the rules that it was made for.
    pub fn counted(&self, rules: &RuleSet) -> Vec<u64> {
        let of_plain = |rule: &safezone_rules::Rule| match rule.is_keyed() {
            true => 0,
            false => rule.condition.count(&self.sums_of(rule, None)),
        };
        let mut counted = Vec::from_iter(rules.rules().iter().map(of_plain));
        for rows in &self.keyed {
            for (place, packed) in rows.blocks().flat_map(|block| block.columns()) {
                let mut total = None;
                for member in rows.grouping.members().iter().filter(|it| it.records == place) {
                    counted[member.rule] +=
                        *total.get_or_insert_with(|| cells::iter(packed).map(|it| it.1).sum::<i128>());
                }
            }
        }
        counted.into_iter().map(|count| count.try_into().unwrap_or(0)).collect()
    }
}
