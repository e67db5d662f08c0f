//! One keyed rule's sums at one site and one tick, for each group.
//!
//! A site's window keeps its keys and sums in pages, and copies a page only to change it. So a table is sealed by sharing
//! those, and two tables are compared by looking only at the pages that they do not share.

mod dictionary;
mod filter;
mod integers;
mod keys;
mod paged;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use fixedbitset::FixedBitSet;
use safezone_rules::{GroupKey, KeyRef};
use smallvec::SmallVec;

pub use self::dictionary::Dictionary;
pub use self::filter::{KeyBits, KeyFilter};
pub use self::integers::Integers;
pub use self::keys::GroupKeys;
pub use self::paged::PagedIntegers;
use crate::{KeySet, Tick};

/// An immutable table of groups and their sums over the window.
///
/// A key keeps its slot for as long as it is in one table after another, so users can keep arrays by slot. Once a
/// key has left, another may take its slot, and slots are dealt afresh after [`Filling`](crate::Caveat::Filling).
#[derive(Clone, Debug, Default)]
pub struct GroupSums {
    keys: Arc<GroupKeys>,
    /// The slots whose keys are in this table.
    present: Arc<FixedBitSet>,
    /// For each sum of a row, its value in each slot.
    columns: Vec<Arc<PagedIntegers>>,
    turned_away: KeySet,
    /// The keys that were turned away when that set was full.
    unlisted: Vec<KeyFilter>,
    /// The keys that have had room since they were named, and the tick that it must be for one to lack nothing.
    reserve: (Arc<Reserve>, Tick),
    /// For each slot, the tick since which its key has been in the table, if that is known.
    arrivals: Arc<PagedIntegers>,
}

/// One group's sums.
pub type Row = SmallVec<[i128; 4]>;

/// For each key that has lost no record since it was named, the first tick whose window lacks none from before that.
pub type Reserve = hashbrown::HashMap<GroupKey, Tick, foldhash::fast::FixedState>;

/// When a key came, and its slot.
pub(crate) type Seniority = (Tick, usize);

impl GroupSums {
    /// A table of the slots that are `present`, each of which has a key. It has a column for each sum of a row.
    pub fn new(
        keys: GroupKeys,
        present: FixedBitSet,
        columns: impl IntoIterator<Item = PagedIntegers>,
    ) -> Self {
        let columns = columns.into_iter().map(Arc::new).collect();
        Self { keys: keys.into(), present: present.into(), columns, ..Self::default() }
    }

    /// The same keys, with only the sums at these places of a row.
    pub fn project(&self, places: &[usize]) -> Self {
        Self {
            columns: places.iter().map(|&place| Arc::clone(&self.columns[place])).collect(),
            ..self.clone()
        }
    }

    /// The same table, with another of its sums.
    pub fn with_column(mut self, place: usize, column: PagedIntegers) -> Self {
        self.columns[place] = column.into();
        self
    }

    /// The same table without the groups in these slots, which it then has had no room for.
    pub fn without(mut self, slots: &[usize]) -> Self {
        let keys = || slots.iter().filter_map(|slot| Some(self.key(*slot)?.as_bytes()));
        let voids_reserve = keys().any(|key| self.reserve.0.get(key).is_some());
        let listed =
            KeySet::union([&self.turned_away, &KeySet::of(keys().take(KeySet::MAX_KEYS).map(KeySet::hash))]);
        if slots.len() <= KeySet::MAX_KEYS && listed.hashes().is_some() {
            self.turned_away = listed;
        } else {
            let filter_of = |some: &[&[u8]]| {
                let mut filter = KeyFilter::default();
                some.iter().for_each(|key| _ = filter.insert(KeyBits::of(key)));
                filter
            };
            let filters = Vec::from_iter(Vec::from_iter(keys()).chunks(KeyFilter::CAPACITY).map(filter_of));
            self.unlisted.extend(filters);
        }
        slots.iter().for_each(|slot| Arc::make_mut(&mut self.present).remove(*slot));
        if voids_reserve { Self { reserve: Default::default(), ..self } } else { self }
    }

    /// The slots whose keys another table does not have there.
    pub fn new_since(&self, earlier: &Self) -> Vec<usize> {
        self.present.difference(&self.kept_since(earlier)).collect()
    }

    /// The same table, which knows the keys that it has had no room for.
    pub fn with_turned_away(self, turned_away: KeySet) -> Self {
        Self { turned_away, ..self }
    }

    /// The same table, which has had no room for these keys either.
    pub fn with_unlisted(self, unlisted: Vec<KeyFilter>) -> Self {
        Self { unlisted, ..self }
    }

    /// The same table, which has kept room for these keys, and holds their records from `tick` on.
    pub fn with_reserve(self, reserve: Arc<Reserve>, tick: Tick) -> Self {
        Self { reserve: (reserve, tick), ..self }
    }

    /// The same table, which knows for each slot the tick since which its key has been there.
    pub fn with_arrivals(self, arrivals: PagedIntegers) -> Self {
        Self { arrivals: arrivals.into(), ..self }
    }

    /// A rank that is lower for the keys that came before a flood than for the flood's, and highest for one that has no slot.
    pub fn seniority(&self, slot: Option<usize>) -> Seniority {
        slot.map_or((Tick(u64::MAX), 0), |slot| (self.arrivals.tick(slot), slot))
    }

    /// The keys that it may lack, besides those that are too long, while its rule has
    /// [`TooManyGroups`](crate::Caveat::TooManyGroups). A key that it has is exact, whether or not it is among them.
    pub fn turned_away(&self) -> &KeySet {
        static ALL: KeySet = KeySet::ALL;
        if self.unlisted.is_empty() { &self.turned_away } else { &ALL }
    }

    /// The same question of one key that it does not have. If not, the key's sums are zero. This tells keys apart in a
    /// flood for which [`Self::turned_away`] stands for every key.
    pub fn may_lack(&self, key: &[u8]) -> bool {
        let (reserve, tick) = &self.reserve;
        if reserve.get(key).is_some_and(|whole_from| whole_from <= tick) {
            return false;
        }
        let bits = KeyBits::of(key);
        self.turned_away.contains(key) || self.unlisted.iter().any(|filter| filter.contains(bits))
    }

    /// A table of these distinct keys, with slots in their order.
    pub fn from_rows<Sums: AsRef<[i128]>>(
        dims: usize,
        rows: impl IntoIterator<Item = (GroupKey, Sums)>,
    ) -> Self {
        let (mut keys, mut present): (GroupKeys, FixedBitSet) = Default::default();
        let mut columns = vec![PagedIntegers::default(); dims];
        for (slot, (key, row)) in rows.into_iter().enumerate() {
            assert_eq!(row.as_ref().len(), dims, "every key has a whole row");
            keys.put(slot, key.as_bytes());
            present.grow_and_insert(slot);
            columns.iter_mut().zip(row.as_ref()).for_each(|(column, &sum)| column.set(slot, sum));
        }
        Self::new(keys, present, columns)
    }

    /// Each group's slot, key and sums, in the order of the slots.
    pub fn iter(&self) -> impl Iterator<Item = (usize, KeyRef<'_>, Row)> {
        self.rows().filter_map(|(slot, sums)| Some((slot, self.keys.key(slot)?, sums)))
    }

    /// The same without the keys, which is faster.
    pub fn rows(&self) -> impl Iterator<Item = (usize, Row)> {
        self.present.ones().map(|slot| (slot, self.read_row(slot)))
    }

    /// The slots for which [`Self::at`] gives anything else than it does in another table, in order.
    pub fn changed_since(&self, earlier: &Self) -> Vec<usize> {
        self.changed_among(self.kept_since(earlier), earlier)
    }

    /// The same, given the slots that are [kept](Self::kept_since).
    pub(crate) fn changed_among(&self, mut same: FixedBitSet, earlier: &Self) -> Vec<usize> {
        if self.columns.len() != earlier.columns.len() {
            same.clear();
        }
        for (ours, theirs) in self.columns.iter().zip(&earlier.columns) {
            ours.unequal_blocks(theirs, |block, unequal| {
                same.as_mut_slice().get_mut(block).into_iter().for_each(|bits| *bits &= !unequal);
            });
        }
        let mut changed = &*self.present | &*earlier.present;
        changed.difference_with(&same);
        let mut slots = Vec::with_capacity(changed.count_ones(..));
        slots.extend(changed.ones());
        slots
    }

    /// The slots that have a group.
    pub(crate) fn present(&self) -> &FixedBitSet {
        &self.present
    }

    /// For each sum of a row, its value in each slot.
    pub(crate) fn columns(&self) -> &[Arc<PagedIntegers>] {
        &self.columns
    }

    /// The slots that have the same key as in another table.
    pub(crate) fn kept_since(&self, earlier: &Self) -> FixedBitSet {
        let mut kept = &*self.present & &*earlier.present;
        if !kept.is_clear() {
            self.keys.may_differ(&earlier.keys, |slot| {
                if kept.contains(slot) && self.keys.key(slot) != earlier.keys.key(slot) {
                    kept.remove(slot);
                }
            });
        }
        kept
    }

    /// Its keys, and perhaps some that are not in it.
    pub(crate) fn keys(&self) -> &GroupKeys {
        &self.keys
    }

    /// The slot of the group whose key has this id in the dictionary, if it is in the table.
    pub(crate) fn slot_of_id(&self, id: usize) -> Option<usize> {
        self.keys.slot_of_id(id).filter(|&slot| self.present.contains(slot))
    }

    /// A group's sums, if it is in the table.
    pub fn get(&self, key: &GroupKey) -> Option<Row> {
        self.slot_of(key).map(|slot| self.read_row(slot))
    }

    /// A group's slot, if it is in the table.
    pub fn slot_of(&self, key: &GroupKey) -> Option<usize> {
        self.find(key.as_bytes())
    }

    /// The slot of the group whose key has these bytes, if it is in the table.
    pub fn find(&self, key: &[u8]) -> Option<usize> {
        self.keys.find(key).filter(|&slot| self.present.contains(slot))
    }

    /// The group in a slot, if there is one.
    #[inline]
    pub fn at(&self, slot: usize) -> Option<(KeyRef<'_>, Row)> {
        self.key(slot).map(|key| (key, self.read_row(slot)))
    }

    /// The key of the group in a slot, if there is one.
    #[inline]
    pub fn key(&self, slot: usize) -> Option<KeyRef<'_>> {
        self.present.contains(slot).then(|| self.keys.key(slot))?
    }

    /// The sums of the group in a slot, if there is one.
    #[inline]
    pub fn row(&self, slot: usize) -> Option<Row> {
        self.present.contains(slot).then(|| self.read_row(slot))
    }

    /// How many groups it has. They are counted, 64 at a step.
    pub fn len(&self) -> usize {
        self.present.count_ones(..)
    }

    /// Whether it has no group.
    pub fn is_empty(&self) -> bool {
        self.present.is_clear()
    }

    /// Every slot is below this.
    pub fn slots(&self) -> usize {
        self.present.len()
    }

    /// The memory that it keeps alive, whether or not other tables share that.
    pub fn held_bytes(&self) -> usize {
        let sums: usize = self.columns.iter().map(|column| column.held_bytes()).sum();
        self.keys.held_bytes() + sums + self.arrivals.held_bytes() + self.slots() / 8
    }

    #[inline(always)]
    fn read_row(&self, slot: usize) -> Row {
        match &self.columns[..] {
            // Most rules have two sums, and a row that is built in place is several times faster.
            [first, second] => Row::from_buf_and_len([first.get(slot), second.get(slot), 0, 0], 2),
            columns => columns.iter().map(|column| column.get(slot)).collect(),
        }
    }
}
