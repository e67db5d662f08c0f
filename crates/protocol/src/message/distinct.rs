//! What the leader and a site say about the hashes of a distinct rule. docs/internals/distinct.md explains it.
//!
//! They share one [`Stream`](super::stream::Stream) for as long as the leader needs hashes. It writes `Request`s to that,
//! and the site `Answer`s. Both ends keep the last answer, and the next has only what differs.

use std::sync::Arc;

use itertools::{EitherOrBoth, Itertools};
use safezone_rules::GroupKey;
use safezone_rules::distinct::{Bound, HASH_BITS, KEPT};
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

/// The keys whose hashes are wanted, in the order of their numbers.
pub(crate) type List = Arc<[Listed]>;

/// A key whose hashes are wanted.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Listed {
    /// It stands for the key in answers, and never for another.
    pub number: u64,
    /// That of a rule with no keys is empty.
    pub key: GroupKey,
    #[serde(with = "short_bound")]
    pub bound: Bound,
}

/// Most keys have no bound, and every site is sent each key.
mod short_bound {
    use super::{Bound, Deserialize, Serialize};

    pub fn serialize<S: serde::Serializer>(bound: &Bound, serializer: S) -> Result<S::Ok, S::Error> {
        Some(*bound).filter(|it| *it < Bound::NONE).serialize(serializer)
    }

    pub fn deserialize<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<Bound, D::Error> {
        Ok(Option::<Bound>::deserialize(deserializer)?.map_or(Bound::NONE, |it| it.min(Bound::NONE)))
    }
}

/// Changes the list. From then on the site also answers for each judged tick unasked, in reports that it sends anyway.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Request {
    /// A tick to answer for at once, and for the judged ticks since.
    pub tick: Option<Tick>,
    /// The places of the entries that leave the list, as gaps.
    dropped: Vec<u128>,
    added: Vec<Listed>,
}

/// For each key of the list, the site's smallest hashes below its bound at one tick.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Answer {
    /// How many requests it follows.
    pub served: u64,
    pub tick: Tick,
    /// The last batch that its log had by then.
    pub position: u64,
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
    /// In order. Each is a key's number, and then a hash.
    entries: Vec<u128>,
}

/// Goes through an answer's keys in the order of their numbers. A key that the site lacks costs next to nothing.
pub(crate) struct HashReader<'a>(&'a [u128]);

impl<'a> HashReader<'a> {
    /// A key's hashes below a bound, in order. Its number is higher than that of the last call.
    #[inline]
    #[expect(clippy::cast_possible_truncation, reason = "a hash fits")]
    pub fn hashes_of(&mut self, number: u64, bound: Bound) -> impl Iterator<Item = u64> + use<'a> {
        let first = entry(number, 0);
        if self.0.first().is_some_and(|it| *it < first) {
            self.0 = &self.0[self.0.partition_point(|it| *it < first)..];
        }
        let own;
        (own, self.0) = self.0.split_at(self.0.iter().take_while(|it| **it < entry(number, bound.0)).count());
        own.iter().map(move |it| (it - first) as u64)
    }
}

fn entry(number: u64, hash: u64) -> u128 {
    (u128::from(number) << HASH_BITS) + u128::from(hash)
}

impl Request {
    pub fn between(old: &List, new: &List, tick: Option<Tick>) -> Self {
        let (dropped, added) = if Arc::ptr_eq(old, new) { Default::default() } else { differences(old, new) };
        Self { tick, dropped, added }
    }

    /// The list that it makes of the last.
    pub fn applied_to(&self, old: &List) -> Result<List, Malformed> {
        if self.dropped.is_empty() && self.added.is_empty() {
            return Ok(old.clone());
        }
        let list = List::from(patched(old, &self.dropped, self.added.iter().cloned())?);
        list.is_sorted_by(|a, b| a.number < b.number).then_some(list).ok_or(Malformed)
    }
}

impl Shown {
    pub fn list(&self) -> &List {
        &self.list
    }

    /// Goes on under another list, with the hashes that both let pass.
    pub fn follow(&mut self, list: List) {
        if !Arc::ptr_eq(&list, &self.list) {
            let mut rest = list.iter().peekable();
            self.entries.retain(|it| {
                while rest.next_if(|listed| entry(listed.number, listed.bound.0) <= *it).is_some() {}
                rest.peek().is_some_and(|listed| entry(listed.number, 0) <= *it)
            });
        }
        self.list = list;
    }

    pub fn reader(&self) -> HashReader<'_> {
        HashReader(&self.entries)
    }

    /// Takes on the hashes that `read` appends for each key, in order, and says how they differ.
    pub fn show(&mut self, mut read: impl FnMut(&GroupKey, Bound, &mut Vec<u64>)) -> Changes {
        let (mut entries, mut hashes) = (Vec::with_capacity(self.entries.len()), Vec::new());
        for Listed { number, key, bound } in self.list.iter() {
            read(key, *bound, &mut hashes);
            entries.extend(hashes.drain(..).map(|hash| entry(*number, hash)));
        }
        let (gone, new) = differences(&self.entries, &entries);
        self.entries = entries;
        Changes { gone, new: gaps(new) }
    }

    /// The reverse.
    pub fn take(&mut self, Changes { gone, new }: &Changes) -> Result<(), Malformed> {
        if gone.is_empty() && new.is_empty() {
            return Ok(());
        }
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
    use safezone_rules::distinct::HASH_END;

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
                let sets = BTreeMap::from_iter(sets.into_iter().map(|(key, it)| (GroupKey::new([key.to_string()]), (key.into(), it))));
                let list = List::from_iter(sets.iter().map(|(key, (number, (bound, _)))| Listed { number: *number, key: key.clone(), bound: Bound(*bound) }));
                let request: Request = decode(&encode(&Request::between(leader.list(), &list, None))).unwrap();
                site.follow(request.applied_to(site.list()).unwrap());
                leader.follow(list);
                let changes = site.show(|key, bound, hashes| hashes.extend(sets[key].1.1.range(..bound.0)));
                leader.take(&decode(&encode(&changes)).unwrap()).unwrap();
                let mut reader = leader.reader();
                for (number, (bound, hashes)) in sets.values() {
                    prop_assert!(reader.hashes_of(*number, Bound::NONE).eq(hashes.range(..bound).copied()));
                    prop_assert!(leader.reader().hashes_of(*number, Bound(5)).eq(hashes.range(..bound.min(&5)).copied()));
                }
            }
        }

        #[test]
        fn no_bytes_make_either_end_panic(bytes in vec(0..4_u8, 0..12)) {
            let mut shown = Shown::default();
            shown.follow([Listed { number: 0, key: GroupKey::new([""]), bound: Bound::NONE }].into());
            decode::<Changes>(&bytes).into_iter().for_each(|changes| _ = shown.take(&changes));
            decode::<Request>(&bytes).into_iter().for_each(|request| _ = request.applied_to(shown.list()));
        }
    }
}
