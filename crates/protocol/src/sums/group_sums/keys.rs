//! Which key is in which slot of one table.

use safezone_rules::KeyRef;

use super::{Dictionary, PagedIntegers};

/// The keys of one table, as ids in a dictionary that may have other tables' keys too. A clone shares its pages.
#[derive(Clone, Debug, Default)]
pub struct GroupKeys {
    dictionary: Dictionary,
    id_by_slot: Links,
    slot_by_id: Links,
}

/// An array of optional indexes. Each is kept as its distance from its own place, plus one unless that is negative.
/// A table that takes every key deals its slots as the dictionary does its ids, and then a link takes one byte.
#[derive(Clone, Debug, Default)]
struct Links(PagedIntegers);

impl Links {
    #[inline]
    fn get(&self, from: usize) -> Option<usize> {
        let code = self.0.get(from);
        usize::try_from(from as i128 + code - i128::from(code > 0)).ok().filter(|_| code != 0)
    }

    fn set(&mut self, from: usize, to: Option<usize>) {
        self.0.set(from, to.map_or(0, |to| to as i128 - from as i128 + i128::from(to >= from)));
    }
}

impl GroupKeys {
    /// The key in a slot.
    #[inline]
    pub fn key(&self, slot: usize) -> Option<KeyRef<'_>> {
        self.dictionary.key(self.id(slot)?).map(KeyRef::new)
    }

    /// The id of the key in a slot.
    #[inline]
    pub fn id(&self, slot: usize) -> Option<usize> {
        self.id_by_slot.get(slot)
    }

    /// The slot of the key with these bytes.
    #[inline]
    pub fn find(&self, key: &[u8]) -> Option<usize> {
        self.slot_of_id(self.dictionary.find(key)?)
    }

    /// The slot of the key with this id.
    #[inline]
    pub fn slot_of_id(&self, id: usize) -> Option<usize> {
        self.slot_by_id.get(id)
    }

    /// Has the processor fetch what [`Self::slot_of_id`] will soon read.
    #[inline]
    pub fn prefetch(&self, id: usize) {
        self.slot_by_id.0.prefetch(id);
    }

    /// See [`Dictionary::intern_all`]. It gives no key a slot.
    pub fn intern_all(&mut self, keys: &[&[u8]]) -> Vec<usize> {
        self.dictionary.intern_all(keys)
    }

    /// Gives a free slot to a key that has none.
    pub fn put(&mut self, slot: usize, key: &[u8]) {
        let id = self.dictionary.intern(key);
        self.put_id(slot, id);
    }

    /// The same for a key that is in its dictionary.
    pub fn put_id(&mut self, slot: usize, id: usize) {
        self.id_by_slot.set(slot, Some(id));
        self.slot_by_id.set(id, Some(slot));
    }

    /// Frees a slot. Its key stays in the dictionary.
    pub fn free(&mut self, slot: usize) {
        self.id(slot).into_iter().for_each(|id| self.slot_by_id.set(id, None));
        self.id_by_slot.set(slot, None);
    }

    /// The dictionary that has its keys.
    pub fn dictionary(&self) -> &Dictionary {
        &self.dictionary
    }

    /// Goes on with another dictionary, which must have each of its keys under the same id.
    pub fn set_dictionary(&mut self, dictionary: &Dictionary) {
        self.dictionary.clone_from(dictionary);
    }

    /// Goes on with another dictionary, to which it adds the keys of the slots below `end`.
    pub fn move_to(&mut self, dictionary: &mut Dictionary, end: usize) {
        let old = std::mem::take(self);
        for (slot, id, key) in (0..end).filter_map(|slot| Some((slot, old.id(slot)?, old.key(slot)?))) {
            // Dictionaries that were one until lately agree on nearly every id.
            let is_same = dictionary.key(id) == Some(key.as_bytes());
            self.put_id(slot, if is_same { id } else { dictionary.intern(key.as_bytes()) });
        }
        self.set_dictionary(dictionary);
    }

    /// Whether each slot has the same key as in another.
    pub fn is_like(&self, other: &Self) -> bool {
        let mut is_like = true;
        self.may_differ(other, |slot| is_like &= self.key(slot) == other.key(slot));
        is_like
    }

    /// Visits each slot that has one key here, and another or none there, or the other way round. It may visit others too.
    pub(super) fn may_differ(&self, other: &Self, mut visit: impl FnMut(usize)) {
        self.id_by_slot.0.differences(&other.id_by_slot.0, &mut visit);
        // A slot with an id that the other dictionary lacks has been visited.
        let end = other.dictionary.end();
        let ids = self.dictionary.differences(&other.dictionary).take_while(|&id| id < end);
        ids.filter_map(|id| self.slot_of_id(id)).for_each(visit);
    }

    pub(super) fn held_bytes(&self) -> usize {
        self.dictionary.held_bytes() + self.id_by_slot.0.held_bytes() + self.slot_by_id.0.held_bytes()
    }
}
