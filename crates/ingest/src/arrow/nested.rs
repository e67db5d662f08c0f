//! Fields that lie in lists and maps, where a column's rows are not the records.

use super::array::{Array, damaged};
use super::schema::{Nesting, Source};
use crate::DecodeError;
use crate::slot::Slot;
use crate::texts::Texts;

/// For each row of a column, the record that has it at some field's path.
pub(super) struct Owners(Vec<Option<u32>>);

impl Owners {
    /// The most memory that [`Self::of`] takes, which has the owners of two columns at a time.
    pub fn bytes_to_find(
        source: &Source,
        arrays: &[Array],
        max_elements: usize,
    ) -> Result<usize, DecodeError> {
        let longest = columns(source).map(|column| arrays[column].length).max().unwrap_or(0);
        if longest > max_elements {
            return Err(DecodeError::TooLarge {
                limit: max_elements,
                unit: "elements in the lists of one column",
            });
        }
        Ok(2 * longest * size_of::<Option<u32>>())
    }

    /// Those of a field's values, found by following its parents inward.
    pub fn of(source: &Source, arrays: &[Array], records: usize) -> Result<Self, DecodeError> {
        let mut owners = Self((0..).take(records).map(Some).collect());
        for (parent, child) in source.parents.iter().zip(columns(source).skip(1)) {
            owners = owners
                .inward(&arrays[parent.column], &parent.nesting, arrays[child].length)
                .ok_or_else(damaged)?;
            if let Nesting::Entry { keys: (keys, values), key } = &parent.nesting {
                if arrays[*keys].length != owners.0.len() {
                    return Err(damaged());
                }
                let mut rows = owners.0.iter_mut();
                arrays[*keys].read(*values, Slot::key(key).converter(&Texts::default()), |cell| {
                    if let Some(owner) = rows.next().filter(|_| cell != Ok(0)) {
                        *owner = None;
                    }
                })?;
            }
        }
        Ok(owners)
    }

    pub fn records(&self) -> impl Iterator<Item = Option<usize>> {
        self.0.iter().map(|owner| owner.map(|record| record as usize))
    }

    /// A bitmap of the rows that some record has.
    pub fn mask(&self) -> Vec<u8> {
        let byte =
            |rows: &[Option<u32>]| rows.iter().rfold(0, |byte, row| byte << 1 | u8::from(row.is_some()));
        self.0.chunks(8).map(byte).collect()
    }

    /// The owners of the rows of a column that lies in `parent`. `None` if its offsets are damaged.
    fn inward(&self, parent: &Array, nesting: &Nesting, rows: usize) -> Option<Self> {
        let start = |row: usize| match nesting {
            Nesting::Struct | Nesting::Entry { .. } => Some(row),
            Nesting::List => parent.offset(row, |bytes| i32::from_le_bytes(bytes).into()),
            Nesting::LargeList => parent.offset(row, i64::from_le_bytes),
            Nesting::FixedSizeList(size) => row.checked_mul(*size),
        };
        let mut inner = vec![None; rows];
        for (row, owner) in self.0.iter().enumerate() {
            let is_valid = parent.is_valid(row)?;
            inner.get_mut(start(row)?..start(row + 1)?)?.fill(owner.filter(|_| is_valid));
        }
        Some(Self(inner))
    }
}

/// The columns that lead to a field's values, from the outermost to their own.
fn columns(source: &Source) -> impl Iterator<Item = usize> {
    source.parents.iter().map(|parent| parent.column).chain([source.column])
}
