//! Running totals of the statements about one bucket. Whole numbers add up exactly, so they never drift.

use std::slice::from_ref;

use prefetch_index::prefetch_index;
use smallvec::{SmallVec, smallvec};

use super::super::panel::SiteRole;
use super::super::proof::{FiringTally, KeyTally};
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
    fn of(self, number: impl Into<i128>) -> i128 {
        number.into().wrapping_mul(self.counted.into())
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Totals {
    /// The keys whose ids some site gives, on the panel or not.
    keys: SmallVec<[KeyTotals; 1]>,
    pub unnamed_debt: i128,
    /// The shares of the sites that push rows, and would otherwise have floors.
    pub unused_share: u64,
}

/// Each count is of statements.
#[derive(Clone, Debug, Default)]
struct KeyTotals {
    id: KeyId,
    held: i32,
    counted: i32,
    lent: i32,
    pushed: i32,
    floors: i128,
    /// Most keys only ever have debts.
    rare: Option<Box<Rare>>,
}

#[derive(Clone, Debug)]
struct Rare {
    sums: SmallVec<[i128; 2]>,
    firing: FiringTally,
}

impl Rare {
    fn new(dims: usize) -> Self {
        Self { sums: smallvec![0; dims], firing: FiringTally::default() }
    }
}

impl KeyTotals {
    fn rare(&mut self, dims: usize) -> &mut Rare {
        self.rare.get_or_insert_with(|| Box::new(Rare::new(dims)))
    }
}

impl Totals {
    #[inline]
    pub fn shift(&mut self, statement: &Statement, shift: Shift, dims: usize) {
        match *statement {
            Statement::Owes { key: None, floor } => self.unnamed_debt += shift.of(floor),
            Statement::Owes { key: Some(id), floor } => {
                self.shift_key(id, shift, |key| key.floors += shift.of(floor));
            }
            Statement::Lends { key, floor } => self.shift_key(key, shift, |key| {
                key.floors += shift.of(floor);
                key.lent += shift.counted;
            }),
            Statement::Fires { key, floor, records } => self.shift_key(key, shift, |key| {
                let firing = &mut key.rare(dims).firing;
                firing.sites = firing.sites.wrapping_add_signed(shift.counted as isize);
                firing.floors += shift.of(floor);
                firing.records += shift.of(records);
            }),
            Statement::Pushes(ref rows) => {
                self.unused_share = self.unused_share.wrapping_add_signed(shift.share);
                for (id, sums) in rows.iter(dims) {
                    self.shift_key(id, shift, |key| {
                        key.pushed += shift.counted;
                        for (total, sum) in key.rare(dims).sums.iter_mut().zip(&sums) {
                            *total = total.wrapping_add(shift.of(*sum));
                        }
                    });
                }
            }
        }
    }

    #[inline]
    fn shift_key(&mut self, id: KeyId, shift: Shift, change: impl FnOnce(&mut KeyTotals)) {
        let place = self.keys.iter().position(|key| key.id == id).unwrap_or_else(|| {
            self.keys.push(KeyTotals { id, ..KeyTotals::default() });
            self.keys.len() - 1
        });
        let key = &mut self.keys[place];
        (key.held, key.counted) = (key.held + shift.held, key.counted + shift.counted);
        change(key);
        if key.held == 0 {
            self.keys.remove(place);
        }
    }

    /// Has the processor fetch the sums of its first key.
    #[inline]
    pub fn prefetch(&self) {
        if let Some(rare) = self.keys.first().and_then(|key| key.rare.as_ref()) {
            prefetch_index(from_ref(&rare.sums), 0);
            prefetch_index(from_ref(&rare.sums), 1);
        }
    }

    pub fn ids(&self) -> impl Iterator<Item = KeyId> {
        self.keys.iter().map(|key| key.id)
    }

    /// Those of the keys that the panel speaks of.
    #[inline]
    pub fn keys(&self, dims: usize) -> SmallVec<[KeyTally; 1]> {
        let mut keys = SmallVec::new();
        for key in self.keys.iter().filter(|key| key.counted > 0) {
            let Rare { sums, firing } = key.rare.as_deref().cloned().unwrap_or_else(|| Rare::new(dims));
            let (has_rows, is_lent) = (key.pushed > 0, key.lent > 0);
            keys.push(KeyTally { id: key.id, sums, has_rows, floors: key.floors, is_lent, firing });
        }
        keys
    }
}
