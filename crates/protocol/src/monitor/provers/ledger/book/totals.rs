//! Running totals of the statements about one bucket. Whole numbers add up exactly, so they never drift.

use std::mem::offset_of;
use std::slice::from_ref;

use fixedbitset::FixedBitSet;
use prefetch_index::prefetch_index;
use smallvec::SmallVec;

use super::super::panel::SiteRole;
use super::super::proof::{FiringTally, KeyTally};
use super::site_set::SiteSet;
use crate::SiteId;
use crate::message::ledger::{KeyId, Statement};

/// What becomes of one statement.
#[derive(Clone, Copy, Debug)]
pub(super) struct Shift {
    /// 1 if it enters the book, and -1 if it leaves.
    held: i32,
    /// The same for the totals, which have only the statements of the panel.
    counted: i32,
    /// What that adds to the shares which floors may use up.
    share: i64,
}

impl Shift {
    /// A site with this role makes it.
    pub fn made(role: Option<SiteRole>) -> Self {
        Self { held: 1, ..Self::recounted(None, role) }
    }

    pub fn withdrawn(role: Option<SiteRole>) -> Self {
        Self { held: -1, ..Self::recounted(role, None) }
    }

    /// Its site gets another role.
    pub fn recounted(old: Option<SiteRole>, new: Option<SiteRole>) -> Self {
        let share = |role: Option<SiteRole>| role.map_or(0, SiteRole::share_for_floors).cast_signed();
        let counted = i32::from(new.is_some()) - i32::from(old.is_some());
        Self { held: 0, counted, share: share(new) - share(old) }
    }

    /// What it adds to the total of such numbers. Only a dishonest site can make it wrap.
    #[inline]
    fn of(self, number: impl Into<i128>) -> i128 {
        number.into().wrapping_mul(self.counted.into())
    }
}

/// Most buckets only ever have one key, and small debts or loans. Those take no allocation.
#[derive(Clone, Debug, Default)]
pub(super) struct Totals {
    /// The first of the keys whose ids some site gives, on the panel or not. Once it has gone, it is vacant until the
    /// others have gone too.
    first: KeyTotals,
    rare: Option<Box<Rare>>,
}

/// Each count is of statements.
#[derive(Clone, Copy, Debug, Default)]
struct KeyTotals {
    id: KeyId,
    held: i32,
    counted: i32,
    lent: i32,
    pushed: i32,
    /// Those that fit in 32 bits.
    floors: i64,
}

/// What a row changes comes first.
#[derive(Clone, Debug, Default)]
#[repr(C, align(64))]
struct Rare {
    /// How many statements have a part in it.
    held: i32,
    /// The shares of the sites that push rows, and would otherwise have floors.
    unused_share: u64,
    /// The sites that push it, although they do not push every key. Most have no records for it, and take only this bit.
    pushers: SiteSet,
    first: RareKeyTotals,
    unnamed_debt: i128,
    others: Vec<(KeyTotals, RareKeyTotals)>,
}

#[derive(Clone, Debug, Default)]
#[repr(C)]
struct RareKeyTotals {
    sums: [i128; FEW_SUMS],
    firing: FiringTally,
    large_floors: i128,
    /// In place of `sums` if the rule has more, once the key has had a row.
    many_sums: Vec<i128>,
}

const FEW_SUMS: usize = 4;

impl RareKeyTotals {
    #[inline(always)]
    fn sums_mut(&mut self, dims: usize) -> &mut [i128] {
        if dims <= FEW_SUMS {
            return &mut self.sums[..dims];
        }
        self.many_sums.resize(dims, 0);
        &mut self.many_sums
    }

    #[inline]
    fn sums(&self, dims: usize) -> SmallVec<[i128; 2]> {
        match self.sums.get(..dims) {
            Some([] | [_] | [_, _]) => SmallVec::from_buf_and_len([self.sums[0], self.sums[1]], dims),
            Some(sums) => SmallVec::from_slice(sums),
            None => (0..dims).map(|at| self.many_sums.get(at).copied().unwrap_or(0)).collect(),
        }
    }
}

impl Totals {
    #[inline(always)]
    pub fn shift(&mut self, statement: &Statement, shift: Shift, dims: usize) {
        match *statement {
            Statement::Owes { key: None, floor } => self.rare(shift).unnamed_debt += shift.of(floor),
            Statement::Owes { key: Some(id), floor } => self.shift_floor(id, floor, false, shift),
            Statement::Lends { key, floor } => self.shift_floor(key, floor, true, shift),
            Statement::Fires { key, floor, records } => self.shift_key(key, shift, |_, rare| {
                let firing = &mut rare.firing;
                firing.sites = firing.sites.wrapping_add_signed(shift.counted as isize);
                firing.floors += shift.of(floor);
                firing.records += shift.of(records);
            }),
            Statement::Pushes(ref rows) => {
                let rare = self.rare(shift);
                rare.unused_share = rare.unused_share.wrapping_add_signed(shift.share);
                for (nth, id) in rows.ids(dims).enumerate() {
                    self.shift_key(
                        id,
                        shift,
                        #[inline(always)]
                        |key, rare| {
                            key.pushed += shift.counted;
                            let sums = rare.sums_mut(dims);
                            rows.merge_sums(nth, sums, |total, sum| total.wrapping_add(shift.of(sum)));
                        },
                    );
                }
            }
        }
    }

    /// For a statement that has a part in it.
    #[inline]
    fn rare(&mut self, shift: Shift) -> &mut Rare {
        let rare = self.rare.get_or_insert_default();
        rare.held += shift.held;
        rare
    }

    #[inline]
    fn shift_floor(&mut self, id: KeyId, floor: i64, is_lent: bool, shift: Shift) {
        let is_small = i32::try_from(floor).is_ok();
        let change = |key: &mut KeyTotals| {
            key.lent += i32::from(is_lent) * shift.counted;
            key.floors += i64::from(is_small) * i64::from(shift.counted) * floor;
        };
        if is_small && self.has_first(id) {
            self.first.shift(id, shift);
            return change(&mut self.first);
        }
        self.shift_key(id, shift, |key, rare| {
            change(key);
            rare.large_floors += if is_small { 0 } else { shift.of(floor) };
        });
    }

    /// Whether a key is the first, or would be.
    #[inline]
    fn has_first(&self, id: KeyId) -> bool {
        if self.first.held > 0 { self.first.id == id } else { self.others().is_empty() }
    }

    #[inline(always)]
    fn shift_key(
        &mut self,
        id: KeyId,
        shift: Shift,
        change: impl FnOnce(&mut KeyTotals, &mut RareKeyTotals),
    ) {
        let is_first = self.has_first(id);
        let Rare { held, first, others, .. } = &mut **self.rare.get_or_insert_default();
        let (key, rare) = if is_first { (&mut self.first, first) } else { other_key(others, id) };
        *held += shift.held;
        key.shift(id, shift);
        change(key, rare);
        if !is_first {
            others.retain(|(key, _)| key.held > 0);
        }
    }

    fn others(&self) -> &[(KeyTotals, RareKeyTotals)] {
        self.rare.as_ref().map_or(&[], |rare| &rare.others)
    }

    /// The sites that push the bucket, although they do not push every key.
    #[inline]
    pub fn pushers(&self) -> &SiteSet {
        static NOBODY: SiteSet = SiteSet::EMPTY;
        self.rare.as_ref().map_or(&NOBODY, |rare| &rare.pushers)
    }

    #[inline]
    pub fn set_pusher(&mut self, site: SiteId, pushes: bool) {
        match &mut self.rare {
            rare if pushes => rare.get_or_insert_default().pushers.insert(site),
            Some(rare) => rare.pushers.remove(site),
            None => {}
        }
    }

    /// True if any of them was a pusher.
    pub fn remove_pushers(&mut self, sites: &FixedBitSet) -> bool {
        self.rare.as_mut().is_some_and(|rare| rare.pushers.remove_all(sites))
    }

    pub fn unnamed_debt(&self) -> i128 {
        self.rare.as_ref().map_or(0, |rare| rare.unnamed_debt)
    }

    /// The shares of the sites that push rows, and would otherwise have floors.
    pub fn unused_share(&self) -> u64 {
        self.rare.as_ref().map_or(0, |rare| rare.unused_share)
    }

    /// Whether it has an allocation that it no longer needs.
    #[inline]
    pub fn is_untidy(&self) -> bool {
        self.rare.as_ref().is_some_and(|rare| rare.held == 0 && rare.pushers.is_empty())
    }

    pub fn tidy(&mut self) {
        if self.is_untidy() {
            self.rare = None;
        }
    }

    /// Has the processor fetch all that it points to.
    #[inline]
    pub fn prefetch(&self) {
        self.prefetch_bytes(size_of::<Rare>());
    }

    /// The same, as far as a statement concerns it.
    #[inline]
    pub fn prefetch_for(&self, statement: &Statement, dims: usize) {
        self.prefetch_bytes(match statement {
            Statement::Fires { .. } => offset_of!(Rare, first.large_floors),
            Statement::Pushes(rows) if !rows.is_empty() => {
                offset_of!(Rare, first.sums) + dims.min(FEW_SUMS) * size_of::<i128>()
            }
            _ => offset_of!(Rare, first),
        });
    }

    #[inline]
    fn prefetch_bytes(&self, bytes: usize) {
        if let Some(rare) = &self.rare {
            (0..bytes).step_by(64).for_each(|at| prefetch_index(from_ref(&rare.held), at / size_of::<i32>()));
        }
    }

    #[inline]
    pub fn ids(&self) -> impl Iterator<Item = KeyId> {
        let first = (self.first.held > 0).then_some(self.first.id);
        first.into_iter().chain(self.others().iter().map(|(key, _)| key.id))
    }

    /// Those of the keys that the panel speaks of.
    #[inline]
    pub fn keys(&self, dims: usize) -> SmallVec<[KeyTally; 1]> {
        let mut keys = match self.first.counted {
            0 => SmallVec::new(),
            _ => SmallVec::from_buf([self.first.tally(self.rare.as_ref().map(|rare| &rare.first), dims)]),
        };
        for (key, rare) in self.others().iter().filter(|(key, _)| key.counted > 0) {
            keys.push(key.tally(Some(rare), dims));
        }
        keys
    }
}

#[cold]
fn other_key(
    others: &mut Vec<(KeyTotals, RareKeyTotals)>,
    id: KeyId,
) -> (&mut KeyTotals, &mut RareKeyTotals) {
    let place = others.iter().position(|(key, _)| key.id == id).unwrap_or_else(|| {
        others.reserve_exact(1);
        others.push(Default::default());
        others.len() - 1
    });
    let (key, rare) = &mut others[place];
    (key, rare)
}

impl KeyTotals {
    #[inline]
    fn shift(&mut self, id: KeyId, shift: Shift) {
        (self.id, self.held, self.counted) = (id, self.held + shift.held, self.counted + shift.counted);
    }

    #[inline]
    fn tally(&self, rare: Option<&RareKeyTotals>, dims: usize) -> KeyTally {
        static NOTHING: RareKeyTotals = RareKeyTotals {
            sums: [0; FEW_SUMS],
            firing: FiringTally { sites: 0, floors: 0, records: 0 },
            large_floors: 0,
            many_sums: Vec::new(),
        };
        let rare = rare.unwrap_or(&NOTHING);
        KeyTally {
            id: self.id,
            sums: rare.sums(dims),
            has_rows: self.pushed > 0,
            floors: i128::from(self.floors) + rare.large_floors,
            is_lent: self.lent > 0,
            firing: rare.firing,
        }
    }
}
