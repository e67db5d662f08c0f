//! Rows of sums by key, turned so that each table reads only its own sums, and no key's bytes.

use safezone_protocol::Dictionary;

use crate::window::cells;

/// How much of the packed rows is turned at a time. It bounds the memory that a flood takes.
const MAX_BYTES: usize = 2 << 20;

/// Some rows, with those of one key added up.
#[derive(Default)]
pub(super) struct Columns<'a> {
    /// In the order of their ids, which is mostly that of their slots in any table. So each array is walked one way.
    pub keys: Vec<Key>,
    /// For each sum of a row, the keys that have it, by their places in `keys`, and its values.
    pub sums: Vec<Vec<(usize, i128)>>,
    /// Each row's key and cells.
    names: Vec<&'a [u8]>,
    packed: Vec<&'a [u8]>,
}

#[derive(Clone, Copy)]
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
        rows: &mut impl Iterator<Item = (&'a [u8], &'a [u8])>,
        dictionary: &mut Dictionary,
    ) -> bool {
        let (Self { keys, sums, names, packed }, mut bytes) = (self, 0);
        keys.clear();
        names.clear();
        packed.clear();
        sums.iter_mut().for_each(Vec::clear);
        while bytes < MAX_BYTES
            && let Some((name, row)) = rows.next()
        {
            bytes += 1 + name.len() + row.len();
            names.push(name);
            packed.push(row);
        }
        let narrow = |id| u32::try_from(id).expect("`max_groups` bounds the keys");
        let mut order: Vec<(u32, u32)> =
            dictionary.intern_all(names).into_iter().map(narrow).zip(0..).collect();
        radsort::sort_by_key(&mut order, |(id, _)| *id);
        for (id, row) in order.into_iter().map(|(id, row)| (id as usize, row as usize)) {
            if keys.last().is_none_or(|last| last.id != id) {
                keys.push(Key { id, first_row: row });
            }
            let place = keys.len() - 1;
            for (column, value) in cells::iter(packed[row]) {
                match sums[column].last_mut() {
                    Some((last, sum)) if *last == place => *sum = value.wrapping_add(*sum),
                    _ => sums[column].push((place, value)),
                }
            }
        }
        !keys.is_empty()
    }

    pub fn name(&self, key: Key) -> &'a [u8] {
        self.names[key.first_row]
    }
}
