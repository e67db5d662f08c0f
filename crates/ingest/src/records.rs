//! Builds a batch one record at a time.

use safezone_rules::Batch;

use crate::paths::Place;
use crate::slot::{ABSENT, Cell, Slot};
use crate::{DecodeError, Decoded, Decoder};

/// The cells of a record that is being read. Where a key comes twice, the last one wins.
#[derive(Clone)]
pub(crate) struct Row<'a> {
    pub decoder: &'a Decoder,
    cells: Vec<Cell>,
}

impl<'a> Row<'a> {
    pub fn new(decoder: &'a Decoder) -> Self {
        Self { decoder, cells: vec![ABSENT; decoder.slots.len()] }
    }

    pub fn clear(&mut self) {
        self.cells.fill(ABSENT);
    }

    /// Gives a value to each field whose path is `place`.
    #[inline]
    pub fn set(&mut self, place: &Place, cell: impl Fn(&Slot) -> Cell) {
        for &slot in &place.slots {
            self.cells[slot] = cell(&self.decoder.slots[slot]);
        }
    }
}

pub(crate) struct Records<'a> {
    decoder: &'a Decoder,
    decoded: Decoded,
}

impl<'a> Records<'a> {
    pub fn new(decoder: &'a Decoder) -> Self {
        let batch = Batch { records: 0, columns: vec![Vec::new(); decoder.slots.len()], ..Batch::default() };
        Self { decoder, decoded: Decoded { batch, ..Decoded::default() } }
    }

    /// The number of the record that comes next, counting from 1.
    pub fn next_number(&self) -> usize {
        self.decoded.batch.records + self.decoded.rejected + 1
    }

    /// Takes the record, or rejects it for its first flaw.
    pub fn push(&mut self, line: usize, row: &Row) -> Result<(), DecodeError> {
        let flaw =
            row.cells.iter().zip(&self.decoder.slots).find_map(|(cell, slot)| Some((cell.err()?, slot)));
        if let Some((flaw, slot)) = flaw {
            return self.reject(line, || slot.reason(flaw));
        }
        self.decoder.limits.check_records(self.next_number())?;
        let batch = &mut self.decoded.batch;
        batch
            .columns
            .iter_mut()
            .zip(row.cells.iter().flatten())
            .for_each(|(column, &value)| column.push(value));
        batch.records += 1;
        Ok(())
    }

    pub fn reject(&mut self, line: usize, reason: impl FnOnce() -> String) -> Result<(), DecodeError> {
        self.decoder.limits.check_records(self.next_number())?;
        self.decoded.reject(line, reason);
        Ok(())
    }

    pub fn finish(self) -> Decoded {
        self.decoded
    }
}
