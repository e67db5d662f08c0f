//! Rows of sums by key, turned so that each table reads only its own sums, and no key's bytes.

use safezone_protocol::Dictionary;

use crate::window::cells;

/// How much of the packed rows is turned at a time. It bounds the memory that a flood takes.
const MAX_BYTES: usize = 1 << 20;

/// Some rows, with those of one key added up.
pub(super) struct Columns<'a> {
    /// In the order of their ids, which is mostly that of their slots in any table.
    pub keys: Vec<Key<'a>>,
    /// For each sum of a row, the keys that have it, by their places in `keys`, and its values.
    pub sums: Vec<Vec<(usize, i128)>>,
}

#[derive(Clone, Copy)]
pub(super) struct Key<'a> {
    pub id: usize,
    pub bytes: &'a [u8],
    /// Which of the rows was its first.
    pub first_row: usize,
}

impl<'a> Columns<'a> {
    /// Takes the next rows, which have `width` sums, and interns their keys. `None` if there are no more.
    pub fn take(
        rows: &mut impl Iterator<Item = (&'a [u8], &'a [u8])>,
        width: usize,
        dictionary: &mut Dictionary,
    ) -> Option<Self> {
        let (mut names, mut packed, mut bytes) = (Vec::new(), Vec::new(), 0);
        while bytes < MAX_BYTES
            && let Some((name, row)) = rows.next()
        {
            bytes += 1 + name.len() + row.len();
            names.push(name);
            packed.push(row);
        }
        let ids = dictionary.intern_all(&names);
        // One integer sorts several times faster than a pair.
        let mut order =
            Vec::from_iter(ids.iter().zip(0..).map(|(&id, row): (_, u64)| (id as u64) << 32 | row));
        order.sort_unstable();
        let (mut keys, mut sums) = (Vec::<Key>::with_capacity(ids.len()), vec![Vec::new(); width]);
        for row in order.into_iter().map(|both| (both & 0xffff_ffff) as usize) {
            if keys.last().is_none_or(|last| last.id != ids[row]) {
                keys.push(Key { id: ids[row], bytes: names[row], first_row: row });
            }
            let place = keys.len() - 1;
            for (column, value) in cells::iter(packed[row]) {
                match sums[column].last_mut() {
                    Some((last, sum)) if *last == place => *sum = value.wrapping_add(*sum),
                    _ => sums[column].push((place, value)),
                }
            }
        }
        (!keys.is_empty()).then_some(Self { keys, sums })
    }
}
