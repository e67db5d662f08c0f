//! What the leader and a site say about the hashes of a distinct rule. docs/internals/distinct.md explains it.
//!
//! They share one [`Stream`](super::stream::Stream) for as long as the leader needs hashes. It writes `Request`s to that,
//! and the site `Answer`s. Both ends keep the last answer, and the next has only what differs.

use std::sync::Arc;

use itertools::{EitherOrBoth, Itertools};
use safezone_rules::GroupKey;
use safezone_rules::distinct::{Bound, HASH_BITS, HASH_END, KEPT};
use serde::{Deserialize, Serialize};

use super::stream::{Chunk, Malformed};
use crate::Tick;

/// The part of an order that is about one distinct rule. An order that has none for a rule ends the site's stream.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HashOrder {
    /// A site that has another stream starts this one.
    pub stream: u32,
    /// The site may send this many bytes beyond those that `chunk` acknowledges.
    pub window: u64,
    /// Requests.
    pub chunk: Chunk,
}

/// The part of a report that is about one distinct rule. Every report that is `complete` has it, even with no bytes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HashReport {
    /// The stream.
    pub stream: u32,
    /// How many streams this process had started before it, so that one which starts over is not taken to go on.
    pub start: u64,
    /// Answers.
    pub chunk: Chunk,
}

/// The keys whose hashes are wanted, in order. That of a rule with no keys is empty.
pub(crate) type List = Arc<[(GroupKey, Bound)]>;

/// Changes the list. From then on the site also answers for each judged tick unasked, in reports that it sends anyway.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Request {
    /// A tick to answer for at once, and for the judged ticks since.
    pub tick: Option<Tick>,
    /// The places of the entries that leave the list, as gaps.
    dropped: Vec<u128>,
    added: Vec<Added>,
}

/// An entry that joins a list. Every site gets it, so it is short.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Added {
    /// Its key begins with so many bytes of the one before, and goes on with `rest`.
    shared: u8,
    rest: Vec<u8>,
    /// `None` lets every hash pass.
    bound: Option<Bound>,
}

/// For each key of the list, the site's smallest hashes below its bound at one tick.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Answer {
    /// How many requests it follows.
    pub served: u64,
    pub tick: Tick,
    /// `None` if the site has no sets for that tick.
    pub changes: Option<Changes>,
}

/// How an answer differs from the last that had changes. Both lists are of gaps.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Changes {
    /// The places of the entries that have left.
    gone: Vec<u128>,
    new: Vec<u128>,
}

/// The last answer, which is the same at both ends.
#[derive(Clone, Debug, Default)]
pub(crate) struct Shown {
    list: List,
    /// In order. Each is a key's place in the list, and then a hash.
    entries: Vec<u128>,
}

impl Request {
    pub fn between(old: &List, new: &List, tick: Option<Tick>) -> Self {
        let (dropped, added) = if Arc::ptr_eq(old, new) { Default::default() } else { differences(old, new) };
        let mut last = &[][..];
        let added = added.iter().map(|(key, bound)| {
            let (before, key) = (std::mem::replace(&mut last, key.as_bytes()), key.as_bytes());
            let shared =
                before.iter().zip(key).take_while(|(a, b)| a == b).count().try_into().unwrap_or(u8::MAX);
            Added {
                shared,
                rest: key[shared.into()..].into(),
                bound: Some(*bound).filter(|it| *it < Bound::NONE),
            }
        });
        Self { tick, dropped, added: added.collect() }
    }

    /// The list that it makes of the last.
    pub fn applied_to(&self, old: &List) -> Result<List, Malformed> {
        let mut key = Vec::new();
        let added = self.added.iter().map(|Added { shared, rest, bound }| {
            key.truncate((*shared).into());
            key.extend(rest);
            Some((GroupKey::from_bytes(&key)?, bound.unwrap_or(Bound::NONE)))
        });
        let added: Vec<_> = added.collect::<Option<_>>().ok_or(Malformed)?;
        let list = List::from(patched(old, &self.dropped, added.into_iter())?);
        list.is_sorted_by(|a, b| a.0 < b.0).then_some(list).ok_or(Malformed)
    }
}

impl Shown {
    pub fn list(&self) -> &List {
        &self.list
    }

    /// Goes on under another list, with the hashes that both let pass.
    pub fn follow(&mut self, list: List) {
        if list != self.list {
            let kept = |(place, (key, bound)): (u128, &(GroupKey, Bound))| {
                self.hashes_of(key, *bound).map(move |hash| place << HASH_BITS | u128::from(hash))
            };
            self.entries = (0..).zip(list.iter()).flat_map(kept).collect();
        }
        self.list = list;
    }

    /// A key's hashes below a bound, in order.
    #[expect(clippy::cast_possible_truncation, reason = "a hash fits")]
    pub fn hashes_of(&self, key: &GroupKey, bound: Bound) -> impl Iterator<Item = u64> + use<'_> {
        let place =
            self.list.binary_search_by(|(it, _)| it.cmp(key)).map_or(u128::MAX, |place| place as u128);
        let own = &self.entries[self.entries.partition_point(|entry| entry >> HASH_BITS < place)..];
        let own = own.iter().take_while(move |entry| *entry >> HASH_BITS == place);
        own.map(|entry| (entry % u128::from(HASH_END)) as u64).take_while(move |hash| *hash < bound.0)
    }

    /// Takes on the hashes that `read` appends for each key, in order, and says how they differ.
    pub fn show(&mut self, mut read: impl FnMut(&GroupKey, Bound, &mut Vec<u64>)) -> Changes {
        let (mut entries, mut hashes) = (Vec::with_capacity(self.entries.len()), Vec::new());
        for (place, (key, bound)) in (0_u128..).zip(self.list.iter()) {
            read(key, *bound, &mut hashes);
            entries.extend(hashes.drain(..).map(|hash| place << HASH_BITS | u128::from(hash)));
        }
        let (gone, new) = differences(&self.entries, &entries);
        self.entries = entries;
        Changes { gone, new: gaps(new) }
    }

    /// The reverse.
    pub fn take(&mut self, Changes { gone, new }: &Changes) -> Result<(), Malformed> {
        self.entries = patched(&self.entries, gone, from_gaps(new))?;
        let is_sound =
            self.entries.len() <= self.list.len() * KEPT && self.entries.is_sorted_by(|a, b| a < b);
        is_sound.then_some(()).ok_or(Malformed)
    }
}

/// Of two lists in order: the places of what only the first has, as gaps, and what only the second has.
fn differences<T: Ord + Clone>(old: &[T], new: &[T]) -> (Vec<u128>, Vec<T>) {
    let (mut gone, mut added) = (Vec::new(), Vec::new());
    for pair in (0..).zip(old).merge_join_by(new, |(_, old), new| old.cmp(new)) {
        match pair {
            EitherOrBoth::Left((place, _)) => gone.push(place),
            EitherOrBoth::Right(item) => added.push(item.clone()),
            EitherOrBoth::Both(..) => {}
        }
    }
    (gaps(gone), added)
}

/// The reverse.
fn patched<T: Ord + Clone>(
    old: &[T],
    gone: &[u128],
    added: impl Iterator<Item = T>,
) -> Result<Vec<T>, Malformed> {
    let mut gone = from_gaps(gone).peekable();
    let kept = (0..).zip(old).filter(|(place, _)| gone.next_if_eq(place).is_none());
    let all = kept.map(|(_, item)| item.clone()).merge(added).collect();
    gone.next().map_or(Ok(all), |_| Err(Malformed))
}

/// Rising numbers take fewer bytes as the steps between them.
fn gaps(mut numbers: Vec<u128>) -> Vec<u128> {
    let mut last = 0;
    numbers.iter_mut().for_each(|number| *number -= std::mem::replace(&mut last, *number));
    numbers
}

fn from_gaps(gaps: &[u128]) -> impl Iterator<Item = u128> {
    gaps.iter().scan(0_u128, |number, gap| {
        *number = number.wrapping_add(*gap);
        Some(*number)
    })
}

pub(crate) fn encode(frame: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(frame, Vec::new()).expect("a Vec takes any frame")
}

pub(crate) fn decode<'a, T: Deserialize<'a>>(frame: &'a [u8]) -> Result<T, Malformed> {
    postcard::from_bytes(frame).map_err(|_| Malformed)
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use proptest::collection::{btree_map, btree_set, vec};
    use proptest::prelude::*;

    use super::*;

    type Sets = BTreeMap<u8, (u64, BTreeSet<u64>)>;

    fn sets() -> impl Strategy<Value = Sets> {
        let hash = prop_oneof![0..12_u64, Just(HASH_END - 1)];
        btree_map(0..5_u8, (prop_oneof![1..12_u64, Just(HASH_END)], btree_set(hash, 0..8)), 0..4)
    }

    proptest! {
        #[test]
        fn the_leader_has_just_the_hashes_that_the_site_has_read_whatever_came_before(steps in vec(sets(), 1..8)) {
            let (mut site, mut leader) = (Shown::default(), Shown::default());
            for sets in steps {
                let sets = BTreeMap::from_iter(sets.into_iter().map(|(key, it)| (GroupKey::new([key.to_string()]), it)));
                let list = List::from_iter(sets.iter().map(|(key, (bound, _))| (key.clone(), Bound(*bound))));
                let request: Request = decode(&encode(&Request::between(leader.list(), &list, None))).unwrap();
                site.follow(request.applied_to(site.list()).unwrap());
                leader.follow(list);
                let changes = site.show(|key, bound, hashes| hashes.extend(sets[key].1.range(..bound.0)));
                leader.take(&decode(&encode(&changes)).unwrap()).unwrap();
                for (key, (bound, hashes)) in &sets {
                    prop_assert!(leader.hashes_of(key, Bound::NONE).eq(hashes.range(..bound).copied()));
                }
            }
        }

        #[test]
        fn no_bytes_make_either_end_panic(bytes in vec(0..4_u8, 0..12)) {
            let mut shown = Shown::default();
            shown.follow([(GroupKey::new([""]), Bound::NONE)].into());
            decode::<Changes>(&bytes).into_iter().for_each(|changes| _ = shown.take(&changes));
            decode::<Request>(&bytes).into_iter().for_each(|request| _ = request.applied_to(shown.list()));
        }
    }
}
