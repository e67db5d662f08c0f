//! One grouping's sums by key, on their way from a batch to the window.
//!
//! The threads that parse make them, and one thread adds them all up. So they are laid out for that one: sum by sum.

use std::sync::Arc;

use safezone_rules::Batch;
use safezone_rules::sums::Grouping;

use super::cells::Packer;
use crate::varint;

/// A block is read whole, so this bounds the memory that a flood takes then.
const BLOCK_ROWS: usize = 8192;

/// A key may have several rows. They are packed, so that a flood of keys takes about the room that it came in.
#[derive(Clone, Debug)]
pub(super) struct Rows {
    pub grouping: Arc<Grouping>,
    /// [`Block`]s, end to end. Each part of one has its length first.
    bytes: Vec<u8>,
    /// One for each member of the grouping.
    pub left_out: Vec<LeftOut>,
}

/// Why records that would count for a rule have no row.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct LeftOut {
    /// Some have a key that is longer than the rule allows.
    pub has_long_key: bool,
    /// Some have no key.
    pub has_keyless: bool,
}

/// Some rows.
#[derive(Clone, Copy)]
pub(super) struct Block<'a> {
    pub rows: usize,
    keys: &'a [u8],
    columns: &'a [u8],
}

/// A block that is being made.
struct Draft {
    rows: usize,
    keys: Vec<u8>,
    columns: Vec<Packer>,
}

impl Rows {
    /// Stops keeping rows once they are beyond `max_bytes`.
    pub fn of(grouping: &Arc<Grouping>, batch: &Batch, max_bytes: usize) -> Self {
        let (mut bytes, mut left_out) = (Vec::new(), vec![LeftOut::default(); grouping.members().len()]);
        let keys = Vec::with_capacity(32 * batch.records.min(BLOCK_ROWS));
        let mut draft = Draft { rows: 0, keys, columns: vec![Packer::default(); grouping.width()] };
        // A block of many sums is ended sooner.
        let block_rows = (64 * BLOCK_ROWS / grouping.width()).clamp(1, BLOCK_ROWS);
        let keyless = grouping.accumulate(batch, |key, sums| {
            if key.as_bytes().len() > grouping.max_key_bytes() {
                for (left_out, member) in left_out.iter_mut().zip(grouping.members()) {
                    left_out.has_long_key |= sums[member.records] > 0;
                }
            } else if bytes.len() <= max_bytes {
                varint::put_bytes(&mut draft.keys, key.as_bytes());
                draft.columns.iter_mut().zip(sums).for_each(|(column, &sum)| column.push(draft.rows, sum));
                draft.rows += 1;
                if draft.rows == block_rows {
                    draft.move_to(&mut bytes);
                }
            }
        });
        draft.move_to(&mut bytes);
        left_out.iter_mut().zip(keyless).for_each(|(left_out, is_so)| left_out.has_keyless = is_so);
        Self { grouping: Arc::clone(grouping), bytes, left_out }
    }

    /// Adds later rows of the same grouping.
    pub fn append(&mut self, later: &Self) {
        self.bytes.extend_from_slice(&later.bytes);
        for (left_out, more) in self.left_out.iter_mut().zip(&later.left_out) {
            left_out.has_long_key |= more.has_long_key;
            left_out.has_keyless |= more.has_keyless;
        }
    }

    /// The memory that they take.
    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn blocks(&self) -> impl Iterator<Item = Block<'_>> {
        let mut bytes = self.bytes.as_slice();
        std::iter::from_fn(move || {
            let rows = varint::take(&mut bytes)?.try_into().ok()?;
            Some(Block {
                rows,
                keys: varint::take_bytes(&mut bytes)?,
                columns: varint::take_bytes(&mut bytes)?,
            })
        })
    }
}

impl<'a> Block<'a> {
    pub fn bytes(self) -> usize {
        self.keys.len() + self.columns.len()
    }

    /// Each row's key.
    pub fn keys(mut self) -> impl Iterator<Item = &'a [u8]> {
        std::iter::from_fn(move || varint::take_bytes(&mut self.keys))
    }

    /// The place in a row of each sum that is not zero in all, and its [`cells`](super::cells) by row.
    pub fn columns(mut self) -> impl Iterator<Item = (usize, &'a [u8])> {
        std::iter::from_fn(move || {
            Some((varint::take(&mut self.columns)?.try_into().ok()?, varint::take_bytes(&mut self.columns)?))
        })
    }
}

impl Draft {
    fn move_to(&mut self, out: &mut Vec<u8>) {
        if self.rows == 0 {
            return;
        }
        let mut columns = Vec::with_capacity(self.columns.iter().map(|it| it.bytes.len() + 4).sum());
        for (place, column) in (0..).zip(&mut self.columns).filter(|(_, it)| !it.bytes.is_empty()) {
            varint::put(&mut columns, place);
            varint::put_bytes(&mut columns, &std::mem::take(column).bytes);
        }
        out.reserve(self.keys.len() + columns.len() + 12);
        varint::put(out, std::mem::take(&mut self.rows) as u64);
        varint::put_bytes(out, &self.keys);
        varint::put_bytes(out, &columns);
        self.keys.clear();
    }
}
