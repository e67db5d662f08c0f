//! A table by group that many readers can hold as of some commit, while the next is taken in.
//!
//! It is a trie over the groups' digests, with short sorted leaves. A search compares numbers that lie side by side, and
//! reads no name. A tree in the order of the names would miss the cache several times at each of twenty levels.

use std::fmt;
use std::sync::Arc;

use super::OfGroup;
use crate::Group;

/// The bits of a hash that one level of the trie goes by.
const BITS: u32 = 4;
const CHILDREN: usize = 1 << BITS;
const LEVELS: u32 = u128::BITS / BITS;

/// A write copies its leaf if a reader still holds that, so leaves are short.
const LEAF_MAX: usize = 16;

/// One value for each group. A clone shares all of it, and a write copies only its own path.
///
/// The order is that of the hashes, which means nothing, but is the same in every map.
pub struct GroupMap<V> {
    root: Node<V>,
    len: usize,
}

type Entry<V> = (u128, V);

enum Node<V> {
    Empty,
    Leaf(Arc<Vec<Entry<V>>>),
    Branch(Arc<[Node<V>; CHILDREN]>),
}

fn child_at(hash: u128, level: u32) -> usize {
    usize::try_from(hash << (level * BITS) >> (u128::BITS - BITS)).expect("it has four bits")
}

/// The processor fetches a leaf ahead of a walk, and could not for a binary search.
fn search<V>(leaf: &[Entry<V>], hash: u128) -> Result<usize, usize> {
    let place = leaf.iter().filter(|(other, _)| *other < hash).count();
    if leaf.get(place).is_some_and(|(other, _)| *other == hash) { Ok(place) } else { Err(place) }
}

impl<V: OfGroup + Clone> GroupMap<V> {
    /// How many groups it has.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// A group's value.
    pub fn get(&self, group: &impl OfGroup) -> Option<&V> {
        let (hash, mut node, mut level) = (group.digest(), &self.root, 0);
        loop {
            match node {
                Node::Empty => return None,
                Node::Leaf(leaf) => return search(leaf, hash).ok().map(|place| &leaf[place].1),
                Node::Branch(children) => (node, level) = (&children[child_at(hash, level)], level + 1),
            }
        }
    }

    /// Sets the value of its group, and gives the one that it replaces.
    pub fn insert(&mut self, value: V) -> Option<V> {
        let old = self.root.insert(value.digest(), 0, value);
        self.len += usize::from(old.is_none());
        old
    }

    /// Takes a group's value out.
    pub fn remove(&mut self, group: &impl OfGroup) -> Option<V> {
        let old = self.root.remove(group.digest(), 0);
        self.len -= usize::from(old.is_some());
        old
    }

    /// Takes in values, of which each group's last counts. One that `is_removal` takes its group out.
    ///
    /// `count` is given 1 with each value that comes, and -1 with each that goes. They go in in the map's own order, so
    /// that a million of them walk through its memory once.
    pub fn apply(
        &mut self,
        values: Vec<V>,
        is_removal: impl Fn(&V) -> bool,
        mut count: impl FnMut(&V, isize),
    ) {
        let mut entries = Vec::from_iter(values.into_iter().map(|value| (value.digest(), value)));
        entries.sort_by_key(|(hash, _)| *hash);
        let mut entries = entries.into_iter().peekable();
        while let Some((hash, value)) = entries.next() {
            let old = if entries.peek().is_some_and(|(next, _)| *next == hash) {
                continue;
            } else if is_removal(&value) {
                self.root.remove(hash, 0)
            } else {
                count(&value, 1);
                self.len += 1;
                self.root.insert(hash, 0, value)
            };
            if let Some(old) = old {
                count(&old, -1);
                self.len -= 1;
            }
        }
    }

    /// Drops the values that fail a test.
    pub fn retain(&mut self, mut stays: impl FnMut(&V) -> bool) {
        let mut counted = |value: &V| {
            let stays = stays(value);
            self.len -= usize::from(!stays);
            stays
        };
        if let Some(rest) = self.root.retained(&mut counted) {
            self.root = rest;
        }
    }

    /// Whether it has the group of each of the other's values that `counts`.
    pub fn covers<W: OfGroup + Clone>(&self, other: &GroupMap<W>, counts: impl Fn(&W) -> bool) -> bool {
        let mut own = self.entries_from(&Group::default());
        let mut wanted = other.entries_from(&Group::default()).filter(|(_, value)| counts(value));
        wanted.all(|(hash, _)| own.any(|(own, _)| own == hash))
    }

    /// All values.
    pub fn iter(&self) -> impl Iterator<Item = &V> + use<'_, V> {
        self.from(&Group::default())
    }

    /// Those from the place of `first` on, whether or not the map has that. The empty group comes before all others.
    pub fn from(&self, first: &Group) -> impl Iterator<Item = &V> + use<'_, V> {
        self.entries_from(first).map(|(_, value)| value)
    }

    fn entries_from(&self, first: &Group) -> impl Iterator<Item = &Entry<V>> + use<'_, V> {
        let (hash, mut node, mut above) = (first.digest(), &self.root, Vec::new());
        for level in 0..LEVELS {
            let Node::Branch(children) = node else { break };
            let place = child_at(hash, level);
            above.push(children[place + 1..].iter());
            node = &children[place];
        }
        let mut entries = match node {
            Node::Leaf(leaf) => leaf[search(leaf, hash).unwrap_or_else(|place| place)..].iter(),
            _ => [].iter(),
        };
        std::iter::from_fn(move || {
            loop {
                if let Some(entry) = entries.next() {
                    return Some(entry);
                }
                match above.last_mut()?.next() {
                    Some(Node::Empty) => {}
                    Some(Node::Leaf(leaf)) => entries = leaf.iter(),
                    Some(Node::Branch(children)) => above.push(children.iter()),
                    None => _ = above.pop(),
                }
            }
        })
    }
}

impl<V: OfGroup + Clone> Node<V> {
    fn insert(&mut self, hash: u128, level: u32, value: V) -> Option<V> {
        let leaf = match self {
            Self::Empty => {
                *self = Self::Leaf(Arc::new(vec![(hash, value)]));
                return None;
            }
            Self::Leaf(leaf) => Arc::make_mut(leaf),
            Self::Branch(children) => {
                return Arc::make_mut(children)[child_at(hash, level)].insert(hash, level + 1, value);
            }
        };
        match search(leaf, hash) {
            Ok(place) => return Some(std::mem::replace(&mut leaf[place].1, value)),
            Err(place) => leaf.insert(place, (hash, value)),
        }
        if leaf.len() > LEAF_MAX {
            let children = std::array::from_fn(|child| {
                match leaf.partition_point(|(hash, _)| child_at(*hash, level) == child) {
                    0 => Self::Empty,
                    count => Self::Leaf(Arc::new(leaf.drain(..count).collect())),
                }
            });
            *self = Self::Branch(Arc::new(children));
        }
        None
    }

    fn remove(&mut self, hash: u128, level: u32) -> Option<V> {
        let (old, is_empty) = match self {
            Self::Empty => return None,
            Self::Leaf(leaf) => {
                let place = search(leaf, hash).ok()?;
                (Arc::make_mut(leaf).remove(place).1, leaf.is_empty())
            }
            Self::Branch(children) => {
                let old = Arc::make_mut(children)[child_at(hash, level)].remove(hash, level + 1)?;
                (old, children.iter().all(Self::is_empty))
            }
        };
        if is_empty {
            *self = Self::Empty;
        }
        Some(old)
    }

    /// What is left of it, unless all of its values stay.
    fn retained(&self, stays: &mut impl FnMut(&V) -> bool) -> Option<Self> {
        match self {
            Self::Empty => None,
            Self::Leaf(leaf) => {
                let first = leaf.iter().position(|(_, value)| !stays(value))?;
                let later = leaf[first + 1..].iter().filter(|(_, value)| stays(value));
                let rest = Vec::from_iter(leaf[..first].iter().chain(later).cloned());
                Some(if rest.is_empty() { Self::Empty } else { Self::Leaf(Arc::new(rest)) })
            }
            Self::Branch(children) => {
                let mut rests = children.each_ref().map(|child| child.retained(stays));
                rests.iter().find(|rest| rest.is_some())?;
                let rest: [Self; CHILDREN] =
                    std::array::from_fn(|nth| rests[nth].take().unwrap_or_else(|| children[nth].clone()));
                Some(if rest.iter().all(Self::is_empty) { Self::Empty } else { Self::Branch(Arc::new(rest)) })
            }
        }
    }

    fn is_empty(&self) -> bool {
        matches!(self, Self::Empty)
    }
}

impl<V> Clone for Node<V> {
    fn clone(&self) -> Self {
        match self {
            Self::Empty => Self::Empty,
            Self::Leaf(leaf) => Self::Leaf(leaf.clone()),
            Self::Branch(children) => Self::Branch(children.clone()),
        }
    }
}

impl<V> Clone for GroupMap<V> {
    fn clone(&self) -> Self {
        Self { root: self.root.clone(), len: self.len }
    }
}

impl<V> Default for GroupMap<V> {
    fn default() -> Self {
        Self { root: Node::Empty, len: 0 }
    }
}

impl<V: OfGroup + Clone + Eq> PartialEq for GroupMap<V> {
    fn eq(&self, other: &Self) -> bool {
        self.len == other.len && self.iter().eq(other.iter())
    }
}

impl<V: OfGroup + Clone + Eq> Eq for GroupMap<V> {}

impl<V: OfGroup + Clone + fmt::Debug> fmt::Debug for GroupMap<V> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.iter()).finish()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    impl OfGroup for (Group, usize) {
        fn labels(&self) -> impl Iterator<Item = (&str, &str)> {
            self.0.labels()
        }
    }

    /// The first forty differ only in their names.
    fn group(nth: u16) -> Group {
        Group([(nth.min(40).to_string(), nth.max(40).to_string())].into())
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(32))]

        #[test]
        fn it_and_its_earlier_clones_hold_what_an_ordinary_map_would(
            edits in vec((0..300_u16, prop::bool::weighted(0.7)), 0..1_500),
            first in 0..300_u16,
        ) {
            let (mut map, mut model, mut pairs) = (GroupMap::default(), BTreeMap::new(), Vec::new());
            let place = |nth| (group(nth).digest(), group(nth));
            let mut at_once = GroupMap::default();
            let values = edits.iter().enumerate().map(|(step, (nth, _))| (group(*nth), step));
            at_once.apply(values.collect(), |(_, step)| !edits[*step].1, |_, _| {});
            for (step, (nth, inserts)) in edits.into_iter().enumerate() {
                pairs.extend((step % 100 == 0).then(|| (map.clone(), model.clone())));
                let value = (group(nth), step);
                if inserts {
                    prop_assert_eq!(map.insert(value.clone()), model.insert(place(nth), value));
                } else {
                    prop_assert_eq!(map.remove(&group(nth)), model.remove(&place(nth)));
                }
            }
            pairs.extend([(at_once, model.clone()), (map, model)]);
            for (mut map, mut model) in pairs {
                let whole = map.clone();
                map.retain(|(_, step)| step % 3 > 0);
                model.retain(|_, (_, step)| *step % 3 > 0);
                prop_assert!(whole.covers(&map, |_| true) && map.covers(&whole, |(_, step)| step % 3 > 0));
                prop_assert_eq!(map.covers(&whole, |_| true), map.len() == whole.len());
                prop_assert!(map.len() == model.len() && map.iter().eq(model.values()));
                prop_assert!(map.from(&group(first)).eq(model.range(place(first)..).map(|(_, value)| value)));
                prop_assert!((0..300).all(|nth| map.get(&group(nth)) == model.get(&place(nth))));
                (0..300).for_each(|nth| _ = map.remove(&group(nth)));
                prop_assert!(matches!(map.root, Node::Empty));
            }
        }
    }
}
