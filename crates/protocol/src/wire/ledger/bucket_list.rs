//! A long list of buckets in two bytes each. In order, many in a row have the same high half.

use serde::{Deserialize, Serialize};

use crate::message::ledger::{Bucket, prefetch_all, room_for};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Vec<Bucket>", into = "Vec<Bucket>")]
pub struct BucketList {
    lows: Vec<u16>,
    /// The high half of each run of buckets, and the place after its last.
    highs: Vec<u16>,
    ends: Vec<u32>,
}

/// How far a pass through a list has come.
#[derive(Clone, Copy, Default)]
pub struct Cursor {
    run: usize,
    place: usize,
}

#[expect(clippy::cast_possible_truncation, reason = "each is a half")]
fn halves(bucket: Bucket) -> (u16, u16) {
    ((bucket >> u16::BITS) as u16, bucket as u16)
}

impl BucketList {
    pub fn len(&self) -> usize {
        self.lows.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = Bucket> {
        let mut cursor = Cursor::default();
        (0..).take(self.len()).map(move |place| self.at(&mut cursor, place))
    }

    /// Has the processor fetch what a pass for so many buckets will read.
    pub fn prefetch(&self, buckets: usize) {
        if buckets > 0 {
            prefetch_all(&self.ends);
            prefetch_all(&self.lows[..self.len().min(64 * buckets)]);
        }
    }

    /// The bucket at a place, which is no earlier than the last.
    #[inline(always)]
    pub fn at(&self, cursor: &mut Cursor, place: u32) -> Bucket {
        seek(&self.ends, &mut cursor.run, place + 1);
        Bucket::from(self.highs[cursor.run]) << u16::BITS | Bucket::from(self.lows[place as usize])
    }

    /// The place of a bucket in a list that is in order, or where it would be. It is no lower than the last.
    #[inline]
    pub fn find(&self, Cursor { run, place }: &mut Cursor, bucket: Bucket) -> Result<usize, usize> {
        let (high, low) = halves(bucket);
        let has_run = seek(&self.highs, run, high);
        *place = run.checked_sub(1).map_or(0, |last| self.ends[last] as usize).max(*place);
        let is_there = has_run && seek(&self.lows[..self.ends[*run] as usize], place, low);
        if is_there { Ok(*place) } else { Err(*place) }
    }

    /// Adds some buckets, which are in order, each where it was [found](Self::find) to belong.
    pub fn insert(&mut self, new: &[(Bucket, usize)]) {
        if new.is_empty() {
            return;
        }
        let mut end = self.len();
        self.lows.reserve_exact(room_for::<u16>(end + new.len()) - end);
        self.lows.resize(end + new.len(), 0);
        for (nth, &(bucket, place)) in new.iter().enumerate().rev() {
            self.lows.copy_within(place..end, place + nth + 1);
            (self.lows[place + nth], end) = (halves(bucket).1, place);
        }
        let mut run = 0;
        for (before, &(bucket, place)) in (0..).zip(new) {
            let (high, passed) = (halves(bucket).0, run);
            if !seek(&self.highs, &mut run, high) {
                self.highs.insert(run, high);
                self.ends.insert(run, narrow(place));
            }
            self.ends[passed..run].iter_mut().for_each(|end| *end += before);
        }
        self.ends[run..].iter_mut().for_each(|end| *end += narrow(new.len()));
    }
}

fn narrow(place: usize) -> u32 {
    place.try_into().expect("no message has so many buckets")
}

impl From<Vec<Bucket>> for BucketList {
    fn from(buckets: Vec<Bucket>) -> Self {
        let mut list = Self { lows: Vec::with_capacity(buckets.len()), ..Self::default() };
        for run in buckets.chunk_by(|a, b| halves(*a).0 == halves(*b).0) {
            list.lows.extend(run.iter().map(|bucket| halves(*bucket).1));
            list.highs.push(halves(run[0]).0);
            list.ends.push(narrow(list.len()));
        }
        list
    }
}

impl From<BucketList> for Vec<Bucket> {
    fn from(list: BucketList) -> Self {
        list.iter().collect()
    }
}

/// Moves `at` on to where a number is in a sorted list, or would be. True if it is there.
#[inline(always)]
fn seek<T: Ord + Copy>(sorted: &[T], at: &mut usize, number: T) -> bool {
    const STRIDE: usize = 16;
    while sorted.get(*at + STRIDE).is_some_and(|other| *other < number) {
        *at += STRIDE;
    }
    let is_below = |other: &&T| **other < number;
    *at += match sorted[*at..].first_chunk::<STRIDE>() {
        Some(stride) => stride.iter().filter(is_below).count(),
        None => sorted[*at..].iter().filter(is_below).count(),
    };
    sorted.get(*at) == Some(&number)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::collection::{btree_set, vec};
    use proptest::prelude::*;

    use super::*;

    fn bucket() -> impl Strategy<Value = Bucket> {
        prop_oneof![
            0..60_u32,
            (0..40_u32, 65_530..65_540_u32).prop_map(|(high, low)| (high << 16) + low),
            any::<u32>()
        ]
    }

    proptest! {
        #[test]
        fn it_has_the_places_of_a_sorted_list(batches in vec(btree_set(bucket(), 0..80), 1..6)) {
            let (mut list, mut all) = (BucketList::default(), BTreeSet::new());
            for batch in batches {
                let (sorted, mut cursor) = (Vec::from_iter(all.iter().copied()), Cursor::default());
                let found = Vec::from_iter(batch.iter().map(|bucket| (*bucket, list.find(&mut cursor, *bucket))));
                prop_assert!(found.iter().all(|(bucket, place)| *place == sorted.binary_search(bucket)));
                list.insert(&Vec::from_iter(found.iter().filter_map(|(bucket, it)| Some((*bucket, it.err()?)))));
                all.extend(batch);
                prop_assert!(list.iter().eq(all.iter().copied()));
            }
        }

        #[test]
        fn any_list_comes_back_as_it_was(buckets in vec(bucket(), 0..80)) {
            prop_assert_eq!(Vec::from(BucketList::from(buckets.clone())), buckets);
        }
    }
}
