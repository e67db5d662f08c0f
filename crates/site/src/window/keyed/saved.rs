//! The tables as a checkpoint holds them.

use std::collections::BTreeMap;

use safezone_protocol::{Dictionary, Tick};
use safezone_rules::{GroupKey, RuleSet};
use serde::{Deserialize, Serialize};

use super::handover::{LazyPast, Past};
use super::table::{SavedDictionary, SavedTable, Table};
use super::{Arrivals, Entry, Tables};
use crate::window::UnseenGaps;
use crate::window::saved_parts::MAX_COUNT;

#[derive(Debug, Serialize, Deserialize)]
pub(in crate::window) struct SavedTables {
    /// Each comes once, however many tables share it.
    pub(super) dictionaries: Vec<SavedDictionary>,
    pub(super) entries: Vec<SavedEntry>,
}

/// See [`Entry`] for each field's meaning.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct SavedEntry {
    pub(super) table: SavedTable,
    pub(super) past: Option<(SavedTable, UnseenGaps)>,
    pub(super) gaps: UnseenGaps,
    pub(super) fill_until: Option<Tick>,
    pub(super) fill_from: Option<Tick>,
    pub(super) lacks_keys_through: Option<Tick>,
    pub(super) turned_away_through: Option<Tick>,
    pub(super) sought: BTreeMap<GroupKey, Tick>,
    pub(super) arrivals: Arrivals,
}

impl Tables {
    pub fn save(&self) -> SavedTables {
        let mut dictionaries = Vec::new();
        let saved = |entry: &Entry| SavedEntry {
            table: entry.table.save(&mut dictionaries),
            past: entry
                .past
                .as_ref()
                .map(LazyPast::get)
                .map(|past| (past.table.save(&mut dictionaries), past.gaps.clone())),
            gaps: entry.gaps.clone(),
            fill_until: entry.fill_until,
            fill_from: entry.fill_from,
            lacks_keys_through: entry.lacks_keys_through,
            turned_away_through: entry.turned_away_through,
            sought: entry.sought.clone(),
            arrivals: entry.arrivals.clone(),
        };
        let entries = self.entries.iter().map(saved).collect();
        let pack = |all: &Dictionary| SavedDictionary::of((0..all.end()).map(|id| all.key(id)));
        SavedTables { dictionaries: dictionaries.iter().map(pack).collect(), entries }
    }

    /// `None` unless what was saved at `tick` fits these rules, which have run since `from`.
    pub fn restore(saved: SavedTables, rules: &RuleSet, from: Tick, tick: Tick) -> Option<Self> {
        let mut tables = Self::new(rules);
        let dictionaries = saved.dictionaries.into_iter().map(|saved| saved.restore());
        let dictionaries: Vec<Dictionary> = dictionaries.collect::<Option<_>>()?;
        (saved.entries.len() == tables.entries.len()).then_some(())?;
        for (entry, saved) in tables.entries.iter_mut().zip(saved.entries) {
            entry.table.restore(saved.table, &dictionaries, tick)?;
            if let Some((saved, gaps)) = saved.past {
                let mut table = Table::new(entry.table.shape.clone());
                table.restore(saved, &dictionaries, tick)?;
                entry.past = Some(LazyPast::new(move || Past { table, gaps, names_dropped_keys: false }));
            }
            // Only a fill that ends where the running rules begin can come.
            entry.fill_until = saved.fill_until.filter(|until| *until == from);
            (entry.gaps, entry.fill_from, entry.sought) = (saved.gaps, saved.fill_from, saved.sought);
            entry.arrivals = saved.arrivals;
            entry.lacks_keys_through = saved.lacks_keys_through;
            entry.turned_away_through = saved.turned_away_through;
            entry.misses_keys_through().is_none_or(|last| last.0 < MAX_COUNT).then_some(())?;
        }
        Some(tables)
    }
}
