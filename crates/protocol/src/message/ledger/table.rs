//! Hash tables by bucket, for whatever holds millions of statements.
//!
//! Nearly every search of such a table misses the cache. Here it misses once, and that line can be fetched ahead, so that
//! the misses of many searches overlap. General hash tables miss twice, and cannot fetch ahead.

use std::num::NonZeroU32;

use prefetch_index::prefetch_index;
use serde::{Deserialize, Serialize};

use super::statement::Bucket;

/// How many items fit in the block of memory that so many take. Allocators have four sizes of block to each power of 2.
pub(crate) fn room_for<T>(items: usize) -> usize {
    let bytes = items * size_of::<T>();
    bytes.next_multiple_of((bytes.next_power_of_two() / 8).max(16)) / size_of::<T>()
}

/// Has the processor fetch all of these.
#[inline]
pub(crate) fn prefetch_all<T>(items: &[T]) {
    (0..items.len()).step_by((64 / size_of::<T>()).max(1)).for_each(|at| prefetch_index(items, at));
}

/// Each item is at its home or after it, with no empty slot between. From about half to four fifths of the slots are taken.
///
/// Every `key` must give an item's bucket.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Table<T> {
    slots: Box<[Option<T>]>,
    len: usize,
}

impl<T> Default for Table<T> {
    fn default() -> Self {
        Self { slots: Box::default(), len: 0 }
    }
}

impl<T> Table<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    /// In no order.
    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.slots.iter().flatten()
    }

    /// It goes by the size too, or else the items of a large table would crowd together as they were copied to a small one.
    #[inline]
    #[expect(clippy::cast_possible_truncation, reason = "it is below the length")]
    fn home(&self, bucket: Bucket) -> usize {
        const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;
        let size = self.slots.len() as u64;
        let hash = (u64::from(bucket) ^ size.wrapping_mul(GOLDEN) >> 32).wrapping_mul(GOLDEN);
        ((u128::from(hash) * u128::from(size)) >> 64) as usize
    }

    #[inline]
    fn after(&self, slot: usize) -> usize {
        if slot + 1 == self.slots.len() { 0 } else { slot + 1 }
    }

    /// The slot that has a bucket's item, or would get it.
    #[inline]
    fn find(&self, bucket: Bucket, key: impl Fn(&T) -> Bucket) -> usize {
        let mut slot = self.home(bucket);
        while matches!(self.slots.get(slot), Some(Some(item)) if key(item) != bucket) {
            slot = self.after(slot);
        }
        slot
    }

    /// Has the processor fetch what a search for this bucket will read.
    #[inline]
    pub fn prefetch(&self, bucket: Bucket) {
        // An address that is not mapped would cost a walk through the page tables each time.
        if let Some(last) = self.slots.len().checked_sub(1) {
            let home = self.home(bucket);
            prefetch_index(&self.slots, home);
            prefetch_index(&self.slots, last.min(home + 4));
        }
    }

    #[inline(always)]
    pub fn get(&self, bucket: Bucket, key: impl Fn(&T) -> Bucket) -> Option<&T> {
        let mut slot = self.home(bucket);
        loop {
            match self.slots.get(slot)?.as_ref()? {
                item if key(item) == bucket => return Some(item),
                _ => slot = self.after(slot),
            }
        }
    }

    /// Gives the item that the bucket had.
    #[inline(always)]
    pub fn insert(&mut self, item: T, key: impl Fn(&T) -> Bucket) -> Option<T> {
        if 5 * (self.len + 1) > 4 * self.slots.len() {
            self.refit(&key);
        }
        let old = self.slots[self.find(key(&item), key)].replace(item);
        self.len += usize::from(old.is_none());
        old
    }

    #[inline]
    pub fn remove(&mut self, bucket: Bucket, key: impl Fn(&T) -> Bucket) -> Option<T> {
        let mut hole = self.find(bucket, &key);
        let old = self.slots.get_mut(hole)?.take()?;
        let mut slot = self.after(hole);
        while let Some(item) = &self.slots[slot] {
            if slot.wrapping_sub(self.home(key(item))) >= slot.wrapping_sub(hole) {
                self.slots.swap(std::mem::replace(&mut hole, slot), slot);
            }
            slot = self.after(slot);
        }
        self.len -= 1;
        if 4 + self.len < self.slots.len() * 7 / 16 {
            self.refit(&key);
        }
        Some(old)
    }

    #[cold]
    fn refit(&mut self, key: &impl Fn(&T) -> Bucket) {
        let empty =
            std::iter::repeat_with(|| None).take(room_for::<Option<T>>(4 + self.len * 3 / 2)).collect();
        for item in std::mem::replace(&mut self.slots, empty).into_iter().flatten() {
            let slot = self.find(key(&item), key);
            self.slots[slot] = Some(item);
        }
    }
}

/// A number below `u32::MAX` for each of some buckets.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Places(Table<(Bucket, NonZeroU32)>);

impl Places {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    #[inline]
    pub fn prefetch(&self, bucket: Bucket) {
        self.0.prefetch(bucket);
    }

    /// The same for any bucket.
    pub fn prefetch_all(&self) {
        prefetch_all(&self.0.slots);
    }

    /// In no order.
    pub fn iter(&self) -> impl Iterator<Item = (Bucket, u32)> {
        self.0.iter().map(|(bucket, place)| (*bucket, place.get() - 1))
    }

    #[inline(always)]
    pub fn get(&self, bucket: Bucket) -> Option<u32> {
        self.0.get(bucket, |it| it.0).map(|(_, place)| place.get() - 1)
    }

    #[inline]
    pub fn insert(&mut self, bucket: Bucket, place: u32) {
        self.0.insert((bucket, NonZeroU32::MIN.saturating_add(place)), |it| it.0);
    }

    #[inline]
    pub fn remove(&mut self, bucket: Bucket) {
        self.0.remove(bucket, |it| it.0);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_holds_what_a_map_does_as_it_grows_and_shrinks(deeds in vec((0..60_u32, prop::option::weighted(0.7, 0..9_u32)), 0..300)) {
            let (mut places, mut map) = (Places::default(), BTreeMap::new());
            for (bucket, place) in deeds.into_iter().chain((0..60).map(|bucket| (bucket, None))) {
                match place {
                    Some(place) => _ = (places.insert(bucket, place), map.insert(bucket, place)),
                    None => _ = (places.remove(bucket), map.remove(&bucket)),
                }
                prop_assert!((0..60).all(|bucket| places.get(bucket) == map.get(&bucket).copied()));
                prop_assert_eq!((places.len(), places.0.iter().count()), (map.len(), map.len()));
            }
        }
    }
}
