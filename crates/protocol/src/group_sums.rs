//! One keyed rule's sums at one site and one tick, for each group.

use std::hash::BuildHasher;
use std::sync::Arc;

use hashbrown::HashTable;
use safezone_rules::GroupKey;

use crate::{KeySet, Tick};

/// An immutable table of groups and their sums over the window.
///
/// A key keeps its slot for as long as it is in one table after another, so users can keep arrays by slot. Once a
/// key has left, another may take its slot, and slots are dealt afresh after [`Filling`](crate::Caveat::Filling).
#[derive(Clone, Debug, Default)]
pub struct GroupSums {
    slots: Arc<GroupSlots>,
    /// For each slot, whether its key is in this table.
    present: Vec<bool>,
    dims: usize,
    /// A row of `dims` sums for each slot.
    sums: Vec<i128>,
    turned_away: KeySet,
    /// For each slot, the tick since which its key has been in the table, if that is known.
    arrivals: Arc<Vec<Tick>>,
}

/// When a key came, and its slot.
pub(crate) type Seniority = (Tick, usize);

/// Gives keys small numbers. Successive tables share one of these until a key comes or goes.
#[derive(Clone, Debug, Default)]
pub struct GroupSlots {
    keys: Vec<Option<GroupKey>>,
    /// The slots that have no key, with the lowest last.
    free: Vec<usize>,
    index: HashTable<usize>,
    /// Keys come from outside, so the hash has a random seed. Nothing iterates over `index`, so no output shows it.
    hasher: foldhash::fast::RandomState,
}

impl GroupSums {
    /// A table of the slots that are `present`. `sums` has a row of `dims` for every slot.
    pub fn new(slots: Arc<GroupSlots>, present: Vec<bool>, dims: usize, sums: Vec<i128>) -> Self {
        assert!(present.len() == slots.end() && sums.len() == slots.end() * dims, "every slot has a row");
        Self { slots, present, dims, sums, turned_away: KeySet::ALL, arrivals: Arc::default() }
    }

    /// The same table, which knows the keys that it has had no room for.
    pub fn with_turned_away(self, turned_away: KeySet) -> Self {
        Self { turned_away, ..self }
    }

    /// The same table, which knows for each slot since when its key has been there.
    pub fn with_arrivals(self, arrivals: Arc<Vec<Tick>>) -> Self {
        Self { arrivals, ..self }
    }

    /// A rank that is lower for the keys that came before a flood than for the flood's, and highest for one that has no slot.
    pub fn seniority(&self, slot: Option<usize>) -> Seniority {
        slot.map_or((Tick(u64::MAX), 0), |slot| (self.arrivals.get(slot).copied().unwrap_or_default(), slot))
    }

    /// The keys that it may lack, besides those that are too long, while its rule has
    /// [`TooManyGroups`](crate::Caveat::TooManyGroups).
    pub fn turned_away(&self) -> &KeySet {
        &self.turned_away
    }

    /// A table of these distinct keys, with slots in their order.
    pub fn from_rows<Row: AsRef<[i128]>>(
        dims: usize,
        rows: impl IntoIterator<Item = (GroupKey, Row)>,
    ) -> Self {
        let (mut slots, mut sums) = (GroupSlots::default(), Vec::new());
        for (key, row) in rows {
            slots.insert(key);
            sums.extend_from_slice(row.as_ref());
        }
        let present = vec![true; slots.end()];
        Self::new(Arc::new(slots), present, dims, sums)
    }

    /// Each group's slot, key and sums, in the order of the slots.
    pub fn iter(&self) -> impl Iterator<Item = (usize, &GroupKey, &[i128])> {
        (0..self.slots()).filter_map(|slot| self.at(slot).map(|(key, sums)| (slot, key, sums)))
    }

    /// A group's sums, if it is in the table.
    pub fn get(&self, key: &GroupKey) -> Option<&[i128]> {
        self.slot_of(key).map(|slot| self.row(slot))
    }

    /// A group's slot, if it is in the table.
    pub fn slot_of(&self, key: &GroupKey) -> Option<usize> {
        self.slots.find(key.as_bytes()).filter(|&slot| self.present[slot])
    }

    /// The group in a slot, if there is one.
    #[inline]
    pub fn at(&self, slot: usize) -> Option<(&GroupKey, &[i128])> {
        self.slots.key(slot).filter(|_| self.present[slot]).map(|key| (key, self.row(slot)))
    }

    /// Every slot is below this.
    pub fn slots(&self) -> usize {
        self.present.len()
    }

    #[inline]
    fn row(&self, slot: usize) -> &[i128] {
        &self.sums[slot * self.dims..][..self.dims]
    }
}

impl GroupSlots {
    /// The slot of the key with these bytes.
    #[inline]
    pub fn find(&self, key: &[u8]) -> Option<usize> {
        self.index
            .find(self.hasher.hash_one(key), |&slot| {
                self.key(slot).is_some_and(|known| known.as_bytes() == key)
            })
            .copied()
    }

    /// The key in a slot.
    #[inline]
    pub fn key(&self, slot: usize) -> Option<&GroupKey> {
        self.keys.get(slot)?.as_ref()
    }

    /// How many slots have a key.
    pub fn occupied(&self) -> usize {
        self.index.len()
    }

    /// Every slot is below this.
    pub fn end(&self) -> usize {
        self.keys.len()
    }

    /// Gives the lowest free slot to a key that has none.
    pub fn insert(&mut self, key: GroupKey) -> usize {
        let Self { keys, free, index, hasher } = self;
        let (slot, hash) = (free.pop().unwrap_or(keys.len()), hasher.hash_one(&key));
        keys.resize(keys.len().max(slot + 1), None);
        keys[slot] = Some(key);
        index.insert_unique(hash, slot, |&slot| keys[slot].as_ref().map_or(0, |key| hasher.hash_one(key)));
        slot
    }

    /// Frees these slots.
    pub fn remove(&mut self, slots: &[usize]) {
        for &slot in slots {
            let Some(key) = self.keys[slot].take() else { continue };
            if let Ok(entry) = self.index.find_entry(self.hasher.hash_one(&key), |&other| other == slot) {
                entry.remove();
            }
            self.free.push(slot);
        }
        if !slots.is_empty() {
            self.free.sort_by(|a, b| b.cmp(a));
        }
    }

    /// Slots that hold exactly these keys, which are distinct. Free slots at the end are left out.
    pub fn of(mut keys: Vec<Option<GroupKey>>) -> Self {
        while keys.pop_if(|key| key.is_none()).is_some() {}
        keys.shrink_to_fit();
        let (mut index, hasher) = (HashTable::new(), foldhash::fast::RandomState::default());
        let hash = |&slot: &usize| keys[slot].as_ref().map_or(0, |key| hasher.hash_one(key));
        let (occupied, free): (Vec<_>, _) = (0..keys.len()).rev().partition(|&slot| keys[slot].is_some());
        index.reserve(occupied.len(), hash);
        for slot in occupied {
            index.insert_unique(hash(&slot), slot, hash);
        }
        Self { keys, free, index, hasher }
    }
}
