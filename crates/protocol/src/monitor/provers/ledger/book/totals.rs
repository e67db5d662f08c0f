//! Running totals of the statements about one bucket. Whole numbers add up exactly, so they never drift.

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
    /// Those that are small.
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
    shared: Option<Box<Shared>>,
}

const _: () = assert!(size_of::<Rare>() == 128);

/// What only a bucket with several keys has, or with a debt that names none.
#[derive(Clone, Debug, Default)]
struct Shared {
    unnamed_debt: i128,
    others: Vec<(KeyTotals, RareKeyTotals)>,
}

#[derive(Clone, Debug, Default)]
#[repr(C)]
struct RareKeyTotals {
    /// Those of the first few sums that are small.
    sums: [i64; FEW_SUMS],
    firing_floors: i128,
    firing_records: i128,
    firing_sites: i32,
    large: Option<Box<Large>>,
}

const FEW_SUMS: usize = 4;

/// The totals of the numbers that are not small, and of any further sums.
#[derive(Clone, Debug, Default)]
struct Large {
    floors: i128,
    sums: Vec<i128>,
}

/// A number, if those of all sites add up within 64 bits.
#[inline(always)]
fn small(number: i128) -> Option<i64> {
    i32::try_from(number).ok().map(i64::from)
}

impl RareKeyTotals {
    #[inline(always)]
    fn shift_sum(&mut self, dim: usize, sum: i128, shift: Shift) {
        match self.sums.get_mut(dim).zip(small(sum)) {
            Some((total, sum)) => *total += i64::from(shift.counted) * sum,
            None => self.shift_large_sum(dim, sum, shift),
        }
    }

    #[inline(never)]
    fn shift_large_sum(&mut self, dim: usize, sum: i128, shift: Shift) {
        let sums = &mut self.large.get_or_insert_default().sums;
        sums.resize(sums.len().max(dim + 1), 0);
        sums[dim] = sums[dim].wrapping_add(shift.of(sum));
    }

    #[inline]
    fn sums(&self, dims: usize) -> SmallVec<[i128; 2]> {
        let large = self.large.as_ref().map_or(&[][..], |large| &large.sums);
        let sum = |dim: usize| {
            let small = self.sums.get(dim).copied().unwrap_or(0);
            large.get(dim).copied().unwrap_or(0).wrapping_add(small.into())
        };
        if dims <= 2 {
            SmallVec::from_buf_and_len([sum(0), sum(1)], dims)
        } else {
            SmallVec::from_vec((0..dims).map(sum).collect())
        }
    }
}

impl Totals {
    #[inline(always)]
    pub fn shift(&mut self, statement: &Statement, shift: Shift, dims: usize) {
        match *statement {
            Statement::Owes { key: None, floor } => {
                self.rare(shift).shared.get_or_insert_default().unnamed_debt += shift.of(floor);
            }
            Statement::Owes { key: Some(id), floor } => self.shift_floor(id, floor, false, shift),
            Statement::Lends { key, floor } => self.shift_floor(key, floor, true, shift),
            Statement::Fires { key, floor, records } => self.shift_key(key, shift, |_, rare| {
                rare.firing_sites += shift.counted;
                rare.firing_floors += shift.of(floor);
                rare.firing_records += shift.of(records);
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
                            rows.each_sum(
                                nth,
                                dims,
                                #[inline(always)]
                                |dim, sum| rare.shift_sum(dim, sum, shift),
                            );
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
        let small = small(floor.into());
        let change = |key: &mut KeyTotals| {
            key.lent += i32::from(is_lent) * shift.counted;
            key.floors += i64::from(shift.counted) * small.unwrap_or(0);
        };
        if small.is_some() && self.has_first(id) {
            self.first.shift(id, shift);
            return change(&mut self.first);
        }
        self.shift_key(id, shift, |key, rare| {
            change(key);
            if small.is_none() {
                rare.large.get_or_insert_default().floors += shift.of(floor);
            }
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
        let Rare { held, first, shared, .. } = &mut **self.rare.get_or_insert_default();
        let (key, rare) = if is_first {
            (&mut self.first, first)
        } else {
            other_key(&mut shared.get_or_insert_default().others, id)
        };
        *held += shift.held;
        key.shift(id, shift);
        change(key, rare);
        if !is_first && let Some(shared) = shared {
            shared.others.retain(|(key, _)| key.held > 0);
        }
    }

    #[inline]
    fn shared(&self) -> Option<&Shared> {
        self.rare.as_ref()?.shared.as_deref()
    }

    #[inline]
    fn others(&self) -> &[(KeyTotals, RareKeyTotals)] {
        self.shared().map_or(&[], |shared| &shared.others)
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
        self.shared().map_or(0, |shared| shared.unnamed_debt)
    }

    /// The shares of the sites that push rows, and would otherwise have floors.
    pub fn unused_share(&self) -> u64 {
        self.rare.as_ref().map_or(0, |rare| rare.unused_share)
    }

    /// Whether no site says anything of the bucket.
    #[inline]
    pub fn is_blank(&self) -> bool {
        self.first.held == 0 && (self.rare.is_none() || self.is_untidy())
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

    /// Has the processor fetch what a row would change, or with `is_whole` all that a tally reads.
    #[inline(always)]
    pub fn prefetch(&self, is_whole: bool) {
        if let Some(rare) = &self.rare {
            prefetch_index(from_ref(&rare.held), 0);
            prefetch_index(from_ref(&rare.held), usize::from(is_whole) * 64 / size_of::<i32>());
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
            firing_floors: 0,
            firing_records: 0,
            firing_sites: 0,
            large: None,
        };
        let rare = rare.unwrap_or(&NOTHING);
        KeyTally {
            id: self.id,
            sums: rare.sums(dims),
            has_rows: self.pushed > 0,
            floors: i128::from(self.floors) + rare.large.as_ref().map_or(0, |large| large.floors),
            is_lent: self.lent > 0,
            firing: FiringTally {
                sites: rare.firing_sites.cast_unsigned() as usize,
                floors: rare.firing_floors,
                records: rare.firing_records,
            },
        }
    }
}
