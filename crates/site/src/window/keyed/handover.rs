//! What an edit does with the tables.
//!
//! A table is kept as it is if the edited rule would have built just the same one. Otherwise a new one begins, and waits
//! for its older part. That comes from the log or, for a window that is longer than the log, from an old table.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use safezone_protocol::{Caveat, Tick};
use safezone_rules::{Rule, RuleSet};

use super::table::Table;
use super::{Entry, Shape, Tables};
use crate::window::UnseenGaps;
use crate::window::lookback::RECORD_TICKS;

/// The older part of a new table, as far as an old table had it.
#[derive(Clone, Debug)]
pub(super) struct Past {
    pub table: Table,
    pub gaps: UnseenGaps,
    /// Whether it names all the keys that its rules had turned away. Another rule's table may have forgotten some.
    pub names_dropped_keys: bool,
}

/// A [`Past`] that is worked out when it is first needed. That takes seconds for a day of many keys, and a site that seals
/// nothing meanwhile goes missing. So it is left to the thread that builds the fill.
#[derive(Clone, Debug)]
pub(super) struct LazyPast(Arc<LazyLock<Past, Box<dyn FnOnce() -> Past + Send>>>);

impl LazyPast {
    pub fn new(work_out: impl FnOnce() -> Past + Send + 'static) -> Self {
        Self(Arc::new(LazyLock::new(Box::new(work_out))))
    }

    pub fn get(&self) -> &Past {
        &self.0
    }
}

/// The tables from before an edit, and their rules.
#[derive(Clone, Copy)]
struct Older<'a>(&'a Tables, &'a RuleSet);

impl<'a> Older<'a> {
    fn all(self) -> impl Iterator<Item = (&'a Rule, &'a Entry)> {
        let Self(tables, rules) = self;
        tables.rules.iter().map(|it| (&rules.rules()[it.index], &tables.entries[it.entry]))
    }

    /// The same rule as it was, if it had keys of the same fields. Labels of sites make no difference to a site.
    fn own(self, rule: &Rule) -> Option<(&'a Rule, &'a Entry)> {
        fn key_fields(rule: &Rule) -> impl Iterator<Item = &String> {
            rule.by_names.iter().zip(&rule.by).filter_map(|(name, entry)| entry.field().map(|_| name))
        }
        let versions =
            self.all().filter(|(old, _)| rule.name == old.name && key_fields(rule).eq(key_fields(old)));
        versions.min_by_key(|(old, _)| old.sum_keys() != rule.sum_keys())
    }

    /// The entry that rules of one shape can go on with from `now`, if there is one.
    fn keep(self, sharers: &[&Rule], shape: &Shape, now: Tick) -> Option<Entry> {
        let rule = sharers[0];
        let own = || sharers.iter().filter_map(|rule| Some((*rule, self.own(rule)?)));
        // Another rule's table knows nothing of the silent keys that only the log can bring back for this one.
        let will_do = |entry: &Entry| {
            own().all(|(rule, (old_rule, old))| {
                std::ptr::eq(entry, old) || !old.leaves_keys_to_log(old_rule, rule, now)
            })
        };
        // A fill reaches up to the newest rules, so a table that still waits for one begins again with them.
        let able = self.all().filter(|(old_rule, old)| {
            !old.is_waiting(now)
                && old.table.can_become(shape, now)
                && old.table.has_sums_of(rule, old_rule, now)
                && will_do(old)
        });
        let is_own = |entry: &Entry| own().any(|(_, (_, old))| std::ptr::eq(entry, old));
        let (_, kept) = able.min_by_key(|(_, old)| (old.table.shape != *shape, !is_own(old)))?;
        let mut entry = Entry { fill_until: None, ..kept.clone() };
        entry.forget_old_doubts(now);
        entry.table.reshape(shape.clone(), now);
        Some(entry)
    }

    /// The best that an old table can give a rule. The log has all that a short window held, and is read at leisure.
    fn past(self, sharers: &[&Rule], shape: &Shape, now: Tick) -> Option<LazyPast> {
        let rule = sharers[0];
        let long = self.all().filter(|(old_rule, _)| old_rule.span_ticks() > RECORD_TICKS);
        let ranked = long.filter_map(|(old_rule, old)| {
            let mut shortfall = old.table.plan_conversion(old_rule, rule, shape, now)?.shortfall;
            let gap = old.gaps.last_tick().filter(|gap| gap.0 >= rule.span_at(now.0).start);
            shortfall.lacks_through = shortfall.lacks_through.max(gap);
            Some(((shortfall, old.table.is_overflowing(now), old_rule.name != rule.name), old_rule, old))
        });
        let (_, old_rule, old) = ranked.min_by_key(|(rank, ..)| *rank)?;
        let mut own = sharers.iter().filter_map(|rule| self.own(rule));
        let names_dropped_keys =
            old.turned_away_through.is_none() && own.all(|(_, own)| std::ptr::eq(own, old));
        let (old_table, old_gaps) = (old.table.clone(), old.gaps.unfilled());
        let (old_rule, rule, shape) = (old_rule.clone(), rule.clone(), shape.clone());
        Some(LazyPast::new(move || {
            let conversion = old_table.plan_conversion(&old_rule, &rule, &shape, now);
            let (table, mut gaps) = conversion.expect("it was planned from just these").carry_out(now);
            gaps.merge(old_gaps);
            Past { table, gaps, names_dropped_keys }
        }))
    }
}

impl Tables {
    /// The tables for `rules`, which replace `old_rules` with the tick `from`.
    pub fn hand_over(mut self, old_rules: &RuleSet, rules: &RuleSet, from: Tick) -> Self {
        for entry in &mut self.entries {
            if let Some(past) = entry.past.take() {
                entry.prepend(past.get().clone(), from);
            }
        }
        let apart = self.split(|_| true);
        let (older, mut next) = (Older(&apart, old_rules), Self::apart(rules));
        for (place, entry) in next.entries.iter_mut().enumerate() {
            let sharers = next.rules.iter().filter(|it| it.entry == place);
            let sharers: Vec<&Rule> = sharers.map(|it| &rules.rules()[it.index]).collect();
            match older.keep(&sharers, &entry.table.shape, from) {
                Some(kept) => *entry = Entry { source: entry.source, named: BTreeMap::new(), ..kept },
                None => {
                    entry.past = older.past(&sharers, &entry.table.shape, from);
                    entry.fill_until = Some(from);
                    entry.gaps.note(Caveat::Filling, from - 1);
                }
            }
            for rule in sharers {
                if let Some((old_rule, old)) = older.own(rule) {
                    entry.inherit_keys(rule, old_rule, old, from);
                }
            }
        }
        drop(apart);
        next.joined()
    }

    /// Has the empty tables of a fill work out the older parts for those that wait for it. See [`Self::convert_pasts`].
    pub fn share_pasts_of(&mut self, waiting: &Self) {
        for entry in &mut self.entries {
            entry.past.clone_from(&waiting.entries[waiting.rules[entry.source].entry].past);
        }
    }

    /// Works out every older part that comes from an old table. This takes a while.
    pub fn convert_pasts(&self) {
        self.entries.iter().flat_map(|entry| &entry.past).for_each(|past| _ = past.get());
    }

    /// Whether some older part has yet to be worked out.
    #[cfg(test)]
    pub fn owes_a_conversion(&self) -> bool {
        self.entries.iter().flat_map(|entry| &entry.past).any(|past| LazyLock::get(&past.0).is_none())
    }

    /// Puts the tables of a fill, which ends before `until`, in front of those that wait for them.
    pub fn take_older(&mut self, older: Self, until: Tick, gaps: impl Fn(usize) -> UnseenGaps, now: Tick) {
        *self = std::mem::take(self).split(|entry| entry.fill_until == Some(until));
        for Entry { table, mut arrivals, .. } in older.split(|_| true).entries {
            let waits =
                |entry: &&mut Entry| entry.fill_until == Some(until) && entry.table.shape == table.shape;
            let Some(entry) = self.entries.iter_mut().find(waits) else { continue };
            let gaps = gaps(self.rules[entry.source].index);
            let logged = Past { table, gaps, names_dropped_keys: false };
            let log_gap = logged.gaps.last_tick();
            arrivals.append(&entry.arrivals);
            entry.arrivals = arrivals;
            let in_window = |gap: Option<Tick>| gap.filter(|gap| now < logged.table.expiry(*gap));
            let past = entry.past.take().map(|past| past.get().clone());
            match past.filter(|past| in_window(past.gaps.last_tick()) < in_window(log_gap)) {
                Some(past) => {
                    let is_named = past.names_dropped_keys;
                    entry.prepend(past, now);
                    if entry.table.keeps_silent_keys() {
                        entry.table.remember_keys_of(&logged.table, now, |key| Some(key.clone()));
                    }
                    // It may know just which keys were turned away, which the log does not.
                    entry
                        .turned_away_through
                        .take_if(|last| is_named && Some(*last) <= entry.table.last_dropped(now));
                }
                None => entry.prepend(logged, now),
            }
            entry.end_search(until, log_gap);
        }
        *self = std::mem::take(self).joined();
    }
}

impl Entry {
    /// Whether a fill has not come yet, and may hold a record that matters at `tick`. A short window can become whole
    /// by itself meanwhile, but its silent keys are still in the log alone.
    pub(super) fn is_waiting(&self, tick: Tick) -> bool {
        self.fill_until.is_some_and(|until| tick < self.table.forgets_at(until - 1))
    }

    fn prepend(&mut self, Past { mut table, gaps, .. }: Past, now: Tick) {
        if let Some(last) = table.last_records(now).map(|(_, last)| last).max() {
            self.arrivals.note_key(table.expiry(last));
        }
        table.append(&self.table, now);
        (self.table, self.gaps) = (table, gaps);
    }
}
