//! Reads the tables in a checkpoint of format 2.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use bytes::Bytes;
use safezone_protocol::Tick;
use safezone_rules::{GroupKey, RuleSet};
use serde::Deserialize;

use super::queue::{KeyedPane, SavedQueue};
use super::saved::{SavedEntry, SavedTables};
use super::table::{self, Dropped, SavedDictionary, SavedSlots, SavedTable, Stay};
use super::turned_away::Listed;
use super::{Arrivals, Shape, Tables};
use crate::window::lookback::first_tick;
use crate::window::{UnseenGaps, cells};

#[derive(Clone, Deserialize)]
pub(in crate::window) struct Entry {
    table: Table,
    fill_until: Option<Tick>,
    gaps: UnseenGaps,
}

/// The rest of an entry, which the file may lack.
#[derive(Clone, Deserialize)]
pub(in crate::window) struct EntryDetails {
    table: TableDetails,
    past: Option<(Table, TableDetails, UnseenGaps, u64)>,
    _first_position: u64,
    fill_from: Option<Tick>,
    lacks_keys_through: Option<Tick>,
    turned_away_through: Option<Tick>,
    sought: BTreeMap<GroupKey, Tick>,
}

#[derive(Clone, Deserialize)]
struct Table {
    slots: Vec<Option<(GroupKey, Stay)>>,
    queues: Vec<Vec<(Tick, Bytes)>>,
    dropped: Dropped,
}

/// Without these, any key may have been turned away, and all are equally old.
#[derive(Clone, Deserialize)]
struct TableDetails {
    arrivals: Vec<Tick>,
    turned_away: Listed,
    /// One for each queue.
    blurred: Vec<Option<RangeInclusive<Tick>>>,
}

/// An entry for each of today's tables of `rules`. Rules that shared a table in the file may each have their own now.
pub(in crate::window) fn migrate(
    rules: &RuleSet,
    entries: &[Entry],
    lacking_keys: &[Option<Tick>],
    arrivals: &[Arrivals],
    details: &[EntryDetails],
    first_batch_from: impl Fn(Tick) -> u64,
) -> Option<SavedTables> {
    let (tables, layout) = (Tables::apart(rules), rules.format_2_layout()?);
    let (mut shapes, mut places) = (Vec::new(), Vec::new());
    for rule in tables.rules.iter().map(|rule| rule.index) {
        let shape =
            Shape { sum_keys: layout.sum_keys[rule].clone(), ..Shape::of(rules, &rules.rules()[rule]) };
        let shared = shapes.iter().position(|known| *known == shape);
        places.push(shared.unwrap_or(shapes.len()));
        shapes.extend(shared.is_none().then_some(shape));
    }
    (shapes.len() == entries.len()).then_some(())?;
    let mut dictionaries = Vec::new();
    let migrate_entry = |(index, today): (usize, &super::Entry)| {
        let place = places[today.source];
        let (Entry { table, fill_until, gaps }, more) = (entries[place].clone(), details.get(place));
        let mut migrate = |table: Table, details| {
            table.migrate(details, &today.table, &mut dictionaries, &first_batch_from)
        };
        let past = more.and_then(|it| it.past.clone());
        Some(SavedEntry {
            users: tables.users_of(index),
            table: migrate(table, more.map(|it| it.table.clone()))?,
            past: match past {
                Some((table, details, gaps, _)) => Some((migrate(table, Some(details))?, gaps)),
                None => None,
            },
            gaps,
            fill_until,
            fill_from: more.and_then(|it| it.fill_from),
            lacks_keys_through: more
                .map_or(lacking_keys.get(place).copied().flatten(), |it| it.lacks_keys_through),
            turned_away_through: more.and_then(|it| it.turned_away_through),
            arrivals: arrivals.get(place).cloned().unwrap_or_default(),
            sought: more.map(|it| it.sought.clone()).unwrap_or_default(),
        })
    };
    let entries = tables.entries.iter().enumerate().map(migrate_entry).collect::<Option<_>>()?;
    Some(SavedTables { dictionaries, entries })
}

impl Table {
    fn migrate(
        self,
        details: Option<TableDetails>,
        today: &table::Table,
        dictionaries: &mut Vec<SavedDictionary>,
        first_batch_from: impl Fn(Tick) -> u64,
    ) -> Option<SavedTable> {
        let Self { slots, queues, dropped } = self;
        let TableDetails { arrivals, turned_away, blurred } = details.unwrap_or_else(|| TableDetails {
            arrivals: vec![Tick(0); slots.len()],
            turned_away: Listed::any_until(dropped.no_slot),
            blurred: Vec::new(),
        });
        let mut blurred = blurred.into_iter();
        let queue = |(panes, (step_ticks, width)): (Vec<(Tick, Bytes)>, (u64, usize))| {
            let first_batch = |until| first_batch_from(first_tick(until, step_ticks));
            let pane = |(until, rows): (_, Bytes)| {
                Some(KeyedPane::of(until, first_batch(until), by_sum(&rows, width)?))
            };
            Some(SavedQueue {
                panes: panes.into_iter().map(pane).collect::<Option<_>>()?,
                blurred: blurred.next().flatten(),
                totals: Default::default(),
            })
        };
        let queues = queues.into_iter().zip(today.layout()).map(queue).collect::<Option<_>>()?;
        dictionaries.push(SavedDictionary::of(slots.iter().map(|slot| Some(slot.as_ref()?.0.as_bytes()))));
        let arrival = |slot: usize| arrivals.get(slot).copied().unwrap_or_default();
        let stays = slots.into_iter().enumerate().filter_map(|(slot, it)| Some((slot, it?.1)));
        let slots = SavedSlots::of(stays.map(|(slot, stay)| (slot, slot, stay, arrival(slot))));
        let (dictionary, turned_away) = (dictionaries.len() - 1, turned_away.into());
        Some(SavedTable {
            dictionary,
            slots,
            queues,
            dropped,
            turned_away,
            waiting: Default::default(),
            busy: 0,
        })
    }
}

/// The cells of each sum, from those of a row of `width` sums for each slot. `None` if they are malformed.
fn by_sum(rows: &[u8], width: usize) -> Option<impl Iterator<Item = Bytes> + use<>> {
    let mut sums = vec![Vec::new(); width];
    cells::visit(rows, |index, value| sums[index % width].push((index / width, value)))?;
    Some(sums.into_iter().map(|sum| cells::to_bytes(sum.into_iter())))
}
