//! Rows of sums by key, added up by key, so that each table reads only its own sums, and no key's bytes.

use fixedbitset::FixedBitSet;
use safezone_protocol::Dictionary;

use crate::threads::share_out;
use crate::window::cells;
use crate::window::rows::{Block, Rows};

/// How much of the packed rows one part has, and how many parts are taken at a time, each by a thread of its own.
/// They bound the memory that a flood takes.
const PART_BYTES: usize = 1 << 20;
const MAX_PARTS: usize = 4;

/// Some rows, with those of one key added up.
#[derive(Default)]
pub(super) struct Columns<'a> {
    /// In the order of their ids, which is mostly that of their slots in any table. So each array is walked one way.
    pub keys: Vec<Key>,
    /// One for each sum of a row.
    pub sums: Vec<Column>,
    blocks: Vec<Block<'a>>,
    /// Each row's key, and the id of that once it is known.
    names: Vec<&'a [u8]>,
    ids: Vec<Option<u32>>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Key {
    pub id: u32,
    /// Which of the rows was its first.
    pub first_row: u32,
}

/// One sum of the keys that have it.
pub(super) struct Column {
    /// Their places among all the keys, in order.
    pub keys: Vec<u32>,
    pub values: Vec<i128>,
}

impl<'a> Columns<'a> {
    /// The next few parts of rows that have `width` sums, with their keys interned. It is empty if there are no more.
    pub fn take(
        blocks: &mut impl Iterator<Item = Block<'a>>,
        width: usize,
        dictionary: &mut Dictionary,
    ) -> Vec<Self> {
        let mut parts = Vec::from_iter(std::iter::from_fn(|| Self::next_part(blocks)).take(MAX_PARTS));
        Self::complete(&mut parts, MAX_PARTS, width, dictionary);
        parts
    }

    /// Whether some rows make one part at most.
    pub fn are_one_part(rows: &Rows) -> bool {
        rows.bytes() <= PART_BYTES
    }

    /// One part for each of some rows of one grouping, which [are one part](Self::are_one_part) each.
    pub fn of_each(all: &[&'a Rows], threads: usize, dictionary: &mut Dictionary) -> Vec<Self> {
        let mut parts =
            Vec::from_iter(all.iter().map(|rows| Self::next_part(&mut rows.blocks()).unwrap_or_default()));
        Self::complete(&mut parts, threads, all.first().map_or(0, |rows| rows.grouping.width()), dictionary);
        parts
    }

    fn complete(parts: &mut [Self], threads: usize, width: usize, dictionary: &mut Dictionary) {
        share_out(threads, parts.iter_mut(), |part| {
            part.names.reserve_exact(part.blocks.iter().map(|block| block.rows).sum());
            part.blocks.iter().for_each(|block| part.names.extend(block.keys()));
            part.ids = dictionary.find_all(&part.names);
        });
        for Self { names, ids, .. } in &mut *parts {
            for (id, name) in ids.iter_mut().zip(names).filter(|(id, _)| id.is_none()) {
                *id = Some(narrow(dictionary.intern(name)));
            }
        }
        share_out(threads, parts.iter_mut(), |part| part.add_up(width));
    }

    fn next_part(blocks: &mut impl Iterator<Item = Block<'a>>) -> Option<Self> {
        let (mut part, mut bytes) = (Self::default(), 0);
        while bytes < PART_BYTES
            && let Some(block) = blocks.next()
        {
            bytes += block.bytes();
            part.blocks.push(block);
        }
        (bytes > 0).then_some(part)
    }

    fn add_up(&mut self, width: usize) {
        let (places, mut pieces, mut first_row) = (self.sort_keys(), vec![Vec::new(); width], 0);
        for block in &self.blocks {
            block.columns().for_each(|(column, packed)| pieces[column].push((&places[first_row..], packed)));
            first_row += block.rows;
        }
        let (mut touched, mut totals) =
            (FixedBitSet::with_capacity(self.keys.len()), vec![0_i128; self.keys.len()]);
        for pieces in pieces {
            for (places, packed) in pieces {
                for (row, value) in cells::iter(packed) {
                    let place = places[row] as usize;
                    totals[place] = totals[place].wrapping_add(value);
                    touched.insert(place);
                }
            }
            let mut keys = Vec::with_capacity(touched.count_ones(..));
            keys.extend(touched.ones().map(narrow));
            let values = keys.iter().map(|&place| std::mem::take(&mut totals[place as usize])).collect();
            self.sums.push(Column { keys, values });
            touched.clear();
        }
    }

    /// Lists the keys, and gives each row's place among them.
    fn sort_keys(&mut self) -> Vec<u32> {
        let ids = std::mem::take(&mut self.ids).into_iter().map(|id| id.expect("every key is interned"));
        let mut order: Vec<(u32, u32)> = ids.zip(0..).collect();
        radsort::sort_by_key(&mut order, |(id, _)| *id);
        // Which rows repeat a key cannot be predicted, so there is no branch. A key's first row is written last.
        let (mut places, mut count, mut last) = (vec![0; order.len()], 0, u32::MAX);
        for &(id, row) in &order {
            count += u32::from(std::mem::replace(&mut last, id) != id);
            places[row as usize] = count - 1;
        }
        self.keys.resize(count as usize, Key::default());
        for &(id, first_row) in order.iter().rev() {
            self.keys[places[first_row as usize] as usize] = Key { id, first_row };
        }
        places
    }

    pub fn name(&self, key: Key) -> &'a [u8] {
        self.names[key.first_row as usize]
    }
}

fn narrow(number: usize) -> u32 {
    number.try_into().expect("`max_groups` bounds the keys")
}
