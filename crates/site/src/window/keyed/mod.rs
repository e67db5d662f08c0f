//! The windows of keyed rules.
//!
//! Each has a [`Table`] of the groups that it watches, up to `max_groups`. A table outlives a change of rules if a
//! new rule has its [`Shape`], or only wider bounds or another `forget_after`. Otherwise a new one begins, and the
//! log supplies its older part.

mod arrivals;
mod memory;
mod queue;
mod table;
mod turned_away;

use std::sync::Arc;

use safezone_protocol::timing::Schedule;
use safezone_protocol::{Caveat, GroupSums, NoKeys, Tick};
use safezone_rules::{GroupKey, KeyLimits, Rule, RuleSet};
use serde::{Deserialize, Serialize};

pub(super) use self::arrivals::Arrivals;
use self::table::{SavedTable, Table};
use super::{Gaps, Lookback, Pane};

/// Groups are read only at beats, which are multiples of this. A pane for every tick would list most keys five times.
const PANE_TICKS: u64 = 5;

/// The tables of one rule set.
#[derive(Clone, Debug, Default)]
pub(super) struct Tables {
    /// Rules with the same shape share one.
    entries: Vec<Entry>,
    /// For each keyed rule in order, its index and that of its entry.
    rules: Vec<(usize, usize)>,
}

#[derive(Clone, Debug)]
struct Entry {
    table: Table,
    /// The place among the keyed rules of the one whose rows it takes.
    source: usize,
    /// The tick that the table began with, until the older part has come from the log.
    fill_until: Option<Tick>,
    gaps: Gaps,
    /// A key whose last record came at this tick or before may be missing from the table.
    lacks_keys_through: Option<Tick>,
    /// Until it is filled, the last tick at which the table from before an edit turned a key away.
    turned_away_through: Option<Tick>,
    arrivals: Arrivals,
}

/// All that a table's content depends on.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Shape {
    sum_keys: Vec<u64>,
    /// One for each sum.
    lookbacks: Vec<Lookback>,
    limits: KeyLimits,
    /// Its sums are exact at the multiples of this.
    pane_ticks: u64,
}

/// The tables as a checkpoint holds them.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct SavedTables(Vec<(SavedTable, Option<Tick>, Gaps)>);

impl Shape {
    fn of(rules: &RuleSet, rule: &Rule) -> Self {
        let lengths = rule.windows.iter().flat_map(|lookback| [lookback.ticks, lookback.offset_ticks]);
        let mut lengths = lengths
            .chain([rule.key_limits.forget_after_ticks, Schedule::for_lease(rules.lease_ms()).beat_ticks]);
        let pane_ticks = if lengths.all(|ticks| ticks.is_multiple_of(PANE_TICKS)) { PANE_TICKS } else { 1 };
        Self {
            sum_keys: rule.sum_keys().into(),
            lookbacks: rule.windows.clone(),
            limits: rule.key_limits,
            pane_ticks,
        }
    }
}

impl Tables {
    /// The tables of a site that has never held a batch.
    pub fn new(rules: &RuleSet) -> Self {
        Self::default().carry_over(rules, None)
    }

    /// The tables for new rules. Those that cannot be kept begin with the tick `from`, or are complete without one.
    pub fn carry_over(&self, rules: &RuleSet, from: Option<Tick>) -> Self {
        let mut next = Self::default();
        let keyed = rules.rules().iter().enumerate().filter(|(_, rule)| rule.is_keyed());
        for (source, (index, rule)) in keyed.enumerate() {
            let shape = Shape::of(rules, rule);
            let shared = next.entries.iter().position(|entry| entry.table.shape == shape);
            next.rules.push((index, shared.unwrap_or(next.entries.len())));
            if shared.is_some() {
                continue;
            }
            // A fill reaches up to the newest rules, so a table that still waits for one begins again with them.
            let is_filling = |entry: &Entry| {
                from.is_some_and(|from| entry.gaps.within(rule, from) == Some(&Caveat::Filling))
            };
            let now = from.unwrap_or_default();
            let able =
                self.entries.iter().filter(|entry| entry.table.can_become(&shape, now) && !is_filling(entry));
            next.entries.push(match able.min_by_key(|entry| entry.table.shape != shape) {
                Some(kept) => {
                    let mut entry =
                        Entry { source, lacks_keys_through: kept.lacks_keys_at(now), ..kept.clone() };
                    entry.table.reshape(shape, now);
                    entry
                }
                None => {
                    let mut gaps = Gaps::default();
                    from.into_iter().for_each(|from| gaps.note(Caveat::Filling, from - 1));
                    Entry {
                        table: Table::new(shape),
                        source,
                        fill_until: from,
                        gaps,
                        lacks_keys_through: None,
                        turned_away_through: None,
                        arrivals: Arrivals::default(),
                    }
                }
            });
        }
        next
    }

    pub fn push(&mut self, tick: Tick, pane: &Pane) {
        for entry in &mut self.entries {
            let Some(rows) = pane.keyed.get(entry.source) else { continue };
            entry.table.add(tick, rows);
            if rows.has_keys() {
                entry.arrivals.note_key(entry.table.expiry(tick));
            }
            if rows.has_keyless {
                entry.arrivals.note_keyless(tick..entry.table.expiry(tick));
            }
        }
    }

    /// Of rules that share a table, only the first is heard.
    pub fn push_dense<Sum: Copy + Into<i128>>(
        &mut self,
        tick: Tick,
        rule: usize,
        keys: &[GroupKey],
        sums: &[Sum],
    ) {
        let source = self.place_of(rule).expect("the rule is keyed");
        if let Some(entry) = self.entries.iter_mut().find(|entry| entry.source == source) {
            entry.table.add_dense(tick, keys, sums);
            entry.arrivals.note_key(entry.table.expiry(tick));
        }
    }

    /// The groups of each rule for which `is_due`.
    pub fn seal(&mut self, tick: Tick, is_due: impl Fn(usize) -> bool) -> Vec<(usize, Arc<GroupSums>)> {
        let mut sealed: Vec<Option<Arc<GroupSums>>> = vec![None; self.entries.len()];
        let mut groups = Vec::new();
        for &(rule, entry) in self.rules.iter().filter(|(rule, _)| is_due(*rule)) {
            let table = &mut self.entries[entry].table;
            if tick.0.is_multiple_of(table.shape.pane_ticks) {
                groups.push((
                    rule,
                    Arc::clone(sealed[entry].get_or_insert_with(|| Arc::new(table.seal(tick)))),
                ));
            }
        }
        groups
    }

    /// What the table of a rule does not know about the past, if the rule is keyed.
    pub fn gaps(&self, rule: usize) -> Option<&Gaps> {
        self.entry_of(rule).map(|entry| &entry.gaps)
    }

    /// Whether a rule's window at `tick` holds records that its table had no room for.
    pub fn is_overflowing(&self, rule: usize, tick: Tick) -> bool {
        self.entry_of(rule).is_some_and(|entry| entry.table.is_overflowing(tick))
    }

    /// The rules whose window at `tick` holds no record with a key.
    pub fn no_keys(&self, tick: Tick) -> impl Iterator<Item = (usize, NoKeys)> {
        self.rules
            .iter()
            .filter_map(move |&(rule, entry)| Some((rule, self.entries[entry].arrivals.no_keys(tick)?)))
    }

    /// Puts the tables of a fill, which ends before `until`, in front of those that wait for them.
    pub fn take_older(&mut self, older: Self, until: Tick, gaps: impl Fn(usize) -> Gaps, now: Tick) {
        for Entry { mut table, mut arrivals, .. } in older.entries {
            let waits =
                |entry: &&mut Entry| entry.fill_until == Some(until) && entry.table.shape == table.shape;
            if let Some(entry) = self.entries.iter_mut().find(waits) {
                table.append(&entry.table, now);
                let gaps = gaps(self.rules[entry.source].0);
                // A fill looks for the keys that a table lacks as far back as the log goes.
                let lacks_keys_through = entry.lacks_keys_through.min(gaps.last_tick());
                if let Some(through) = entry.turned_away_through.min(gaps.last_tick()) {
                    table.note_dropped(through);
                }
                arrivals.append(&entry.arrivals);
                *entry = Entry {
                    table,
                    source: entry.source,
                    fill_until: None,
                    gaps,
                    lacks_keys_through,
                    turned_away_through: None,
                    arrivals,
                };
            }
        }
    }

    pub fn save(&self) -> SavedTables {
        SavedTables(
            self.entries
                .iter()
                .map(|entry| (entry.table.save(), entry.fill_until, entry.gaps.clone()))
                .collect(),
        )
    }

    /// `None` unless what was saved at `tick` fits these rules.
    pub fn restore(SavedTables(saved): SavedTables, rules: &RuleSet, tick: Tick) -> Option<Self> {
        let mut tables = Self::new(rules);
        (saved.len() == tables.entries.len()).then_some(())?;
        for (entry, (table, fill_until, gaps)) in tables.entries.iter_mut().zip(saved) {
            entry.table.restore(table, tick)?;
            (entry.fill_until, entry.gaps) = (fill_until, gaps);
        }
        Some(tables)
    }

    pub fn save_arrivals(&self) -> Vec<Arrivals> {
        self.entries.iter().map(|entry| entry.arrivals.clone()).collect()
    }

    pub fn restore_arrivals(&mut self, saved: Vec<Arrivals>) {
        self.entries.iter_mut().zip(saved).for_each(|(entry, arrivals)| entry.arrivals = arrivals);
    }

    fn place_of(&self, rule: usize) -> Option<usize> {
        self.rules.binary_search_by_key(&rule, |(rule, _)| *rule).ok()
    }

    fn entry_of(&self, rule: usize) -> Option<&Entry> {
        self.place_of(rule).map(|place| &self.entries[self.rules[place].1])
    }
}
