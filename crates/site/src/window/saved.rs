//! A window as a checkpoint holds it.
//!
//! Only panes are saved. Totals and sources are worked out again by the code that keeps them while the site runs.

use std::sync::Arc;

use safezone_protocol::{LogId, Tick};
use safezone_rules::RuleSet;
use serde::{Deserialize, Deserializer, Serialize};

use super::fill::{Fill, SavedFill};
use super::generation::{Generation, SavedGeneration};
use super::keyed::{Arrivals, SavedTables, Tables};
use super::lateness::Lateness;
use super::saved_parts::{MAX_COUNT, RuleSets};
use super::{Gaps, Window};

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
        let sets = &mut RuleSets::knowing(known);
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
