//! One site's sums of a storm's keys, under all the rules of a family at once. docs/internals/families.md explains them.
//!
//! These travel in the stream of one of those rules. They change no statement, so its codec and its transcript never see them.

use safezone_rules::Rule;
use serde::{Deserialize, Serialize};

use super::{Bucket, Hashing, KeyId, Sums};
use crate::message::stream::Malformed;
use crate::{Integers, Span, Tick};

/// No roster has more keys.
pub(crate) const MOST_ON_ROSTER: usize = 1 << 16;

/// No sheet has more sums in a row.
pub(crate) const MOST_COLUMNS: usize = 64;

/// No sheet has more keys. Some share a bucket with one of the roster.
pub(crate) const MOST_ON_SHEET: usize = 2 * MOST_ON_ROSTER;

/// Rules with the same one count the same records by the same keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub(crate) struct FamilyId {
    records: u64,
    max_key_bytes: usize,
}

impl FamilyId {
    /// `None` unless the rule is slow, a key's sums are all that it needs of the key, and one with no records is no different from
    /// an unknown one.
    pub fn of(rule: &Rule, lease_ms: u64) -> Option<Self> {
        let is_plain = rule.table.is_none() && !rule.is_distinct() && rule.key_limits.forget_after_ticks == 0;
        let records =
            *rule.sum_keys().first().filter(|_| rule.is_keyed() && rule.for_ms >= lease_ms && is_plain)?;
        Some(Self { records, max_key_bytes: rule.key_limits.max_key_bytes })
    }
}

/// Where one rule finds its sums in a row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Columns {
    /// The rule's fingerprint.
    #[serde(with = "postcard::fixint::le")]
    pub rule: u64,
    pub places: Vec<usize>,
}

impl Columns {
    /// How many sums a row has for all of these.
    pub fn width(all: &[Self]) -> usize {
        all.iter().flat_map(|it| &it.places).max().map_or(0, |last| last.saturating_add(1))
    }

    /// The rule's own sums, unless they are of no record.
    #[inline]
    pub fn pick(&self, row: impl Fn(usize) -> i128) -> Option<Sums> {
        let sums = Sums::from_iter(self.places.iter().copied().map(row));
        sums.iter().any(|sum| *sum != 0).then_some(sums)
    }
}

/// The buckets that sheets are of. Each is given by the id of a key that it is likely to have, which a sheet then need not spell.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Roster {
    /// Both in order.
    buckets: Vec<Bucket>,
    ids: Vec<KeyId>,
}

impl Roster {
    /// Of two keys in one bucket it takes the first.
    pub fn new(mut ids: Vec<KeyId>, hashing: Hashing) -> Self {
        ids.sort_unstable();
        ids.dedup_by_key(|id| hashing.bucket(*id));
        Self { buckets: ids.iter().map(|id| hashing.bucket(*id)).collect(), ids }
    }

    pub fn buckets(&self) -> &[Bucket] {
        &self.buckets
    }

    pub fn ids(&self) -> &[KeyId] {
        &self.ids
    }

    #[inline]
    pub fn place_of(&self, bucket: Bucket) -> Option<usize> {
        self.buckets.binary_search(&bucket).ok()
    }

    /// What makes it of an earlier one. With none, the site forgets its last sheet too.
    pub fn edit_from(&self, earlier: Option<&Self>) -> RosterEdit {
        let old = earlier.map_or(&[][..], Self::ids);
        let lacks = |ids: &[KeyId], id: &KeyId| ids.binary_search(id).is_err();
        RosterEdit {
            is_whole: earlier.is_none(),
            dropped: (0..old.len()).filter(|place| lacks(&self.ids, &old[*place])).collect(),
            added: self.ids.iter().filter(|id| lacks(old, id)).map(|id| id.to_le_bytes()).collect(),
        }
    }

    pub fn edited(&self, edit: &RosterEdit, hashing: Hashing) -> Result<Self, Malformed> {
        let stays = |(place, _): &(usize, _)| !edit.is_whole && edit.dropped.binary_search(place).is_err();
        let kept = self.ids.iter().copied().enumerate().filter(stays).map(|(_, id)| id);
        let ids = Vec::from_iter(kept.chain(edit.added.iter().copied().map(KeyId::from_le_bytes)));
        if ids.len() <= MOST_ON_ROSTER { Ok(Self::new(ids, hashing)) } else { Err(Malformed) }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RosterEdit {
    /// Whether nothing is kept.
    pub is_whole: bool,
    /// The places of the keys that leave, in order.
    dropped: Vec<usize>,
    added: Vec<[u8; 8]>,
}

/// Asks for a sheet. It follows a [`Request::Limits`](super::Request::Limits), since no rule of a family has those. A site answers
/// only the latest that it has, once it has sealed the tick.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SheetRequest {
    /// Each is higher than the last.
    pub serial: u64,
    pub tick: Tick,
    pub rules: Vec<Columns>,
    pub roster: RosterEdit,
}

impl SheetRequest {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_allocvec(self).expect("a Vec takes it")
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        postcard::from_bytes(bytes)
            .ok()
            .filter(|it: &Self| Columns::width(&it.rules) <= MOST_COLUMNS)
            .ok_or(Malformed)
    }
}

/// What a sheet is to one rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Vouching {
    /// It says nothing of the rule.
    Not,
    /// Its columns have just what the rule's table has of these buckets. That table is of these batches, and has turned no key away.
    For(Option<Span>),
}

/// The answer: a row of sums for each key that has records, in the buckets of a roster.
#[derive(Clone, Debug)]
pub(crate) struct Sheet {
    /// That of its request.
    pub serial: u64,
    /// For each rule of that.
    pub vouching: Vec<Vouching>,
    pub width: usize,
    /// In order.
    ids: Vec<KeyId>,
    /// Row after row.
    sums: Integers,
    /// For each [`STRIDE`] of the roster's places that it has reached, the first row from there on.
    starts: Vec<u32>,
}

/// A key is looked for among the rows of so many places of the roster.
const STRIDE: usize = 8;

impl Sheet {
    pub fn new(serial: u64, vouching: Vec<Vouching>, width: usize) -> Self {
        Self { serial, vouching, width, ids: Vec::new(), sums: Integers::default(), starts: Vec::new() }
    }

    /// Adds a key with a higher id, whose bucket has this place in the roster.
    #[inline]
    pub fn push(&mut self, place: usize, id: KeyId, sums: &[i128]) {
        let row = self.ids.len();
        self.starts.resize(place / STRIDE + 1, u32::try_from(row).expect("rows are bounded"));
        (row * self.width..).zip(sums).for_each(|(index, sum)| self.sums.set(index, *sum));
        self.ids.push(id);
    }

    /// Those of its rows.
    pub fn ids(&self) -> &[KeyId] {
        &self.ids
    }

    #[inline]
    pub fn sum(&self, row: usize, column: usize) -> i128 {
        self.sums.get(row * self.width + column)
    }

    /// One rule's sums in a row, unless they are of no record.
    #[inline]
    pub fn pick(&self, row: usize, columns: &Columns) -> Option<Sums> {
        columns.pick(|column| self.sum(row, column))
    }

    /// The row of a key whose bucket has this place in the roster.
    #[inline]
    pub fn find(&self, place: usize, id: KeyId) -> Option<usize> {
        let first = *self.starts.get(place / STRIDE)? as usize;
        let row = first + self.ids[first..].iter().position(|other| *other >= id)?;
        (self.ids[row] == id).then_some(row)
    }

    /// For each row, the place of its bucket in the roster that it is of.
    pub fn places(&self, roster: &Roster, hashing: Hashing) -> impl Iterator<Item = usize> {
        let mut place = 0;
        self.ids.iter().map(move |id| {
            place += roster.buckets[place..].iter().take_while(|it| **it < hashing.bucket(*id)).count();
            place
        })
    }
}
