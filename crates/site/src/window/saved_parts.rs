//! What the saved parts of a window have in common: their rules, and the bound on their numbers.

use std::sync::Arc;

use safezone_rules::{Rule, RuleSet};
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

/// How a saved pane holds its sums.
pub(super) struct PaneLayout {
    /// How many it has.
    pub width: usize,
    /// For each sum of today's pane, its place among those.
    pub places: Vec<usize>,
}

/// Compiles each configuration once.
pub(super) struct RuleSets(Vec<Arc<RuleSet>>);

impl SavedRules {
    pub fn of(rules: &RuleSet) -> Self {
        let names = rules.rules().iter().map(saved_name).collect();
        Self { source: rules.source().into(), names, layout: current_layout(rules) }
    }
}

impl RuleSets {
    /// `known` need not be compiled again.
    pub fn knowing(known: &Arc<RuleSet>) -> Self {
        Self(vec![Arc::clone(known)])
    }

    /// The rules, and where their saved panes have each sum.
    pub fn compile(&mut self, saved: &SavedRules) -> Option<(Arc<RuleSet>, PaneLayout)> {
        if self.0.iter().all(|set| set.source() != saved.source) {
            self.0.push(Arc::new(RuleSet::parse(&saved.source).ok()?));
        }
        let all = self.0.iter().find(|set| set.source() == saved.source)?;
        let rules = if saved.names.len() == all.rules().len() {
            Arc::clone(all)
        } else {
            let index = |name: &String| all.rules().iter().position(|rule| saved_name(rule) == *name);
            Arc::new(all.only(&saved.names.iter().map(index).collect::<Option<Vec<_>>>()?))
        };
        if saved.layout == current_layout(&rules) {
            let width = rules.pane_keys().len();
            return Some((rules, PaneLayout { width, places: (0..width).collect() }));
        }
        let former = rules.format_2_layout()?;
        (saved.layout == layout(&rules, &former.pane_keys, former.sum_keys.iter().flatten()))
            .then_some((rules, PaneLayout { width: former.pane_keys.len(), places: former.pane_sources }))
    }
}

/// Tells the two versions of an edited rule apart.
fn saved_name(rule: &Rule) -> String {
    if rule.is_incoming { format!("{} (incoming)", rule.name) } else { rule.name.clone() }
}

fn current_layout(rules: &RuleSet) -> u64 {
    layout(rules, rules.pane_keys(), rules.rules().iter().flat_map(Rule::sum_keys))
}

fn layout<'a>(rules: &RuleSet, pane_keys: &[u64], sum_keys: impl Iterator<Item = &'a u64>) -> u64 {
    let mut hash = Xxh3::new();
    let sums = sum_keys.zip(rules.rules().iter().flat_map(|rule| &rule.windows));
    let sums = sums.flat_map(|(&key, window)| [key, window.ticks, window.offset_ticks, window.step_ticks]);
    pane_keys.iter().copied().chain(sums).for_each(|number| hash.update(&number.to_le_bytes()));
    hash.digest()
}
