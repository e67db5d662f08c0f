//! What a site has stated of each key, and what it must state next.
//!
//! After [`Statements::check`], every statement is true of the snapshot: a key with an entry has the sums or at
//! least the margin that was last sent, and every other key has a margin of at least 0 or is said to be unwatched.

use std::collections::BTreeMap;
use std::sync::Arc;

use fixedbitset::FixedBitSet;
use safezone_rules::{GroupKey, Rule};
use safezone_zones::{Condition, DefaultZone};

use super::draft::{Draft, Occasion, Statement};
use super::entry::{Entry, Reading, Said};
use crate::message::keyed::{
    Age, Answer, KeyFloor, KeyNumber, KeyedOrder, Query, Serial, Space, Stance, Update, Window,
};
use crate::site::history::Snapshot;
use crate::{Bounds, GroupSlots, GroupSums, KeySet, Row, Tick};

/// An entry that has not been needed for a window is dropped. With a short window, it is kept this long.
const MIN_REVIEW_TICKS: u64 = 1_200;

/// It is a storm if at least this many healthy keys go across at one check, and at least one in this many of all keys.
const STORM_KEYS: usize = 200;
const STORM_ONE_IN: usize = 16;

#[derive(Clone, Debug)]
pub(super) struct Statements {
    condition: Condition,
    zone: Option<DefaultZone>,
    fires_when_silent: bool,
    review_ticks: u64,
    max_groups: usize,
    max_bytes: usize,
    share: u32,
    room: usize,
    /// Whether the rule has the 3 s deadline.
    is_urgent: bool,
    space: Option<Space>,
    stance: Stance,
    /// Whether the stream states the sums of every key. One that does cannot state floors, and the reverse.
    pushes_all: bool,
    version: u64,
    /// The keys that have an entry. A key's slot here is its number in the stream.
    keys: GroupSlots,
    entries: Vec<Entry>,
    serials: BTreeMap<Serial, usize>,
    /// The keys that had a directive when the last names came.
    named: Option<Arc<[GroupKey]>>,
    /// The keys that are said to be unwatched, if any are.
    unwatched: Option<KeySet>,
    checked: Checked,
}

/// The last table that was checked.
#[derive(Clone, Debug, Default)]
struct Checked {
    table: Arc<GroupSums>,
    /// A share whose default zone has all its keys that have no entry, if only exceptions were stated.
    share: Option<u32>,
    /// How many records it holds.
    records: u128,
}

impl Statements {
    pub fn new(rule: &Rule, bounds: Bounds) -> Self {
        Self {
            condition: rule.condition.clone(),
            zone: rule.condition.default_zone(),
            fires_when_silent: rule.key_limits.forget_after_ticks > 0,
            review_ticks: rule.window_ticks.max(MIN_REVIEW_TICKS),
            max_groups: rule.key_limits.max_groups,
            max_bytes: bounds.report_bytes,
            share: 0,
            room: 0,
            is_urgent: false,
            space: None,
            stance: Stance::default(),
            pushes_all: false,
            version: 0,
            keys: GroupSlots::default(),
            entries: Vec::new(),
            serials: BTreeMap::new(),
            named: None,
            unwatched: None,
            checked: Checked::default(),
        }
    }

    pub fn unwatched(&self) -> Option<&KeySet> {
        self.unwatched.as_ref()
    }

    pub fn named_keys(&self) -> Option<Arc<[GroupKey]>> {
        self.named.clone()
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
        self.is_urgent = !order.every_round;
        self.orphan_directives(now);
    }

    /// The version of the last directives that it has taken on.
    pub fn version(&self) -> u64 {
        self.version
    }

    fn orphan_directives(&mut self, now: Tick) {
        std::mem::take(&mut self.serials).into_values().for_each(|number| self.entries[number].orphan(now));
    }

    /// Takes on an order's directives, unless they are old or build on ones that never came.
    pub fn adopt(&mut self, order: &KeyedOrder, now: Tick) {
        let directives = &order.directives;
        self.space = order.space.map(|space| self.space.filter(|_| space == Space::Unknown).unwrap_or(space));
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
        if !directives.names.is_empty() {
            let directed = self.entries.iter().enumerate().filter(|(_, entry)| entry.is_directed());
            self.named = Some(directed.filter_map(|(number, _)| self.keys.key(number).cloned()).collect());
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

    /// Makes every statement true of `snapshot`, and says how, in how many bytes. With `starts`, the other side holds none of them.
    pub fn check(&mut self, snapshot: &Snapshot, before: Option<&Snapshot>, starts: bool) -> (Update, usize) {
        // With more keys than the leader has room for, floors are better than leaving some unwatched.
        let fits =
            snapshot.table.slots() <= if self.pushes_all { self.room } else { self.room - self.room / 8 };
        let pushes_all = self.zone.is_none() || (self.stance == Stance::Push && fits);
        let starts = (std::mem::replace(&mut self.pushes_all, pushes_all) != pushes_all) || starts;
        let (stance, tick, table) = (self.stance(), snapshot.tick, &*snapshot.table);
        let mut update =
            Update { window: snapshot.window.clone(), version: self.version, stance, ..Update::default() };
        update.again = stance == Stance::Push;
        if starts {
            update.start = Some(if stance == Stance::Push { 0 } else { self.share });
            self.entries.iter_mut().for_each(Entry::unsay);
        }
        let slots = self.admit(&snapshot.table, tick, &mut update);
        // A rare key that comes back need not be spelled out again. But where a silent key fires, the window says when to forget it.
        let is_short = self.space == Some(Space::Short);
        let keeps_absent = !self.fires_when_silent && !is_short && self.keys.occupied() < self.room / 2;
        // Entries outlive their keys for a while, but not in a flood, which bounds their number. Nor may they take the
        // leader's room from keys that would fit without them.
        let (entries, live) = (self.keys.occupied(), table.len());
        let is_crowded = is_short || entries > self.max_groups || (entries > self.room && live <= self.room);
        let presumes_age = starts && self.space == Some(Space::Ample) && live <= self.room;
        let zeros = Row::from_elem(0, self.condition.dims());
        let (mut statements, mut idle, mut fallen) = (Vec::new(), Vec::new(), Vec::new());
        for (index, slot) in slots.into_iter().enumerate() {
            let Some(key) = self.keys.key(index) else { continue };
            #[expect(clippy::cast_possible_truncation, reason = "`max_groups` keeps it small")]
            let number = index as KeyNumber;
            let sums = slot.and_then(|slot| table.row(slot)).unwrap_or_else(|| zeros.clone());
            let margin = self.margin(&sums);
            let earlier =
                || before.map(|before| self.margin(before.table.get(key).as_ref().unwrap_or(&zeros)));
            let fall =
                if self.entries[index].is_broken_by(margin) { earlier().map(|it| it - margin) } else { None };
            let reading = Reading { tick, margin, fall, records: self.condition.count(&sums) as f64 };

            let entry = &mut self.entries[index];
            if let Some(serial) = entry.expire(tick) {
                self.serials.remove(&serial);
            }
            let mut was_named = entry.said != Said::Nothing;
            let still_holds = !matches!(entry.said, Said::Sums(_)) && !entry.is_broken_by(margin);
            let floor = entry.next_floor(stance, reading, self.review_ticks);
            let is_default = match stance {
                Stance::Push => {
                    slot.is_none() && !(keeps_absent && was_named && entry.was_needed_lately(tick))
                }
                _ if is_crowded && slot.is_none() && margin >= 0.0 && !entry.is_wanted() => true,
                // The leader may have had no room for this number, and would miss the key until it is at the default.
                _ if index >= self.room && slot.is_none() && margin >= 0.0 && entry.is_needless_doubt() => {
                    true
                }
                _ => entry.is_idle(floor, reading),
            };
            if is_default {
                update.dropped.extend(was_named.then_some(number));
                entry.unsay();
                idle.extend((!entry.is_directed()).then_some(index));
                continue;
            }
            // The leader may have refused this number when it came among many, which does no harm while the key only lends.
            // Now that it needs more, it is named again. The leader keeps a reserve for keys that come a few at a time.
            let only_lent = matches!(entry.said, Said::Floor(said) if said.value() >= 0.0);
            if (is_short || index >= self.room) && only_lent && needs_room(floor) {
                update.dropped.push(number);
                (entry.said, entry.is_aged) = (Said::Nothing, false);
                was_named = false;
            }
            let occasion = match (entry.has_said(floor, &sums), floor) {
                (true, Some(_)) => continue,
                (true, None) => Occasion::Unmoved,
                (false, Some(_)) if still_holds => Occasion::Lent,
                (false, _) if was_named => Occasion::Changed,
                (false, _) if entry.is_wanted() => Occasion::Directed,
                (false, _) => Occasion::New,
            };
            let (is_default_true, seniority) =
                (stance != Stance::Push && margin >= 0.0, table.seniority(slot));
            let age = Age::of(tick.since(seniority.0));
            entry.is_aged |= presumes_age && age >= Age::PRESUMED && needs_room(floor);
            // A key that the leader has asked for has its room already.
            let is_due =
                (needs_room(floor) && occasion != Occasion::Unmoved) || (starts && age < Age::PRESUMED);
            let gives_age = self.space.is_some() && is_due && !entry.is_aged && !entry.is_wanted();
            let was_healthy = || before.and_then(|it| it.table.get(key)).is_some() && fall >= Some(-margin);
            fallen.extend((margin < 0.0 && floor.is_some() && was_healthy()).then_some(statements.len()));
            statements.push(Statement {
                number,
                floor,
                sums,
                is_default_true,
                occasion,
                seniority,
                age: gives_age.then_some(age),
                is_put_off: false,
            });
        }
        if self.is_urgent && !starts && fallen.len() >= STORM_KEYS.max(live / STORM_ONE_IN) {
            self.push_unasked(&mut statements, &fallen, tick);
        }
        let unwatched_before = self.unwatched.take().filter(|_| !starts);
        let stated =
            self.state(Draft { base: update, statements, unwatched_before, max_bytes: self.max_bytes });
        self.keys.remove(&idle);
        stated
    }

    /// States the sums of the keys in a storm, in place of their floors. If the storm is at every site, the leader then has
    /// a cut of them with no query. That saves two round trips, and among many sites each of those waits for a lost packet.
    fn push_unasked(&mut self, statements: &mut [Statement], fallen: &[usize], now: Tick) {
        if statements.iter().filter(|it| it.floor.is_none()).count() + fallen.len() <= self.room {
            for &place in fallen {
                statements[place].floor = None;
                self.entries[statements[place].number as usize].push_unasked(now);
            }
        }
    }

    /// Makes an update of as much of a draft as fits, and notes what it says.
    fn state(&mut self, mut draft: Draft) -> (Update, usize) {
        draft.limit_sums(self.room);
        let key = |number: KeyNumber| self.keys.key(number as usize).expect("a statement is of an entry");
        let (update, bytes, unwatched) = draft.finish(|number| (key(number), &self.entries[number as usize]));
        for statement in draft.statements {
            let entry = &mut self.entries[statement.number as usize];
            entry.is_aged |= statement.age.is_some() && !statement.is_put_off;
            match statement.is_put_off {
                false => entry.say(statement.floor, &statement.sums),
                true if statement.is_withdrawn() => entry.unsay(),
                true => entry.put_off(),
            }
        }
        self.unwatched = unwatched;
        (update, bytes)
    }

    /// Gives an entry to each key that the default is not true of. A stream that starts numbers all entries afresh.
    /// Returns each entry's slot in the table.
    fn admit(&mut self, table: &Arc<GroupSums>, tick: Tick, update: &mut Update) -> Vec<Option<usize>> {
        let Checked { table: earlier, share: earlier_share, mut records } = std::mem::take(&mut self.checked);
        let kept = table.kept_since(&earlier);
        let slot_of = |(index, entry): (usize, &mut Entry)| entry.locate(self.keys.key(index)?, table, &kept);
        let mut slots: Vec<_> = self.entries.iter_mut().enumerate().map(slot_of).collect();
        let mut has_entry = FixedBitSet::with_capacity(table.slots());
        has_entry.extend(slots.iter().flatten().copied());

        let count = |table: &GroupSums, slot| {
            let count = table.row(slot).map_or(0, |sums| self.condition.count(&sums));
            u128::from(u64::try_from(count).unwrap_or(u64::MAX))
        };
        let changed = table.changed_since(&earlier);
        changed.iter().for_each(|&slot| records = records + count(table, slot) - count(&earlier, slot));
        let share = (self.stance() == Stance::Exceptions).then_some(self.share);
        self.checked = Checked { table: Arc::clone(table), share, records };

        let suspects =
            if share.is_some() && share == earlier_share { changed } else { has_entry.zeroes().collect() };
        let needs_entry = |&slot: &usize| {
            !has_entry[slot]
                && table.row(slot).is_some_and(|sums| share.is_none() || self.margin(&sums) < 0.0)
        };
        let new = suspects.into_iter().filter(needs_entry);
        let mut new =
            Vec::from_iter(new.filter_map(|slot| Some((table.key(slot)?.to_key(), Some(slot), None))));
        #[expect(
            clippy::cast_possible_truncation,
            clippy::cast_sign_loss,
            reason = "it saturates, to 0 for no records"
        )]
        let size = (4.0 * libm::log2(records as f64)) as u8;
        update.size = size;

        if update.start.is_some() {
            let (keys, entries) = (std::mem::take(&mut self.keys), std::mem::take(&mut self.entries));
            let old = entries.into_iter().zip(slots.drain(..)).enumerate();
            new.extend(
                old.filter_map(|(index, (it, slot))| Some((keys.key(index)?.clone(), slot, Some(it)))),
            );
        }
        // A leader that is short of room takes the lowest numbers, so the oldest keys get those. Within each part,
        // neighbours in the order of their names share most of their bytes.
        let oldest = self.room.saturating_sub(self.keys.occupied()).min(new.len());
        new.sort_unstable_by_key(|(_, slot, _)| table.seniority(*slot));
        let (older, newer) = new.split_at_mut(oldest);
        [older, newer].into_iter().for_each(|part| part.sort_unstable_by(|a, b| a.0.cmp(&b.0)));
        for (key, slot, entry) in new {
            let number = self.add(key, tick);
            if let Some(entry) = entry {
                self.serials.extend(entry.serial.map(|serial| (serial, number)));
                self.entries[number] = entry;
            }
            slots.resize(self.entries.len(), None);
            (slots[number], self.entries[number].slot) = (slot, slot);
        }
        slots
    }

    /// The sums that a query asks for, and their bytes. `None` if it names a key whose directive has not come.
    ///
    /// The leader asks for no more than usually fits. If the sums are too long after all, the last keys are unwatched.
    pub fn answer(&self, query: &Query, snapshots: &[Snapshot]) -> Option<(Answer, usize)> {
        let keys = query.serials.iter().map(|serial| self.keys.key(*self.serials.get(serial)?));
        let keys: Vec<&GroupKey> = keys.collect::<Option<_>>()?;
        let mut given = keys.len();
        loop {
            let (zeros, mut all) = (Row::from_elem(0, self.condition.dims()), Vec::new());
            for (nth, (key, depth)) in keys.iter().zip(&query.depths).enumerate() {
                let mut later = zeros.clone();
                for snapshot in &snapshots[..usize::from(*depth)] {
                    let sums =
                        snapshot.table.get(key).filter(|_| nth < given).unwrap_or_else(|| zeros.clone());
                    all.extend(sums.iter().zip(&later).map(|(sum, later)| sum.wrapping_sub(*later)));
                    later = sums;
                }
            }
            let max_bytes = self.max_bytes / 2 / snapshots.len();
            let windows = snapshots.iter().map(|it| window_for(&it.window, keys.split_at(given), max_bytes));
            let answer = Answer { id: query.id, windows: windows.collect(), sums: all };
            let bytes = answer.bytes();
            if bytes <= self.max_bytes || given == 0 {
                return Some((answer, bytes));
            }
            given /= 2;
        }
    }
}

/// Whether a key is unwatched if the leader has no room for this floor, or with `None` for its sums.
fn needs_room(floor: Option<KeyFloor>) -> bool {
    floor.is_none_or(|floor| floor.value() < 0.0)
}

/// A window as an answer gives it: of the keys that are not watched, it lists only those that were asked for.
fn window_for(window: &Window, (given, withheld): (&[&GroupKey], &[&GroupKey]), max_bytes: usize) -> Window {
    if !window.crowded && withheld.is_empty() {
        return window.clone();
    }
    let turned_away = given.iter().filter(|key| window.crowded && window.unwatched.contains(key.as_bytes()));
    let unwatched = KeySet::of(turned_away.chain(withheld).map(|key| KeySet::hash(key.as_bytes())));
    let unwatched = if unwatched.bytes() <= max_bytes { unwatched } else { KeySet::ALL };
    Window { crowded: true, unwatched, ..window.clone() }
}
