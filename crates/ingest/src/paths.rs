//! Where in a record the declared fields are.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Index;

use crate::slot::Slot;

/// A place in a record that is some field's path, or on the way to one.
#[derive(Debug, Default)]
pub(crate) struct Place {
    /// The columns that take the value found here.
    pub slots: Vec<usize>,
    /// If fields lie under it, its number among the places of which that is so.
    pub parent: Option<usize>,
    /// The keys that lead further, and to which place.
    keys: Vec<(Box<[u8]>, PlaceId)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct PlaceId(usize);

impl Place {
    pub fn leads_further(&self) -> bool {
        !self.keys.is_empty()
    }

    /// Where `key` leads from an object that is here, if anywhere that matters.
    #[inline]
    pub fn follow(&self, key: &[u8]) -> Option<PlaceId> {
        let is_key = |known: &[u8]| known.len() == key.len() && known.last() == key.last() && known == key;
        self.keys.iter().find(|(known, _)| is_key(known)).map(|&(_, place)| place)
    }

    pub fn next_keys(&self) -> impl Iterator<Item = &[u8]> {
        self.keys.iter().map(|(key, _)| &**key)
    }
}

/// Every declared path. `a.b` is found both in `{"a": {"b": 1}}` and in `{"a.b": 1}`.
#[derive(Debug)]
pub(crate) struct Paths {
    places: Vec<Place>,
}

impl Paths {
    pub const ROOT: PlaceId = PlaceId(0);

    pub fn new(slots: &[Slot]) -> Self {
        let all: BTreeSet<&str> =
            slots.iter().flat_map(|slot| ancestors(slot.path()).chain([slot.path()])).collect();
        let numbers: BTreeMap<&str, usize> = all.into_iter().zip(1..).collect();
        let mut places: Vec<Place> = (0..=numbers.len()).map(|_| Place::default()).collect();
        for (&path, &number) in &numbers {
            places[0].keys.push((path.as_bytes().into(), PlaceId(number)));
            for ancestor in ancestors(path) {
                places[numbers[ancestor]]
                    .keys
                    .push((path.as_bytes()[ancestor.len() + 1..].into(), PlaceId(number)));
            }
        }
        for (index, slot) in slots.iter().enumerate() {
            places[numbers[slot.path()]].slots.push(index);
        }
        let parents = places.iter_mut().filter(|place| place.leads_further());
        parents.enumerate().for_each(|(number, place)| place.parent = Some(number));
        Self { places }
    }

    /// The record itself.
    pub fn root(&self) -> &Place {
        &self[Self::ROOT]
    }

    /// Where `key` leads from an object at `from`, if anywhere that matters.
    #[inline]
    pub fn follow(&self, from: &Place, key: &[u8]) -> Option<&Place> {
        from.follow(key).map(|place| &self[place])
    }
}

impl Index<PlaceId> for Paths {
    type Output = Place;

    #[inline]
    fn index(&self, place: PlaceId) -> &Place {
        &self.places[place.0]
    }
}

/// `a` and `a.b`, for `a.b.c`.
fn ancestors(path: &str) -> impl Iterator<Item = &str> {
    path.match_indices('.').map(|(dot, _)| &path[..dot])
}
