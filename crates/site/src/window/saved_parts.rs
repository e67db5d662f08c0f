//! What the saved parts of a window have in common: their rules, and the bound on their numbers.

use std::sync::Arc;

use safezone_rules::RuleSet;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

/// A saved tick or position is below this, so that adding to it cannot overflow.
pub(super) const MAX_COUNT: u64 = 1 << 53;

/// Some or all of the rules of a configuration.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct SavedRules {
    source: String,
    names: Vec<String>,
    /// Stands for the order and meaning of their sums, which another release may choose otherwise.
    layout: u64,
}

/// Compiles each configuration once.
pub(super) struct RuleSets(Vec<Arc<RuleSet>>);

impl SavedRules {
    pub fn of(rules: &RuleSet) -> Self {
        let names = rules.rules().iter().map(|rule| rule.name.clone()).collect();
        Self { source: rules.source().into(), names, layout: layout(rules) }
    }
}

impl RuleSets {
    /// `known` need not be compiled again.
    pub fn knowing(known: &Arc<RuleSet>) -> Self {
        Self(vec![Arc::clone(known)])
    }

    pub fn compile(&mut self, saved: &SavedRules) -> Option<Arc<RuleSet>> {
        if self.0.iter().all(|set| set.source() != saved.source) {
            self.0.push(Arc::new(RuleSet::parse(&saved.source).ok()?));
        }
        let all = self.0.iter().find(|set| set.source() == saved.source)?;
        let rules = if saved.names.len() == all.rules().len() {
            Arc::clone(all)
        } else {
            let index = |name: &String| all.rules().iter().position(|rule| rule.name == *name);
            Arc::new(all.only(&saved.names.iter().map(index).collect::<Option<Vec<_>>>()?))
        };
        (layout(&rules) == saved.layout).then_some(rules)
    }
}

fn layout(rules: &RuleSet) -> u64 {
    let mut hash = Xxh3::new();
    let sums = rules.rules().iter().flat_map(|rule| rule.sum_keys().iter().zip(&rule.windows));
    let sums = sums.flat_map(|(&key, window)| [key, window.ticks, window.offset_ticks, window.step_ticks]);
    rules.pane_keys().iter().copied().chain(sums).for_each(|number| hash.update(&number.to_le_bytes()));
    hash.digest()
}
