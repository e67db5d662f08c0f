//! The tables as a checkpoint holds them.

use std::collections::BTreeMap;

use safezone_protocol::Tick;
use safezone_rules::{GroupKey, RuleSet};
use serde::{Deserialize, Serialize};

use super::handover::{LazyPast, Past};
use super::table::{SavedTable, Table, TableDetails};
use super::{Arrivals, Entry, Tables};
use crate::window::Gaps;
use crate::window::saved_parts::MAX_COUNT;

/// What every release has saved of each table.
#[derive(Debug, Serialize, Deserialize)]
pub(in crate::window) struct SavedTables(Vec<(SavedTable, Option<Tick>, Gaps)>);

/// The rest of one table's entry, which older checkpoints lack.
#[derive(Debug, Serialize, Deserialize)]
pub(in crate::window) struct EntryDetails {
    table: TableDetails,
    past: Option<(SavedTable, TableDetails, Gaps, u64)>,
    first_position: u64,
    fill_from: Option<Tick>,
    lacks_keys_through: Option<Tick>,
    turned_away_through: Option<Tick>,
    sought: BTreeMap<GroupKey, Tick>,
}

impl Tables {
    pub fn save(&self) -> SavedTables {
        let saved = |entry: &Entry| (entry.table.save(), entry.fill_until, entry.gaps.clone());
        SavedTables(self.entries.iter().map(saved).collect())
    }

    /// `None` unless what was saved at `tick` fits these rules, which have run since `from`.
    pub fn restore(SavedTables(saved): SavedTables, rules: &RuleSet, from: Tick, tick: Tick) -> Option<Self> {
        let mut tables = Self::new(rules);
        (saved.len() == tables.entries.len()).then_some(())?;
        for (entry, (table, fill_until, gaps)) in tables.entries.iter_mut().zip(saved) {
            entry.table.restore(table, tick)?;
            // An older release let a table that had become whole go on waiting through edits, for a fill that cannot come.
            (entry.fill_until, entry.gaps) = (fill_until.filter(|until| *until == from), gaps);
        }
        Some(tables)
    }

    /// Each table's doubt about its silent keys, in the one form that older releases know.
    pub fn save_lacking_keys(&self) -> Vec<Option<Tick>> {
        self.entries.iter().map(Entry::misses_keys_through).collect()
    }

    pub fn restore_lacking_keys(&mut self, saved: Vec<Option<Tick>>) {
        for (entry, through) in self.entries.iter_mut().zip(saved) {
            entry.lacks_keys_through = through.filter(|tick| tick.0 < MAX_COUNT);
        }
    }

    pub fn save_arrivals(&self) -> Vec<Arrivals> {
        self.entries.iter().map(|entry| entry.arrivals.clone()).collect()
    }

    pub fn restore_arrivals(&mut self, saved: Vec<Arrivals>) {
        self.entries.iter_mut().zip(saved).for_each(|(entry, arrivals)| entry.arrivals = arrivals);
    }

    pub fn save_details(&self) -> Vec<EntryDetails> {
        let details = |entry: &Entry| EntryDetails {
            table: entry.table.save_details(),
            past: entry
                .past
                .as_ref()
                .map(LazyPast::get)
                .map(|it| (it.table.save(), it.table.save_details(), it.gaps.clone(), it.first_position)),
            first_position: entry.first_position,
            fill_from: entry.fill_from,
            lacks_keys_through: entry.lacks_keys_through,
            turned_away_through: entry.turned_away_through,
            sought: entry.sought.clone(),
        };
        self.entries.iter().map(details).collect()
    }

    /// Takes back what [`Self::save_details`] gave at `tick`, after all the rest. `None` if that does not fit.
    pub fn restore_details(&mut self, saved: Vec<EntryDetails>, tick: Tick) -> Option<()> {
        for (entry, details) in self.entries.iter_mut().zip(saved) {
            let EntryDetails {
                table,
                past,
                first_position,
                fill_from,
                lacks_keys_through,
                turned_away_through,
                sought,
            } = details;
            entry.table.restore_details(table)?;
            if let Some((saved, details, gaps, first_position)) = past {
                let mut table = Table::new(entry.table.shape.clone());
                table.restore(saved, tick)?;
                table.restore_details(details)?;
                entry.past = Some(LazyPast::new(move || Past {
                    table,
                    gaps,
                    first_position,
                    names_dropped_keys: false,
                }));
            }
            (entry.first_position, entry.fill_from, entry.sought) = (first_position, fill_from, sought);
            (entry.lacks_keys_through, entry.turned_away_through) = (lacks_keys_through, turned_away_through);
            entry.misses_keys_through().is_none_or(|last| last.0 < MAX_COUNT).then_some(())?;
        }
        Some(())
    }
}
