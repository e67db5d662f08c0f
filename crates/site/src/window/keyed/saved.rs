//! The tables as a checkpoint holds them.

use std::collections::BTreeMap;

use safezone_protocol::{Dictionary, Tick};
use safezone_rules::{GroupKey, RuleSet};
use serde::{Deserialize, Serialize};

use super::handover::{LazyPast, Past};
use super::table::{ComingDictionary, SavedDictionary, SavedTable, Table};
use super::{Arrivals, Entry, SavedTotals, Tables};
use crate::threads;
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
    /// The places among the keyed rules of those that use it, in order.
    pub(super) users: Vec<usize>,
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

impl SavedTables {
    pub fn totals(&mut self) -> impl Iterator<Item = &mut SavedTotals> {
        let entries = self.entries.iter_mut();
        let tables =
            entries.flat_map(|it| [&mut it.table].into_iter().chain(it.past.as_mut().map(|(past, _)| past)));
        tables.flat_map(|table| &mut table.queues).map(|queue| &mut queue.totals)
    }
}

impl Tables {
    pub fn save(&self) -> SavedTables {
        let mut dictionaries = Vec::new();
        let saved = |(place, entry): (usize, &Entry)| SavedEntry {
            users: self.users_of(place),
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
        let entries = self.entries.iter().enumerate().map(saved).collect();
        let pack = |all: &Dictionary| SavedDictionary::of((0..all.end()).map(|id| all.key(id)));
        SavedTables { dictionaries: dictionaries.iter().map(pack).collect(), entries }
    }

    /// `None` unless what was saved at `tick` fits these rules, which have run since `from`.
    pub fn restore(saved: SavedTables, rules: &RuleSet, from: Tick, tick: Tick) -> Option<Self> {
        let mut tables = Self { entries: Vec::new(), ..Self::apart(rules) };
        let mut users = Vec::from_iter(saved.entries.iter().flat_map(|entry| entry.users.iter().copied()));
        users.sort_unstable();
        users.into_iter().eq(0..tables.rules.len()).then_some(())?;
        let threads = threads::for_bytes(saved.dictionaries.iter().map(SavedDictionary::bytes).sum());
        let dictionaries = vec![ComingDictionary::new(); saved.dictionaries.len()];
        let mut entries = Vec::from_iter(saved.entries.iter().map(|_| None));
        threads::join(
            threads,
            || {
                let all = saved.dictionaries.into_iter().zip(&dictionaries);
                threads::share_out(threads, all, |(saved, coming)| _ = coming.set(saved.restore()));
            },
            || {
                threads::share_out(threads, saved.entries.into_iter().zip(&mut entries), |(saved, entry)| {
                    *entry = tables.restore_entry(saved, &dictionaries, from, tick);
                });
            },
        );
        for entry in entries {
            entry.map(|(entry, users)| tables.add_entry(entry, &users))?;
        }
        Some(tables.joined())
    }

    /// An entry, and the places of its rules.
    fn restore_entry(
        &self,
        saved: SavedEntry,
        dictionaries: &[ComingDictionary],
        from: Tick,
        tick: Tick,
    ) -> Option<(Entry, Vec<usize>)> {
        let mut entry = Entry::new(Table::new(self.shape_for(&saved.users)?), saved.users[0]);
        let can_join = |&user: &usize| self.rules[entry.source].can_join(&self.rules[user]);
        // A table that has an older part to come is not shared by different shapes.
        let is_alone = saved.users.iter().all(|&user| *self.rules[user].shape == entry.table.shape);
        (saved.users.iter().all(can_join) && (is_alone || saved.past.is_none())).then_some(())?;
        entry.table.restore(saved.table, dictionaries, tick)?;
        if let Some((saved, gaps)) = saved.past {
            let mut table = Table::new(entry.table.shape.clone());
            table.restore(saved, dictionaries, tick)?;
            entry.past = Some(LazyPast::new(move || Past { table, gaps, names_dropped_keys: false }));
        }
        // Only a fill that ends where the running rules begin can come.
        entry.fill_until = saved.fill_until.filter(|until| *until == from);
        (entry.gaps, entry.fill_from, entry.sought) = (saved.gaps, saved.fill_from, saved.sought);
        entry.arrivals = saved.arrivals;
        entry.lacks_keys_through = saved.lacks_keys_through;
        entry.turned_away_through = saved.turned_away_through;
        entry.misses_keys_through().is_none_or(|last| last.0 < MAX_COUNT).then_some(())?;
        Some((entry, saved.users))
    }
}
