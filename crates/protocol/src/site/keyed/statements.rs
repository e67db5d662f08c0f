//! What a site has stated of each key, and what it must state next.
//!
//! After [`Statements::check`], every statement is true of the snapshot: a key with an entry has the sums or at
//! least the margin that was last sent, and every other key has a margin of at least 0.

use std::collections::BTreeMap;

use safezone_rules::{GroupKey, Rule};
use safezone_zones::{Condition, DefaultZone};

use super::entry::{Entry, Reading, Said};
use crate::message::keyed::{Answer, KeyFloor, KeyNumber, KeyedOrder, Query, Serial, Stance, Update};
use crate::site::history::Snapshot;
use crate::{GroupSlots, GroupSums, Tick};

/// An entry that has not been needed for a window is dropped. With a short window, it is kept this long.
const MIN_REVIEW_TICKS: u64 = 1_200;

#[derive(Clone, Debug)]
pub(super) struct Statements {
    condition: Condition,
    zone: Option<DefaultZone>,
    fires_when_silent: bool,
    review_ticks: u64,
    max_entries: usize,
    share: u32,
    room: usize,
    stance: Stance,
    /// Whether the stream states the sums of every key. One that does cannot state floors, and the reverse.
    pushes_all: bool,
    version: u64,
    /// The keys that have an entry. A key's slot here is its number in the stream.
    keys: GroupSlots,
    entries: Vec<Entry>,
    serials: BTreeMap<Serial, usize>,
}

impl Statements {
    pub fn new(rule: &Rule) -> Self {
        Self {
            condition: rule.condition.clone(),
            zone: rule.condition.default_zone(),
            fires_when_silent: rule.key_limits.forget_after_ticks > 0,
            review_ticks: rule.window_ticks.max(MIN_REVIEW_TICKS),
            // Entries outlive their keys for a while.
            max_entries: 2 * rule.key_limits.max_groups,
            share: 0,
            room: 0,
            stance: Stance::default(),
            pushes_all: false,
            version: 0,
            keys: GroupSlots::default(),
            entries: Vec::new(),
            serials: BTreeMap::new(),
        }
    }

    pub fn stance(&self) -> Stance {
        match self.stance {
            _ if self.zone.is_none() => Stance::Push,
            Stance::Push if !self.pushes_all => Stance::Exceptions,
            stance => stance,
        }
    }

    pub fn begin_session(&mut self, order: &KeyedOrder, now: Tick) {
        (self.share, self.room, self.version) = (order.share, order.room as usize, 0);
        self.orphan_directives(now);
    }

    fn orphan_directives(&mut self, now: Tick) {
        std::mem::take(&mut self.serials).into_values().for_each(|number| self.entries[number].orphan(now));
    }

    /// Takes on an order's directives, unless they are old or build on ones that never came.
    pub fn adopt(&mut self, order: &KeyedOrder, now: Tick) {
        let directives = &order.directives;
        if directives.version < self.version || directives.since > self.version {
            return;
        }
        (self.stance, self.version) = (order.stance.unwrap_or(self.stance), directives.version);
        if directives.since == 0 {
            self.orphan_directives(now);
        }
        for (serial, key) in directives.serials.iter().rev().zip(directives.names.iter().rev()).rev() {
            let number = self.keys.find(key.as_bytes()).unwrap_or_else(|| self.add(key.clone(), now));
            if let Some(old) = self.entries[number].serial.replace(*serial) {
                self.serials.remove(&old);
            }
            self.serials.insert(*serial, number);
        }
        for (serial, mode) in directives.serials.iter().zip(&directives.modes) {
            if let Some(&number) = self.serials.get(serial) {
                self.entries[number].direct(*mode, now);
            }
        }
    }

    fn add(&mut self, key: GroupKey, now: Tick) -> usize {
        let number = self.keys.insert(key);
        self.entries.resize_with(self.keys.end(), Entry::default);
        // Reviews are spread out, so that entries that were made together do not all end together.
        self.entries[number] = Entry::new(now + self.review_ticks + (number as u64 * 97) % self.review_ticks);
        number
    }

    fn margin(&self, sums: &[i128]) -> f64 {
        let share = f64::from(self.share) / (1_u64 << 32) as f64;
        self.zone.as_ref().map_or(f64::NEG_INFINITY, |zone| zone.margin(share, sums))
    }

    /// Makes every statement true of `snapshot`, and says how. With `starts`, the other side holds none of them.
    pub fn check(&mut self, snapshot: &Snapshot, before: Option<&Snapshot>, starts: bool) -> Update {
        // With more keys than the leader has room for, floors are better than leaving some unwatched.
        let fits =
            snapshot.table.slots() <= if self.pushes_all { self.room } else { self.room - self.room / 8 };
        let pushes_all = self.zone.is_none() || (self.stance == Stance::Push && fits);
        let starts = (std::mem::replace(&mut self.pushes_all, pushes_all) != pushes_all) || starts;
        let (stance, tick, table) = (self.stance(), snapshot.tick, &*snapshot.table);
        let mut update =
            Update { window: snapshot.window.clone(), version: self.version, stance, ..Update::default() };
        if starts {
            update.start = Some(if stance == Stance::Push { 0 } else { self.share });
            self.entries.iter_mut().for_each(Entry::unsay);
        }
        let slots = self.admit(table, tick, &mut update);
        // A rare key that comes back need not be spelled out again. But where a silent key fires, the window says when to forget it.
        let keeps_absent = !self.fires_when_silent && self.keys.occupied() < self.room / 2;
        let zeros = vec![0; self.condition.dims()];
        let (mut rank, mut last_serial, mut idle) = (0, 0, Vec::new());
        for (index, slot) in slots.into_iter().enumerate() {
            let Some(key) = self.keys.key(index) else { continue };
            #[expect(clippy::cast_possible_truncation, reason = "`max_entries` and `room` keep it small")]
            let number = index as KeyNumber;
            let sums = slot.and_then(|slot| table.at(slot)).map_or(&zeros[..], |(_, sums)| sums);
            let margin = self.margin(sums);
            let earlier = || before.map(|before| self.margin(before.table.get(key).unwrap_or(&zeros)));
            let fall =
                if self.entries[index].is_broken_by(margin) { earlier().map(|it| it - margin) } else { None };
            let reading = Reading { tick, margin, fall, records: self.condition.count(sums) as f64 };

            let entry = &mut self.entries[index];
            if let Some(serial) = entry.expire(tick) {
                self.serials.remove(&serial);
            }
            let was_named = entry.said != Said::Nothing;
            let floor = entry.next_floor(stance, reading, self.review_ticks);
            let is_default = match stance {
                Stance::Push => {
                    slot.is_none() && !(keeps_absent && was_named && entry.was_needed_lately(tick))
                }
                _ => entry.is_idle(floor, reading),
            };
            if is_default {
                update.dropped.extend(was_named.then_some(number));
                entry.unsay();
                idle.extend((!entry.is_directed()).then_some(index));
                continue;
            }
            if !was_named && floor == Some(KeyFloor::ZERO) {
                continue;
            }
            // The leader may forget a serial that has a floor's directive, so only a pushed key goes by it.
            match entry.serial.filter(|_| entry.is_pushed()) {
                _ if was_named => {}
                Some(serial) => {
                    update.listed.push(number);
                    update
                        .serials
                        .push(i128::from(serial) - std::mem::replace(&mut last_serial, serial.into()));
                }
                None => {
                    update.named.push(number);
                    update.names.push(key.clone());
                }
            }
            match floor {
                Some(floor) => entry.say_floor(number, floor, &mut update),
                None => {
                    entry.say_sums(number, rank, sums, &mut update);
                    rank += 1;
                }
            }
        }
        self.keys.remove(&idle);
        update.again = rank > 0 || stance == Stance::Push;
        update
    }

    /// Gives an entry to each key that the default is not true of. Returns each entry's slot in the table.
    fn admit(&mut self, table: &GroupSums, tick: Tick, update: &mut Update) -> Vec<Option<usize>> {
        let slot_of = |(index, entry): (usize, &mut Entry)| entry.locate(self.keys.key(index)?, table);
        let mut slots: Vec<_> = self.entries.iter_mut().enumerate().map(slot_of).collect();
        let mut has_entry = vec![false; table.slots()];
        slots.iter().flatten().for_each(|&slot| has_entry[slot] = true);

        let (stance, mut records, mut new) = (self.stance(), 0.0, Vec::new());
        for (slot, key, sums) in table.iter() {
            records += u64::try_from(self.condition.count(sums)).unwrap_or(u64::MAX) as f64;
            if !has_entry[slot] && (stance != Stance::Exceptions || self.margin(sums) < 0.0) {
                new.push((key, slot));
            }
        }
        #[expect(
            clippy::cast_possible_truncation,
            clippy::cast_sign_loss,
            reason = "it saturates, to 0 for no records"
        )]
        let size = (4.0 * libm::log2(records)) as u8;
        update.size = size;

        let limit = if self.zone.is_none() { self.room.min(self.max_entries) } else { self.max_entries };
        let room = limit.saturating_sub(self.keys.occupied());
        update.window.crowded |= new.len() > room;
        new.truncate(room);
        // Neighbours in this order share most of their bytes.
        new.sort_unstable();
        for (key, slot) in new {
            let number = self.add(key.clone(), tick);
            slots.resize(self.entries.len(), None);
            slots[number] = Some(slot);
        }
        slots
    }

    /// The sums that a query asks for. `None` if it names a key whose directive has not come.
    pub fn answer(&self, query: &Query, snapshots: &[Snapshot]) -> Option<Answer> {
        let (zeros, mut all) = (vec![0; self.condition.dims()], Vec::new());
        for (serial, depth) in query.serials.iter().zip(&query.depths) {
            let (key, mut later) = (self.keys.key(*self.serials.get(serial)?)?, &zeros[..]);
            for snapshot in &snapshots[..usize::from(*depth)] {
                let sums = snapshot.table.get(key).unwrap_or(&zeros);
                all.extend(sums.iter().zip(later).map(|(sum, later)| sum.wrapping_sub(*later)));
                later = sums;
            }
        }
        let windows = snapshots.iter().map(|snapshot| snapshot.window.clone()).collect();
        Some(Answer { id: query.id, windows, sums: all })
    }
}
