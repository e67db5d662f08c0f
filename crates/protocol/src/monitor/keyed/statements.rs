//! One site's statements, as the leader holds them. The table's totals always include exactly these.

use safezone_rules::GroupKey;

use super::directory::Directory;
use super::refused::Refused;
use super::table::{Naming, Refusal, Slot, Table};
use crate::message::keyed::{Age, KeyFloor, KeyNumber, Stance, Update, Window};
use crate::monitor::stand_ins::LastWord;
use crate::{KeySet, LogId, SiteId, Span, Tick};

/// An update that names no more keys than this is not part of a flood.
const FEW_NAMES: usize = 8;

/// An update that no correct site could have sent, or that names a serial which the leader has forgotten.
#[derive(Debug)]
pub(super) struct Malformed;

/// How much the leader may hold.
#[derive(Clone, Copy, Debug)]
pub(super) struct Room {
    /// How many key numbers the stream may have, now that the other streams have theirs.
    pub for_names: usize,
    /// How many it may have for the keys that the leader has it push, for old ones, and for those that it names a few at a time.
    pub for_few_names: usize,
    /// The most keys whose sums the stream may state.
    pub for_sums: usize,
    /// The most unwatched keys that it may list. Past that, any key may be among them until it sends the whole list again.
    pub for_hashes: usize,
}

/// What a key number stands for.
#[derive(Clone, Copy, Debug, Default)]
struct Named {
    /// `None` if the number is free, or the table had no room for its key.
    slot: Option<u32>,
    floor: KeyFloor,
}

#[derive(Clone, Debug)]
pub(super) struct Statements {
    /// The tick of the last update, and the window then.
    pub tick: Tick,
    pub log: LogId,
    pub window: Window,
    /// Whether the site has promised an update at the next judged tick.
    pub again: bool,
    pub share: u64,
    pub pushes_all: bool,
    /// Its keys that found no room. They count among those that its window leaves unwatched.
    pub refused: Refused,
    /// The keys that the site itself last said were unwatched.
    said_unwatched: KeySet,
    site: SiteId,
    last_span: Span,
    by_number: Vec<Named>,
    /// The numbers whose sums are stated, in order, and a row of those for each.
    pushed: Vec<KeyNumber>,
    sums: Vec<i128>,
}

impl Statements {
    pub fn new(site: SiteId, share: u32, stance: Stance) -> Self {
        Self {
            tick: Tick(0),
            log: LogId(0),
            window: Window::default(),
            again: false,
            share: share.into(),
            pushes_all: stance == Stance::Push,
            refused: Refused::default(),
            said_unwatched: KeySet::ALL,
            site,
            last_span: Span { first: 0, last: 0 },
            by_number: Vec::new(),
            pushed: Vec::new(),
            sums: Vec::new(),
        }
    }

    pub fn numbers(&self) -> usize {
        self.by_number.len()
    }

    /// How many unwatched keys the site has listed.
    pub fn hashes(&self) -> usize {
        self.said_unwatched.hashes().map_or(0, <[u32]>::len)
    }

    /// How many key numbers, hashes and sums there are. An update of any size may touch them all.
    pub fn items(&self) -> usize {
        self.numbers()
            + self.hashes()
            + self.refused.count().unwrap_or(KeySet::MAX_KEYS_EACH)
            + self.sums.len()
    }

    /// How many numbers it would need if it started anew. Keys with no records are then numbered last.
    pub fn numbers_needed(&self, dims: usize) -> usize {
        let named = self.by_number.iter().filter(|named| named.slot.is_some()).count();
        named - self.rows(dims).filter(|(_, sums)| !super::has_records(sums)).count()
    }

    /// Each key whose sums are stated, with those sums.
    pub fn rows(&self, dims: usize) -> impl Iterator<Item = (Slot, &[i128])> {
        let rows = self.pushed.iter().zip(self.sums.chunks_exact(dims));
        rows.filter_map(|(number, row)| Some((self.slot(*number)?, row)))
    }

    /// All that may stand in for them once they are gone.
    pub fn last_word(&self, table: &Table, with_totals: bool) -> LastWord {
        let rows = || self.rows(table.dims());
        let lent = |named: &Named| Some((table.id(named.slot? as Slot), [named.floor.value()]));
        LastWord {
            may_lack_keys: false,
            tick: self.tick,
            log: self.log,
            gaps: self.window.gaps.clone(),
            sums: rows().map(|(slot, sums)| (table.id(slot), sums)).collect(),
            totals: rows()
                .filter(|_| with_totals)
                .map(|(slot, _)| (table.id(slot), table.sums(slot)))
                .collect(),
            totals_tick: Tick(u64::MAX),
            floors: self.by_number.iter().filter(|named| named.floor.units() > 0).filter_map(lent).collect(),
        }
    }

    fn slot(&self, number: KeyNumber) -> Option<Slot> {
        Some(self.by_number.get(number as usize)?.slot? as Slot)
    }

    /// Applies an update. After an error they are of no use, but can still be withdrawn.
    pub fn apply(
        &mut self,
        update: &Update,
        table: &mut Table,
        directory: &Directory,
        room: Room,
    ) -> Result<(), Malformed> {
        let dims = table.dims();
        let is_sound = update.named.len() == update.names.len()
            && update.listed.len() == update.serials.len()
            && update.floored.len() == update.floors.len()
            && update.aged.len() == update.ages.len()
            && update.moved.len() * dims == update.differences.len()
            && update.floors.iter().all(|floor| floor.is_valid() && !self.pushes_all);
        if !is_sound {
            return Err(Malformed);
        }
        self.stop_pushing(&update.dropped, table);
        update.dropped.iter().for_each(|&number| self.drop_number(number, table));

        let mut serial = 0_i128;
        for (&number, difference) in update.listed.iter().zip(&update.serials) {
            serial = serial.wrapping_add(*difference);
            let slot = serial.try_into().ok().and_then(|serial| directory.slot(serial)).ok_or(Malformed)?;
            self.name(number, &table.key(slot).clone(), room, (self.tick, true), table)?;
        }
        self.name_oldest_first(update, room, table)?;
        self.stop_pushing(&update.floored, table);
        update
            .floored
            .iter()
            .zip(&update.floors)
            .for_each(|(&number, &floor)| self.set_floor(number, floor, table));
        self.start_pushing(&update.pushed, room, table)?;

        for (&rank, differences) in update.moved.iter().zip(update.differences.chunks_exact(dims)) {
            let slot = self.slot(*self.pushed.get(rank as usize).ok_or(Malformed)?);
            add(&mut self.sums[rank as usize * dims..][..dims], differences);
            if let Some((totals, sums)) = slot.map(|slot| table.change(slot)) {
                totals.origin.get_or_insert(self.site);
                totals.moves = totals.moves.wrapping_add(1);
                add(sums, differences);
            }
        }
        (self.window, self.again) =
            (update.window.clone(), update.again || self.pushes_all || !self.pushed.is_empty());
        if update.amends_unwatched {
            self.window.unwatched = self.said_unwatched.toggled(&update.window.unwatched, KeySet::MAX_KEYS);
        }
        self.window.unwatched = self.window.unwatched.at_most(room.for_hashes);
        self.said_unwatched = self.window.unwatched.clone();
        self.refused.unwatched().iter().for_each(|keys| self.window.leave_unwatched(keys));
        if let Some(span) = &mut self.window.span {
            let Span { first, last } = self.last_span;
            *span = Span { first: first.wrapping_add(span.first), last: last.wrapping_add(span.last) };
            self.last_span = *span;
        }
        Ok(())
    }

    /// Refuses, after all, the keys whose room has gone to older ones.
    pub fn refuse_displaced(&mut self, table: &mut Table) {
        for number in (0..).take(self.numbers()) {
            let Some(slot) = self.slot(number).filter(|slot| table.totals(*slot).is_displaced) else {
                continue;
            };
            let rank = self.pushed.binary_search(&number).ok();
            let is_missed = rank.is_some() || self.by_number[number as usize].floor.value() < 0.0;
            if let Some(rank) = rank {
                self.withdraw_sums(number, &self.sums[rank * table.dims()..][..table.dims()], table);
            }
            self.drop_number(number, table);
            self.refused.add(number, table.key(slot), usize::MAX);
            self.refused.set_missed(number, is_missed);
        }
        self.refused.unwatched().iter().for_each(|keys| self.window.leave_unwatched(keys));
    }

    /// Takes all of them out of the totals.
    pub fn withdraw(mut self, table: &mut Table) {
        self.stop_pushing(&self.pushed.clone(), table);
        (0..).take(self.numbers()).for_each(|number| self.drop_number(number, table));
    }

    /// Takes in the names and the ages of an update. If the room runs out, it is the newest keys that go without.
    fn name_oldest_first(&mut self, update: &Update, room: Room, table: &mut Table) -> Result<(), Malformed> {
        let (tick, presumed) =
            (self.tick, if update.start.is_some() { Age::PRESUMED } else { Age::default() });
        let since = |number: &KeyNumber| {
            tick - update.aged.binary_search(number).map_or(presumed, |nth| update.ages[nth]).ticks()
        };
        let mut names = Vec::from_iter(update.named.iter().zip(&update.names).map(|it| (since(it.0), it)));
        names.sort_by_key(|(since, _)| *since);
        for (since, (&number, key)) in names {
            self.name(number, key, room, (since, update.names.len() <= FEW_NAMES), table)?;
        }
        for (slot, number) in update.aged.iter().filter_map(|number| Some((self.slot(*number)?, number))) {
            table.change(slot).0.note_since(since(number));
        }
        Ok(())
    }

    /// Gives a number to a key, if there is room for both. There is more for one that is old, or comes among few.
    fn name(
        &mut self,
        number: KeyNumber,
        key: &GroupKey,
        room: Room,
        (since, is_among_few): (Tick, bool),
        table: &mut Table,
    ) -> Result<(), Malformed> {
        if self.slot(number).is_some() || self.pushed.binary_search(&number).is_ok() {
            return Err(Malformed);
        }
        let is_under = |limit: usize| (number as usize) < limit.max(self.numbers());
        let has_number = is_under(room.for_names)
            || (is_under(room.for_few_names) && (is_among_few || table.is_old(since)));
        let naming = Naming { site: self.site, since, is_among_few };
        let slot = match if has_number { table.admit(key, naming) } else { Err(Refusal::NoRoom) } {
            Ok(slot) => slot,
            Err(Refusal::NoRoom) => {
                self.refused.add(number, key, room.for_few_names);
                return Ok(());
            }
            Err(Refusal::Impossible) => return Ok(()),
        };
        table.change(slot).0.names += 1;
        self.by_number.resize(self.numbers().max(number as usize + 1), Named::default());
        self.by_number[number as usize].slot = Some(slot.try_into().expect("`max_groups` fits 32 bits"));
        Ok(())
    }

    fn drop_number(&mut self, number: KeyNumber, table: &mut Table) {
        self.set_floor(number, KeyFloor::ZERO, table);
        self.refused.remove(number);
        if let Some(slot) = self.slot(number) {
            table.unname(slot);
            self.by_number[number as usize].slot = None;
        }
    }

    fn set_floor(&mut self, number: KeyNumber, floor: KeyFloor, table: &mut Table) {
        let Some(slot) = self.slot(number) else {
            return self.refused.set_missed(number, floor.value() < 0.0);
        };
        let (old, new) =
            (std::mem::replace(&mut self.by_number[number as usize].floor, floor).units(), floor.units());
        let (totals, _) = table.change(slot);
        totals.origin = totals.origin.or((new != 0).then_some(self.site));
        totals.floors += new - old;
        totals.debts += new.min(0) - old.min(0);
    }

    /// Counts this site in or out of those that push a key.
    fn count_pusher(&self, number: KeyNumber, pushes: bool, table: &mut Table) {
        let Some(slot) = self.slot(number).filter(|_| !self.pushes_all) else { return };
        let (totals, _) = table.change(slot);
        (totals.pushers, totals.pushers_share) = if pushes {
            (totals.pushers + 1, totals.pushers_share + self.share)
        } else {
            (totals.pushers - 1, totals.pushers_share - self.share)
        };
    }

    fn stop_pushing(&mut self, numbers: &[KeyNumber], table: &mut Table) {
        if numbers.iter().all(|number| self.pushed.binary_search(number).is_err()) {
            return;
        }
        let (pushed, sums) = (std::mem::take(&mut self.pushed), std::mem::take(&mut self.sums));
        for (number, row) in pushed.into_iter().zip(sums.chunks_exact(table.dims())) {
            if numbers.binary_search(&number).is_err() {
                self.pushed.push(number);
                self.sums.extend_from_slice(row);
            } else {
                self.withdraw_sums(number, row, table);
            }
        }
    }

    fn withdraw_sums(&self, number: KeyNumber, row: &[i128], table: &mut Table) {
        let Some(slot) = self.slot(number) else { return };
        self.count_pusher(number, false, table);
        let (_, totals) = table.change(slot);
        totals.iter_mut().zip(row).for_each(|(total, sum)| *total = total.wrapping_sub(*sum));
    }

    fn start_pushing(
        &mut self,
        numbers: &[KeyNumber],
        room: Room,
        table: &mut Table,
    ) -> Result<(), Malformed> {
        if numbers.is_empty() {
            return Ok(());
        }
        let (dims, count) = (table.dims(), self.pushed.len() + numbers.len());
        if count > room.for_sums || numbers.iter().any(|number| self.pushed.binary_search(number).is_ok()) {
            return Err(Malformed);
        }
        let (mut sums, mut rest) = (Vec::with_capacity(count * dims), &self.sums[..]);
        for &number in numbers {
            let after = self.pushed.len() - self.pushed.partition_point(|other| *other < number);
            let (before, later) = rest.split_at(rest.len() - after * dims);
            sums.extend(before.iter().copied().chain(std::iter::repeat_n(0, dims)));
            rest = later;
        }
        sums.extend_from_slice(rest);
        self.sums = sums;
        self.pushed.extend_from_slice(numbers);
        self.pushed.sort();
        for &number in numbers {
            self.set_floor(number, KeyFloor::ZERO, table);
            self.count_pusher(number, true, table);
            self.refused.set_missed(number, true);
        }
        Ok(())
    }
}

/// Ingest keeps honest sums far from overflow. Wrapping only stops a dishonest site from crashing the leader.
pub(super) fn add(total: &mut [i128], part: &[i128]) {
    total.iter_mut().zip(part).for_each(|(total, part)| *total = total.wrapping_add(*part));
}
