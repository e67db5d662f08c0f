//! Makes a table for an edited rule out of one with other sums, lookbacks, keys or bounds.

use std::collections::BTreeMap;

use safezone_protocol::{Caveat, Tick};
use safezone_rules::Rule;
use safezone_rules::sums::KeyTranslation;

use super::{Shape, Table};
use crate::window::keyed::queue::KeyedPane;
use crate::window::lookback::{Edges, can_use_panes_of, first_tick, in_longest_of};
use crate::window::track::Shortfall;
use crate::window::{UnseenGaps, cells};

/// How an old table would serve an edited rule.
pub(in crate::window::keyed) struct Conversion<'a> {
    old: &'a Table,
    new: Table,
    keys: KeyTranslation<'a>,
    /// Each pair is a new sum, and an old one that is part of it.
    parts: Vec<(usize, usize)>,
    /// See [`Derivation::unsure`](safezone_rules::sums::Derivation::unsure).
    unsure: Option<(usize, String)>,
    pub shortfall: Shortfall,
}

impl Table {
    /// Whether `rule` adds up at `now` just what this table of `old_rule` holds, by the same keys.
    pub fn has_sums_of(&self, rule: &Rule, old_rule: &Rule, now: Tick) -> bool {
        let has_same_keys = |keys: KeyTranslation| {
            !((keys.can_merge() || keys.can_split()) && self.is_overflowing(now))
                && self.last_records(now).map(|(key, _)| key.to_key()).all(|key| keys.apply(&key) == Ok(key))
        };
        rule.sum_keys() == old_rule.sum_keys()
            || (rule.derive_from(old_rule).is_some_and(|sums| sums.changes_nothing())
                && rule.translate_keys_of(old_rule).is_some_and(has_same_keys))
    }

    /// `None` unless this table of `old_rule` has every sum that `rule` needs.
    pub fn plan_conversion<'a>(
        &'a self,
        old_rule: &'a Rule,
        rule: &'a Rule,
        shape: &Shape,
        now: Tick,
    ) -> Option<Conversion<'a>> {
        let (keys, derivation) = (rule.translate_keys_of(old_rule)?, rule.derive_from(old_rule)?);
        let (new, mut shortfall, mut parts) = (Self::new(shape.clone()), Shortfall::default(), Vec::new());
        // A rule may keep one sum over several lookbacks.
        let mut twins = BTreeMap::<u64, Vec<usize>>::new();
        old_rule
            .sum_keys()
            .iter()
            .enumerate()
            .for_each(|(sum, key)| twins.entry(*key).or_default().push(sum));
        for (sum, source) in derivation.parts {
            let (lookback, step_ticks) = (shape.lookbacks[sum], new.queues[new.places[sum].0].step_ticks());
            let able = twins[&old_rule.sum_keys()[source]].iter().filter_map(|&source| {
                let old_step_ticks = self.queues[self.places[source].0].step_ticks();
                let gone = Tick(self.shape.lookbacks[source].ticks_at(now.0).start) - 1;
                let shortfall = Shortfall {
                    lacks_through: Some(gone).filter(|gone| !Edges::of(lookback, now).has_left(*gone)),
                    is_inexact: old_step_ticks > step_ticks,
                };
                (!shortfall.is_inexact || can_use_panes_of(lookback, old_step_ticks))
                    .then_some((shortfall, source))
            });
            let (lacks, source) = able.min()?;
            let lacks_through = lacks.lacks_through.map(|it| in_longest_of(&shape.lookbacks, lookback, it));
            shortfall = shortfall.and(Shortfall { lacks_through, ..lacks });
            parts.push((sum, source));
        }
        Some(Conversion { old: self, new, keys, parts, unsure: derivation.unsure, shortfall })
    }
}

impl Conversion<'_> {
    /// The new table as it is before the tick `now`, and what it cannot say.
    pub fn carry_out(mut self, now: Tick) -> (Table, UnseenGaps) {
        let mut gaps = UnseenGaps::default();
        self.shortfall.lacks_through.into_iter().for_each(|gone| gaps.note(Caveat::ShortLog, gone));
        let slots = self.move_keys(now, &mut gaps);
        if let Some((sum, field)) = &self.unsure {
            let (queue, place) = self.old.places[*sum];
            let last = self.old.queues[queue].last_pane_with(place);
            last.into_iter().for_each(|last| gaps.note(Caveat::LacksField(field.clone()), last.min(now)));
        }
        (0..self.new.queues.len()).for_each(|queue| self.move_panes(queue, &slots, now, &mut gaps));
        // This adds the panes up, which the first seal would otherwise have to do.
        self.new.slide_to(now - 1);
        (self.new, gaps)
    }

    /// Gives the new slot for each old one.
    fn move_keys(&mut self, now: Tick, gaps: &mut UnseenGaps) -> Vec<Option<usize>> {
        let Self { old, new, keys, .. } = self;
        let mut slots = vec![None; old.stays.end()];
        // A tick at which some record leaves the old window, and the tick at which that record leaves the new one.
        let shifted = |new: &Table, expiry: Tick| match expiry {
            Tick(0) => expiry,
            _ => new.expiry(old.tick_that_expires_at(expiry, now)),
        };
        for (slot, key, last) in old.keys_by_age(now) {
            match keys.apply(&key.to_key()) {
                _ if now >= new.forgets_at(last) => {}
                Ok(translated) => {
                    slots[slot] = new.adopt(&translated, last, old.stays.arrival(slot), last);
                    let from = shifted(new, old.stays.get(slot).from);
                    slots[slot].into_iter().for_each(|slot| new.stays.hide_until(slot, from));
                }
                Err(field) => gaps.note(Caveat::LacksField(field.into()), last),
            }
        }
        if let Some(last) = old.last_dropped(now) {
            let turned_away = old.turned_away.shifted(|expiry| shifted(new, expiry));
            new.turned_away.merge(&turned_away);
            let too_long = shifted(new, old.dropped.key_too_long);
            new.dropped.no_slot = new.dropped.no_slot.max(shifted(new, old.dropped.no_slot));
            if new.shape.limits.max_key_bytes <= old.shape.limits.max_key_bytes {
                new.dropped.key_too_long = new.dropped.key_too_long.max(too_long);
            } else if too_long > Tick(0) {
                // Nobody has kept the names of the keys that were too long, and they may get a slot now.
                new.note_dropped(old.tick_that_expires_at(old.dropped.key_too_long, now));
            }
            // The records that were dropped may now have other keys, and even one that has a slot.
            if keys.can_merge() || keys.can_split() {
                new.note_dropped(last);
            }
            if keys.can_merge() {
                let from = new.expiry(last);
                (0..new.stays.end()).for_each(|slot| new.stays.hide_until(slot, from));
            }
        }
        slots
    }

    /// Fills one of the new queues. An old pane goes where its first tick belongs, so no record counts for too long.
    fn move_panes(&mut self, queue: usize, slots: &[Option<usize>], now: Tick, gaps: &mut UnseenGaps) {
        let Self { old, new, parts, .. } = self;
        // For each old queue, and each place in it, the places in the new queue that it adds to.
        let mut targets = BTreeMap::<usize, Vec<Vec<usize>>>::new();
        for &(sum, source) in parts.iter().filter(|(sum, _)| new.places[*sum].0 == queue) {
            let (from, place) = old.places[source];
            let places = targets.entry(from).or_insert_with(|| vec![Vec::new(); old.queues[from].width()]);
            places[place].push(new.places[sum].1);
        }
        let (queue, mut panes) = (&mut new.queues[queue], Vec::new());
        for (&from, places) in &targets {
            let (old, step_ticks) = (&old.queues[from], old.queues[from].step_ticks());
            old.blurred.iter().for_each(|ticks| queue.blur(ticks));
            let wanted =
                old.panes().filter(|pane| now < queue.expiry(pane.until).min(old.expiry(pane.until)));
            panes.extend(wanted.map(|pane| (first_tick(pane.until, step_ticks), pane, places)));
        }
        panes.sort_by_key(|(first, ..)| *first);
        let inexact = gaps.last_of_a_field().cloned();
        for (first, KeyedPane { until, first_batch, sums }, places) in panes {
            if let Some((cause, _)) = inexact.as_ref().filter(|(_, through)| first <= *through) {
                gaps.note(cause.clone(), until.min(now));
                continue;
            }
            if until.since(first) >= queue.step_ticks() {
                queue.blur(&(first..=until));
            }
            queue.open_at(first, first_batch);
            for (source, packed) in &sums {
                let terms = || cells::iter(packed).filter_map(|(slot, value)| Some((slots[slot]?, value)));
                places[*source].iter().for_each(|&place| queue.add(first, place, terms()));
            }
        }
    }
}
