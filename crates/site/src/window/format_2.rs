//! Reads the window in a checkpoint of format 2.
//!
//! That format holds guesses about which fields come, which are skipped. It lacks the first batch of each keyed pane, and
//! lays some rules' sums out otherwise: see [`RuleSet::format_2_layout`].

use std::collections::BTreeMap;
use std::sync::Arc;

use safezone_protocol::Tick;
use safezone_rules::RuleSet;
use serde::{Deserialize, Deserializer};

use super::fill::SavedFill;
use super::format_3::RecentRecords;
use super::generation::{SavedGeneration, SavedReach};
use super::keyed::Arrivals;
use super::keyed::format_2::{self as keyed, Entry, EntryDetails};
use super::saved_parts::RuleSets;
use super::track::SavedSpare;
use super::{Absences, SavedWindow, UnseenGaps};

/// A window in a checkpoint of format 2.
#[derive(Deserialize)]
pub struct Format2Window {
    tick: Tick,
    position: u64,
    gaps: UnseenGaps,
    generations: Vec<SavedGeneration>,
    fills: Vec<SavedFill>,
    tables: Vec<Entry>,
    /// The file may end before any of the fields from here on.
    #[serde(deserialize_with = "or_default")]
    lacking_keys: Vec<Option<Tick>>,
    #[serde(deserialize_with = "or_default")]
    uncounted: Uncounted,
    #[serde(deserialize_with = "or_default")]
    details: Details,
}

#[derive(Default, Deserialize)]
struct Uncounted {
    _recent: RecentRecords,
    _mostly_late_at: Option<Tick>,
    arrivals: Vec<Arrivals>,
}

#[derive(Default, Deserialize)]
struct Details {
    /// For each generation and then each fill.
    released: Vec<Vec<Option<Tick>>>,
    tables: Vec<EntryDetails>,
    _guesses: (BTreeMap<String, FieldHistory>, BTreeMap<String, Successors>, UndeclaredNames),
    /// In the order of `released`.
    spares: Vec<Vec<SavedSpare>>,
}

// The encoding has no lengths to skip by, so even what is not used must be spelled out.
type FieldHistory = ([u64; 3], Option<Tick>, [u64; 3], bool, Option<Tick>, u128, Tick, u32);
type Successors = ([u64; 5], Vec<([u64; 9], Option<(Tick, Tick, bool)>)>, Option<u32>, u64);
type UndeclaredNames = (Vec<[u64; 3]>, [u64; 3]);

#[expect(clippy::unnecessary_wraps, reason = "serde asks for this signature")]
fn or_default<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(from: D) -> Result<T, D::Error> {
    Ok(T::deserialize(from).unwrap_or_default())
}

impl Format2Window {
    /// The same window in today's format, unless it makes no sense. `known` rules are not compiled again.
    pub fn migrate(self, known: &Arc<RuleSet>) -> Option<SavedWindow> {
        let Self { tick, position, gaps, generations, fills, tables, lacking_keys, uncounted, details } =
            self;
        let sets = &mut RuleSets::knowing(known);
        let (rules, _) = sets.compile(&generations.last()?.rules)?;

        // Every generation has panes over the windows of its keyed rules too, and those name their batches.
        let mut starts = Vec::new();
        for generation in generations.iter().chain(fills.iter().map(|fill| &fill.generation)) {
            starts.extend(generation.pane_starts(sets)?);
        }
        starts.sort_unstable();
        (1..starts.len())
            .rev()
            .for_each(|place| starts[place - 1].1 = starts[place - 1].1.min(starts[place].1));
        let first_batch_from = |tick: Tick| {
            starts.get(starts.partition_point(|start| start.0 < tick)).map_or(position, |it| it.1)
        };

        let mut reaches = (details.released.into_iter().zip(details.spares))
            .map(|(released, spares)| SavedReach { released, spares })
            .chain(std::iter::repeat_with(SavedReach::default));
        Some(SavedWindow {
            distinct: Default::default(),
            misread: Default::default(),
            tick,
            position,
            gaps,
            generations: generations.into_iter().zip(&mut reaches).collect(),
            fills: fills.into_iter().zip(reaches).collect(),
            tables: keyed::migrate(
                &rules,
                &tables,
                &lacking_keys,
                &uncounted.arrivals,
                &details.tables,
                first_batch_from,
            )?,
            last_backdated: 0,
            absences: Absences::new(&rules),
        })
    }
}
