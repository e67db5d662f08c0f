//! Rows of sums by key, added up by key, so that each table reads only its own sums, and no key's bytes.

use fixedbitset::FixedBitSet;
use safezone_protocol::Dictionary;

use crate::window::cells;
use crate::window::rows::Block;

/// How much of the packed rows is taken at a time. It bounds the memory that a flood takes.
const MAX_BYTES: usize = 1 << 20;

/// Some rows, with those of one key added up.
#[derive(Default)]
pub(super) struct Columns<'a> {
    /// In the order of their ids, which is mostly that of their slots in any table. So each array is walked one way.
    pub keys: Vec<Key>,
    /// For each sum of a row, the keys that have it, by their places in `keys`, and its values.
    pub sums: Vec<Vec<(usize, i128)>>,
    /// Each row's key.
    names: Vec<&'a [u8]>,
    /// One sum of each key, while that is added up. It is all zeros otherwise.
    totals: Vec<i128>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Key {
    pub id: usize,
    /// Which of the rows was its first.
    pub first_row: usize,
}

impl<'a> Columns<'a> {
    pub fn new(width: usize) -> Self {
        Self { sums: vec![Vec::new(); width], ..Self::default() }
    }

    /// Takes the next rows in place of those that it has, and interns their keys. False if there are no more.
    pub fn take(
        &mut self,
        blocks: &mut impl Iterator<Item = Block<'a>>,
        dictionary: &mut Dictionary,
    ) -> bool {
        let (mut bytes, mut pieces) = (0, vec![Vec::new(); self.sums.len()]);
        self.names.clear();
        while bytes < MAX_BYTES
            && let Some(block) = blocks.next()
        {
            bytes += block.bytes();
            block.columns().for_each(|(column, packed)| pieces[column].push((self.names.len(), packed)));
            self.names.extend(block.keys());
        }
        let places = self.sort_keys(dictionary);
        let mut touched = FixedBitSet::with_capacity(self.keys.len());
        self.totals.resize(self.keys.len(), 0);
        for (sums, pieces) in self.sums.iter_mut().zip(pieces) {
            for (first_row, packed) in pieces {
                for (row, value) in cells::iter(packed) {
                    let place = places[first_row + row] as usize;
                    self.totals[place] = self.totals[place].wrapping_add(value);
                    touched.insert(place);
                }
            }
            sums.clear();
            sums.extend(touched.ones().map(|place| (place, std::mem::take(&mut self.totals[place]))));
            touched.clear();
        }
        !self.keys.is_empty()
    }

    /// Lists the keys, and gives each row's place among them.
    fn sort_keys(&mut self, dictionary: &mut Dictionary) -> Vec<u32> {
        let narrow = |id| u32::try_from(id).expect("`max_groups` bounds the keys");
        let mut order: Vec<(u32, u32)> =
            dictionary.intern_all(&self.names).into_iter().map(narrow).zip(0..).collect();
        radsort::sort_by_key(&mut order, |(id, _)| *id);
        // Which rows repeat a key cannot be predicted, so there is no branch. A key's first row is written last.
        let (mut places, mut count, mut last) = (vec![0; order.len()], 0, u32::MAX);
        for &(id, row) in &order {
            count += u32::from(std::mem::replace(&mut last, id) != id);
            places[row as usize] = count - 1;
        }
        self.keys.resize(count as usize, Key::default());
        for &(id, row) in order.iter().rev() {
            self.keys[places[row as usize] as usize] = Key { id: id as usize, first_row: row as usize };
        }
        places
    }

    pub fn name(&self, key: Key) -> &'a [u8] {
        self.names[key.first_row]
    }
}
