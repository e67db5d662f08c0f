//! Rows of sums by key, turned so that each table reads only its own sums, and no key's bytes.

use safezone_protocol::Dictionary;

use crate::window::cells;

/// How much of the packed rows is turned at a time. It bounds the memory that a flood takes, and fits a processor's cache.
const MAX_BYTES: usize = 128 << 10;

/// Some rows. A key may have several.
#[derive(Default)]
pub(super) struct Columns<'a> {
    /// Each row's key, and its id.
    pub keys: Vec<&'a [u8]>,
    pub ids: Vec<usize>,
    /// For each sum of a row, the rows that have it, in order, and its values.
    pub sums: Vec<Vec<(usize, i128)>>,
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
        self.keys.clear();
        self.sums.iter_mut().for_each(Vec::clear);
        let mut bytes = 0;
        while bytes < MAX_BYTES
            && let Some((key, packed)) = rows.next()
        {
            bytes += 1 + key.len() + packed.len();
            cells::iter(packed).for_each(|(column, value)| self.sums[column].push((self.keys.len(), value)));
            self.keys.push(key);
        }
        self.ids = dictionary.intern_all(&self.keys);
        !self.keys.is_empty()
    }
}
