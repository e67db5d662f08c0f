//! Keeps a silent key from being forgotten when its rule is edited.
//!
//! A rule such as `count()` with `below` fires for a key that has no record in the window, so the window's records
//! cannot bring that key back. Silent keys belong to the sums, so any rule that goes on with a table has them. If an edit changes
//! which records count, only the log can say which of those keys the new rule would have seen.

use std::sync::Arc;

use safezone_protocol::Tick;
use safezone_rules::{GroupKey, Rule, RuleSet};

use super::{Entry, PANE_TICKS, Tables};

impl Entry {
    /// Whether a key that it remembers or has turned away could be silent for the edited `rule`, which must then ask the log.
    pub(super) fn leaves_keys_to_log(&self, old_rule: &Rule, rule: &Rule, now: Tick) -> bool {
        self.table.keeps_silent_keys()
            && rule.key_limits.forget_after_ticks > 0
            && (self.is_waiting(now)
                || self.table.is_overflowing(now)
                || !rule.counts_same_records_as(old_rule))
    }

    /// Has a rule that was edited at `now` remember the keys that it did before, in the entry `old`.
    pub(super) fn inherit_keys(&mut self, rule: &Rule, old_rule: &Rule, old: &Self, now: Tick) {
        let is_unchanged = self.table.shape == old.table.shape && self.fill_until.is_none();
        if is_unchanged || !(self.table.keeps_silent_keys() && old.table.keeps_silent_keys()) {
            return;
        }
        // A new table must look in the log for the keys that the old one turned away. One that is kept knows of them.
        if self.fill_until.is_some() {
            let turned_away = old.table.last_dropped(now).max(old.turned_away_through);
            self.turned_away_through = self.turned_away_through.max(turned_away);
        }
        if let Some(until) = old.fill_until.filter(|_| old.is_waiting(now)) {
            let from = old.fill_from.unwrap_or(until - old_rule.span_ticks());
            self.fill_from = Some(self.fill_from.map_or(from, |known| known.min(from)));
        }
        let lacks = old.lacks_keys_through.filter(|last| old.would_remember(*last, now));
        self.lacks_keys_through = self.lacks_keys_through.max(lacks);

        let translation = rule.translate_keys_of(old_rule);
        let translate = |key: &GroupKey| translation.as_ref()?.apply(key).ok();
        let is_same = rule.counts_same_records_as(old_rule);
        if is_same {
            self.table.remember_keys_of(&old.table, now, translate);
        }
        let unsure = old.table.last_records(now).map(|(key, last)| (key.to_key(), last));
        let unsure = unsure.filter(|(key, _)| !is_same || translate(key).is_none());
        let still_sought = old.sought.iter().filter(|(key, last)| old.still_seeks(key, **last, now));
        for (key, last) in unsure.chain(still_sought.map(|(key, last)| (key.clone(), *last))) {
            let known = self.sought.entry(translate(&key).unwrap_or(key)).or_default();
            *known = last.max(*known);
        }
        let before = match translation.is_some_and(|keys| keys.can_split()) {
            true => Some(old_rule),
            false => old.split.as_ref().map(|split| &split.0),
        };
        self.split = before.map(|before| Arc::new((before.clone(), rule.clone())));
    }

    /// Stops seeking an old "other" once a key that was part of it has had a record, as it would if "other" itself had.
    /// True if that was the last key sought.
    fn forget_split_keys(&mut self, now: Tick) -> bool {
        self.split.take_if(|_| self.sought.is_empty());
        let Some(back) = self.split.as_ref().and_then(|split| split.0.translate_keys_of(&split.1)) else {
            return false;
        };
        for (key, last) in self.table.last_records(now) {
            if let Ok(former) = back.apply(&key.to_key())
                && former.as_bytes() != key.as_bytes()
                && self.sought.get(&former).is_some_and(|sought| *sought <= last)
            {
                self.sought.remove(&former);
            }
        }
        self.forget_found_keys(now);
        self.sought.is_empty()
    }

    /// A fill has looked for its keys in the log before `until`. The log cannot speak for the ticks up to `gap`.
    pub(super) fn end_search(&mut self, until: Tick, gap: Option<Tick>) {
        self.lacks_keys_through = self.lacks_keys_through.min(gap);
        if let Some(through) = self.turned_away_through.take().min(gap) {
            self.table.note_dropped(through);
        }
        self.fill_until = None;
        let owed_from = self.fill_from.take();
        let Some(gap) = gap else { return self.sought.clear() };
        // A key that had records in the first window, of which the log shows that none counts, is one that the edit leaves out.
        let was_in_window =
            |tick: Tick| until < self.table.expiry(tick) || owed_from.is_some_and(|from| from <= tick);
        self.sought.retain(|_, last| was_in_window(gap) || !was_in_window(*last));
        self.sought.values_mut().for_each(|last| *last = gap.min(*last));
    }

    /// Drops the doubts that have ended by `now`, so that a longer `forget_after` does not bring them back.
    pub(super) fn forget_old_doubts(&mut self, now: Tick) {
        self.lacks_keys_through = self.lacks_keys_through.filter(|last| self.would_remember(*last, now));
        let sought = std::mem::take(&mut self.sought).into_iter();
        self.sought = sought.filter(|(key, last)| self.still_seeks(key, *last, now)).collect();
    }

    /// Drops sought keys that have been found or forgotten, until it comes to one that has not. One is enough for doubt.
    pub(super) fn forget_found_keys(&mut self, now: Tick) {
        while self.sought.last_key_value().is_some_and(|(key, last)| !self.still_seeks(key, *last, now)) {
            self.sought.pop_last();
        }
    }

    fn still_seeks(&self, key: &GroupKey, last_record: Tick, now: Tick) -> bool {
        self.would_remember(last_record, now) && !self.table.accounts_for(key, last_record)
    }

    fn would_remember(&self, last_record: Tick, tick: Tick) -> bool {
        self.table.keeps_silent_keys() && tick < self.table.forgets_at(last_record)
    }

    /// The last tick at which a key that is missing for any reason had a record.
    pub(super) fn misses_keys_through(&self) -> Option<Tick> {
        self.lacks_keys_through.max(self.turned_away_through).max(self.sought.values().copied().max())
    }

    fn lacks_silent_keys(&self, tick: Tick) -> bool {
        let unnamed = self.lacks_keys_through.max(self.turned_away_through);
        !self.sought.is_empty() || unnamed.is_some_and(|last| self.would_remember(last, tick))
    }
}

impl Tables {
    /// Gives the empty tables of a fill the keys of those that wait for it, so that a flood in the log cannot take
    /// their room.
    pub fn reserve_keys_of(&mut self, waiting: &Self, now: Tick) {
        for entry in &mut self.entries {
            let waiting = &waiting.entries[waiting.rules[entry.source].entry];
            if waiting.fill_until.is_some() && waiting.table.keeps_silent_keys() {
                entry.table.remember_keys_of(&waiting.table, now, |key| Some(key.clone()));
            }
        }
    }

    /// See [`Entry::forget_split_keys`]. That walks every key, so it is done only where groups can be read.
    pub fn forget_split_keys(&mut self, tick: Tick) -> bool {
        let is_due = tick.0.is_multiple_of(PANE_TICKS);
        is_due && self.entries.iter_mut().fold(false, |ended, entry| entry.forget_split_keys(tick) | ended)
    }

    /// See [`Window::keep_forgotten`](crate::window::Window::keep_forgotten).
    pub fn keep_forgotten(&mut self, rules: &RuleSet, since: Tick, through: Tick) {
        for (place, entry) in self.entries.iter_mut().enumerate() {
            let users = self.rules.iter().filter(|it| it.entry == place);
            if let Some(extra @ 1..) = users.map(|it| rules.rules()[it.index].kept_until_due_ticks).min() {
                entry.table.forget_sooner(extra, since, through);
            }
        }
    }

    /// Records that no table has seen the batches up to `through`, since they were removed from the log.
    pub fn note_removed(&mut self, through: Tick) {
        self.entries.iter_mut().for_each(|entry| entry.lacks_keys_through = Some(through));
    }

    /// The first tick that a fill up to `until` must read for the rule at this index.
    pub fn first_tick_to_fill(&self, index: usize, rule: &Rule, until: Tick, now: Tick) -> Tick {
        let ticks = if self.lacks_silent_keys(index, now) { rule.reach_ticks() } else { rule.span_ticks() };
        let owed = self.entry_of(index).and_then(|entry| entry.fill_from);
        owed.map_or(until - ticks, |owed| owed.min(until - ticks))
    }

    /// Whether a rule's table may lack a silent key that the rule should remember at `tick`.
    pub fn lacks_silent_keys(&self, rule: usize, tick: Tick) -> bool {
        self.entry_of(rule).is_some_and(|entry| entry.lacks_silent_keys(tick))
    }
}
