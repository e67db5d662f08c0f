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
const LEAF_MAX: usize = 32;

/// So many searches go down the trie together, which lets the processor wait for all of their cache misses at once.
const SEARCHES_ABREAST: usize = 64;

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

    /// The value for each of these digests. For many, that takes a fraction of the time of one search after another.
    pub fn get_all(&self, digests: &[u128]) -> Vec<Option<&V>> {
        self.root.get_all(digests)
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
        let before = self.len;
        let mut count = |value: &V, step| {
            self.len = self.len.strict_add_signed(step);
            count(value, step);
        };
        let edit =
            |value: V| (value.digest(), Some(value).filter(|it| !is_removal(it)).inspect(|it| count(it, 1)));
        let mut edits = Vec::from_iter(values.into_iter().map(edit));
        let mut note_gone = |value: &V| count(value, -1);
        edits.sort_by_key(|(hash, _)| *hash);
        edits.dedup_by(|later, kept| {
            if later.0 == kept.0 {
                std::mem::swap(later, kept);
                later.1.iter().for_each(&mut note_gone);
            }
            later.0 == kept.0
        });
        // Few edits of a large map would each miss the cache all the way down.
        let is_sparse = edits.len() < before;
        for edits in edits.chunks_mut(if is_sparse { SEARCHES_ABREAST } else { usize::MAX }) {
            if is_sparse {
                std::hint::black_box(self.root.get_all(&Vec::from_iter(edits.iter().map(|(hash, _)| *hash))));
            }
            self.root.merge(0, edits, &mut note_gone);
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
    fn get_all(&self, digests: &[u128]) -> Vec<Option<&V>> {
        let (mut found, mut nodes, mut leaves) = (Vec::with_capacity(digests.len()), Vec::new(), Vec::new());
        for digests in digests.chunks(SEARCHES_ABREAST) {
            nodes.extend(digests.iter().map(|_| self));
            for level in 0..LEVELS {
                let mut is_deeper = false;
                for (node, hash) in nodes.iter_mut().zip(digests) {
                    if let Node::Branch(children) = node {
                        (*node, is_deeper) = (&children[child_at(*hash, level)], true);
                    }
                }
                if !is_deeper {
                    break;
                }
            }
            leaves.extend(nodes.drain(..).map(Node::entries));
            let ends = leaves.iter().filter_map(|leaf| Some(leaf.first()?.0 ^ leaf.last()?.0));
            std::hint::black_box(ends.fold(0, |all, ends| all ^ ends));
            let pairs = leaves.drain(..).zip(digests);
            found.extend(pairs.map(|(leaf, hash)| search(leaf, *hash).ok().map(|place| &leaf[place].1)));
        }
        found
    }

    /// Those of a leaf.
    fn entries(&self) -> &[Entry<V>] {
        if let Self::Leaf(leaf) = self { leaf } else { &[] }
    }

    /// Sets or removes values, which it takes out of `edits`. Those are in order, and each group is there once.
    fn merge(&mut self, level: u32, edits: &mut [Entry<Option<V>>], note_gone: &mut impl FnMut(&V)) {
        if let Self::Branch(children) = self {
            let children = Arc::make_mut(children);
            for edits in edits.chunk_by_mut(|a, b| child_at(a.0, level) == child_at(b.0, level)) {
                children[child_at(edits[0].0, level)].merge(level + 1, edits, note_gone);
            }
            if children.iter().all(Self::is_empty) {
                *self = Self::Empty;
            }
            return;
        }
        let mut entries = match std::mem::replace(self, Self::Empty) {
            Self::Leaf(leaf) => Arc::unwrap_or_clone(leaf),
            _ => Vec::new(),
        };
        let is_edited = |(hash, _): &mut Entry<V>| edits.binary_search_by_key(hash, |(it, _)| *it).is_ok();
        entries.extract_if(.., is_edited).for_each(|(_, old)| note_gone(&old));
        entries.reserve_exact(edits.iter().filter(|(_, value)| value.is_some()).count());
        entries.extend(edits.iter_mut().filter_map(|(hash, value)| Some((*hash, value.take()?))));
        entries.sort_by_key(|(hash, _)| *hash);
        *self = match entries.len() {
            1..=LEAF_MAX => Self::Leaf(Arc::new(entries)),
            count => Self::of(&mut entries.into_iter(), count, level),
        };
    }

    /// One of the next `count` entries, which are in order.
    fn of(entries: &mut std::vec::IntoIter<Entry<V>>, count: usize, level: u32) -> Self {
        let mut left = count;
        match count {
            0 => Self::Empty,
            1..=LEAF_MAX => Self::Leaf(Arc::new(entries.take(count).collect())),
            _ => Self::Branch(Arc::new(std::array::from_fn(|child| {
                let own =
                    entries.as_slice()[..left].partition_point(|(hash, _)| child_at(*hash, level) == child);
                left -= own;
                Self::of(entries, own, level + 1)
            }))),
        }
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
            for values in Vec::from_iter(values).chunks(1 + 5 * usize::from(first)) {
                at_once.apply(values.to_vec(), |(_, step)| !edits[*step].1, |_, _| {});
            }
            for (step, (nth, inserts)) in edits.into_iter().enumerate() {
                pairs.extend((step % 100 == 0).then(|| (map.clone(), model.clone())));
                let value = (group(nth), step);
                if inserts {
                    let mut gone = None;
                    map.apply(vec![value.clone()], |_| false, |it, step| gone = (step < 0).then(|| it.clone()));
                    prop_assert_eq!(gone, model.insert(place(nth), value));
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
                let digests = Vec::from_iter((0..300).map(|nth| group(nth).digest()));
                prop_assert!(map.get_all(&digests).into_iter().eq((0..300).map(|nth| model.get(&place(nth)))));
                (0..300).for_each(|nth| _ = map.remove(&group(nth)));
                prop_assert!(matches!(map.root, Node::Empty));
            }
        }
    }
}
