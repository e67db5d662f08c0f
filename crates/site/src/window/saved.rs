//! A window as a checkpoint holds it.
//!
//! Only panes are saved. Totals and sources are worked out again by the code that keeps them while the site runs.

use std::sync::Arc;

use safezone_protocol::{LogId, Tick};
use safezone_rules::RuleSet;
use serde::{Deserialize, Deserializer, Serialize};
use xxhash_rust::xxh3::Xxh3;

use super::fill::{Fill, SavedFill};
use super::generation::{Generation, SavedGeneration};
use super::keyed::{Arrivals, SavedTables, Tables};
use super::lateness::Lateness;
use super::{Gaps, Window};

/// A saved tick or position is below this, so that adding to it cannot overflow.
pub(super) const MAX_COUNT: u64 = 1 << 53;

/// All that a window knows.
#[derive(Debug, Serialize, Deserialize)]
pub struct SavedWindow {
    tick: Tick,
    position: u64,
    gaps: Gaps,
    generations: Vec<SavedGeneration>,
    fills: Vec<SavedFill>,
    tables: SavedTables,
    /// From here on come the fields that the release before lacks. They end the checkpoint, so the two can share one.
    #[serde(deserialize_with = "or_default")]
    lacking_keys: Vec<Option<Tick>>,
    #[serde(deserialize_with = "or_default")]
    uncounted: (Lateness, Vec<Arrivals>),
}

#[expect(clippy::unnecessary_wraps, reason = "serde asks for this signature")]
fn or_default<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(from: D) -> Result<T, D::Error> {
    Ok(T::deserialize(from).unwrap_or_default())
}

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

impl Window {
    /// What a checkpoint must hold. This takes a while, so call it on a clone, which is cheap.
    pub fn save(&self) -> SavedWindow {
        SavedWindow {
            tick: self.tick,
            position: self.position,
            gaps: self.gaps.clone(),
            generations: self.generations.iter().map(Generation::save).collect(),
            fills: self.fills.iter().map(Fill::save).collect(),
            tables: self.tables.save(),
            lacking_keys: self.tables.save_lacking_keys(),
            uncounted: (self.lateness.clone(), self.tables.save_arrivals()),
        }
    }

    /// The window that was saved, unless that makes no sense to this release. `known` rules are not compiled again.
    pub fn restore(saved: SavedWindow, known: &Arc<RuleSet>, log: LogId) -> Option<Self> {
        let SavedWindow {
            tick,
            position,
            gaps,
            generations,
            fills,
            tables,
            lacking_keys,
            uncounted: (lateness, arrivals),
        } = saved;
        (tick.0.max(position) < MAX_COUNT).then_some(())?;
        let sets = &mut RuleSets(vec![Arc::clone(known)]);
        let generations: Vec<Generation> = generations
            .into_iter()
            .map(|generation| Generation::restore(generation, sets, tick, position))
            .collect::<Option<_>>()?;
        let fills =
            fills.into_iter().map(|fill| Fill::restore(fill, sets, tick, position)).collect::<Option<_>>()?;
        let rules = Arc::clone(&generations.last()?.rules);
        let mut tables = Tables::restore(tables, &rules, tick)?;
        tables.restore_lacking_keys(lacking_keys);
        tables.restore_arrivals(arrivals);
        let mut window =
            Self { generations, fills, tables, lateness, position, gaps, ..Self::new(rules, log) };
        window.find_sources();
        window.slide_to(tick);
        Some(window)
    }
}

#[cfg(test)]
impl SavedWindow {
    /// Its bytes without the fields that have been added at the end.
    pub(super) fn as_the_release_before(&self) -> Vec<u8> {
        let Self { tick, position, gaps, generations, fills, tables, .. } = self;
        postcard::to_allocvec(&(tick, position, gaps, generations, fills, tables)).expect("a vector has room")
    }
}

impl SavedRules {
    pub fn of(rules: &RuleSet) -> Self {
        let names = rules.rules().iter().map(|rule| rule.name.clone()).collect();
        Self { source: rules.source().into(), names, layout: layout(rules) }
    }
}

impl RuleSets {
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
