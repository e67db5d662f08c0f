//! Keeps a silent key from being forgotten when its rule is edited.
//!
//! A rule such as `count()` with `below` fires for a key that has no record in the window, so the window's records
//! cannot bring that key back. An edited rule therefore takes the keys over from its old table. If the edit changes
//! which records count, only the log can say which of those keys the new rule would have seen.

use safezone_protocol::Tick;
use safezone_rules::{Rule, RuleSet};

use super::{Entry, Tables};
use crate::window::saved_parts::MAX_COUNT;

impl Entry {
    /// If some silent keys may be missing from the table at `tick`, the last tick at which those had a record.
    pub(super) fn lacks_keys_at(&self, tick: Tick) -> Option<Tick> {
        self.lacks_keys_through.filter(|&last| self.would_remember(last, tick))
    }

    fn would_remember(&self, last_record: Tick, tick: Tick) -> bool {
        self.table.keeps_silent_keys() && tick < self.table.forgets_at(last_record)
    }

    /// The last tick at which a key that is missing for either reason had a record.
    fn misses_keys_through(&self) -> Option<Tick> {
        self.lacks_keys_through.max(self.turned_away_through)
    }
}

impl Tables {
    /// Has each rule that was edited at `now` remember the keys that it did before.
    pub fn inherit_keys(&mut self, rules: &RuleSet, (older, older_rules): (&Self, &RuleSet), now: Tick) {
        for &(index, entry) in &self.rules {
            let (rule, entry) = (&rules.rules()[index], &mut self.entries[entry]);
            let mut before =
                older.rules.iter().map(|&(index, old)| (&older_rules.rules()[index], &older.entries[old]));
            let Some((old_rule, old)) = before.find(|(old_rule, _)| has_same_groups(rule, old_rule)) else {
                continue;
            };
            let is_unchanged = entry.table.shape == old.table.shape && entry.fill_until.is_none();
            if is_unchanged || !(entry.table.keeps_silent_keys() && old.table.keeps_silent_keys()) {
                continue;
            }
            // A new table must look in the log for the keys that the old one turned away. One that is kept knows of them.
            let turned_away = entry.fill_until.and(old.table.last_dropped(now).max(old.turned_away_through));
            entry.turned_away_through = entry.turned_away_through.max(turned_away);
            let mut lacks = old.lacks_keys_at(now);
            // The first sum of such a rule counts its records.
            if rule.sum_keys()[0] == old_rule.sum_keys()[0] {
                entry.table.remember_keys_of(&old.table, now);
            } else {
                let last_records = old.table.last_records(now).map(|(_, last)| last);
                lacks = lacks.max(last_records.filter(|last| last.0 < rule.span_at(now.0).start).max());
            }
            entry.lacks_keys_through = entry.lacks_keys_through.max(lacks);
        }
    }

    /// Gives the empty tables of a fill the keys of those that wait for it, so that a flood in the log cannot take
    /// their room.
    pub fn reserve_keys_of(&mut self, waiting: &Self, now: Tick) {
        for (entry, waiting) in self.entries.iter_mut().zip(&waiting.entries) {
            if waiting.fill_until.is_some() && waiting.table.keeps_silent_keys() {
                entry.table.remember_keys_of(&waiting.table, now);
            }
        }
    }

    /// Records that no table has seen the batches up to `through`, since they were removed from the log.
    pub fn note_removed(&mut self, through: Tick) {
        self.entries.iter_mut().for_each(|entry| entry.lacks_keys_through = Some(through));
    }

    /// For a checkpoint: each table's doubt about its silent keys.
    pub fn save_lacking_keys(&self) -> Vec<Option<Tick>> {
        self.entries.iter().map(Entry::misses_keys_through).collect()
    }

    /// Takes back what [`Self::save_lacking_keys`] gave.
    pub fn restore_lacking_keys(&mut self, saved: Vec<Option<Tick>>) {
        for (entry, through) in self.entries.iter_mut().zip(saved) {
            entry.lacks_keys_through = through.filter(|tick| tick.0 < MAX_COUNT);
        }
    }

    /// Whether a rule's table may lack a silent key that the rule should remember at `tick`.
    pub fn lacks_silent_keys(&self, rule: usize, tick: Tick) -> bool {
        self.entry_of(rule).is_some_and(|entry| {
            entry.misses_keys_through().is_some_and(|last| entry.would_remember(last, tick))
        })
    }
}

/// Whether it is the same rule, with keys of the same fields. Labels of sites make no difference to a site.
fn has_same_groups(rule: &Rule, old: &Rule) -> bool {
    fn key_fields(rule: &Rule) -> impl Iterator<Item = &String> {
        rule.by_names.iter().zip(&rule.by).filter_map(|(name, entry)| entry.field().map(|_| name))
    }
    rule.name == old.name && key_fields(rule).eq(key_fields(old))
}
