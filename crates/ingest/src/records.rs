//! Builds a batch one record at a time.

use safezone_rules::Batch;

use crate::paths::Place;
use crate::slot::{self, ABSENT, Cell, Converter, Flaw};
use crate::texts::Dictionaries;
use crate::time::Time;
use crate::{DecodeError, Decoded, Decoder};

/// The columns of a batch that is no larger never have to grow.
const FEW_RECORDS: usize = 100;
/// Records are charged for so many at a time, before they are taken.
const CHARGED_RECORDS: usize = 256;

/// The cells of a record that is being read. Where a key comes twice, the last one wins.
#[derive(Clone)]
pub(crate) struct Row<'a> {
    pub decoder: &'a Decoder,
    texts: &'a Dictionaries,
    cells: Vec<Cell>,
}

/// What has been read under those keys of one object that have fields under them.
#[derive(Default)]
pub(crate) struct Parents(Vec<Change>);

struct Change {
    /// See [`Place::parent`].
    parent: usize,
    slot: usize,
    before: Cell,
    after: Cell,
}

impl<'a> Row<'a> {
    pub fn new(decoder: &'a Decoder, texts: &'a Dictionaries) -> Self {
        Self { decoder, texts, cells: vec![ABSENT; decoder.slots.len()] }
    }

    #[inline]
    pub fn reset(&mut self, to: &Self) {
        self.cells.copy_from_slice(&to.cells);
    }

    pub fn has_cells_of(&self, other: &Self) -> bool {
        self.cells == other.cells
    }

    pub fn copy_time(&mut self, from: &Self) {
        if let Some(slot) = self.decoder.time_slot() {
            self.cells[slot] = from.cells[slot];
        }
    }

    /// Sets the time of a record whose format has a place of its own for it.
    pub fn set_time(&mut self, cell: impl FnOnce(Converter) -> Cell) {
        if let Some(slot) = self.decoder.time_slot() {
            self.cells[slot] = cell(self.decoder.slots[slot].converter(self.texts.of(slot)));
        }
    }

    /// Whether a time is wanted, and the record has none so far.
    pub fn lacks_time(&self) -> bool {
        self.decoder.time_slot().is_some_and(|slot| self.lacks(slot))
    }

    /// Whether a time is wanted, and the record has none so far that is an instant beyond doubt.
    pub fn lacks_instant(&self) -> bool {
        let is_instant = |slot: usize| matches!(self.cells[slot].map(Time::unpack), Ok(Time::Unix(_)));
        self.decoder.time_slot().is_some_and(|slot| self.lacks(slot) || !is_instant(slot))
    }

    /// Has `read` read the value of one of an object's keys. If the key has come before, what lay under it then is taken back.
    #[inline(always)]
    pub fn read_member<E>(
        &mut self,
        parents: &mut Parents,
        place: &Place,
        read: impl FnOnce(&mut Self) -> Result<(), E>,
    ) -> Result<(), E> {
        let Some(parent) = place.parent else { return read(self) };
        for change in parents.0.extract_if(.., |change| change.parent == parent) {
            if self.cells[change.slot] == change.after {
                self.cells[change.slot] = change.before;
            }
        }
        let before = self.cells.clone();
        read(self)?;
        let cells = before.into_iter().zip(&self.cells).enumerate();
        let changed = cells.filter(|(_, (before, after))| before != *after);
        parents.0.extend(changed.map(|(slot, (before, &after))| Change { parent, slot, before, after }));
        Ok(())
    }

    /// Has `read` read a list at `place`. Its elements are merged with each other, and replace what the record had before.
    pub fn read_list<E>(
        &mut self,
        place: &Place,
        read: impl FnOnce(&mut Self) -> Result<(), E>,
    ) -> Result<(), E> {
        self.set(place, |_| ABSENT);
        if !place.leads_further() {
            return read(self);
        }
        let before = self.cells.clone();
        self.cells.fill(ABSENT);
        read(self)?;
        let unset = self.cells.iter_mut().zip(before).filter(|(cell, _)| **cell == ABSENT);
        unset.for_each(|(cell, before)| *cell = before);
        Ok(())
    }

    /// Has `read` read an element of a list, and merges it with the earlier ones.
    pub fn read_element<E>(
        &mut self,
        is_first: bool,
        read: impl FnOnce(&mut Self) -> Result<(), E>,
    ) -> Result<(), E> {
        let earlier = if is_first { Vec::new() } else { self.cells.clone() };
        read(self)?;
        self.cells.iter_mut().zip(earlier).for_each(|(cell, earlier)| *cell = slot::merge(earlier, *cell));
        Ok(())
    }

    /// Whether this column has no value so far.
    pub fn lacks(&self, slot: usize) -> bool {
        self.cells[slot] == ABSENT
    }

    /// Gives a value to each field whose path is `place`.
    #[inline]
    pub fn set(&mut self, place: &Place, cell: impl Fn(Converter) -> Cell) {
        for &slot in &place.slots {
            // A cell that was copied whole, just after it had been written in halves, would stall the processor.
            let cell = cell(self.decoder.slots[slot].converter(self.texts.of(slot)));
            self.cells[slot] = Ok(cell.unwrap_or_default());
            if let Err(flaw) = cell {
                self.set_flaw(slot, flaw);
            }
        }
    }

    #[cold]
    #[inline(never)]
    fn set_flaw(&mut self, slot: usize, flaw: Flaw) {
        self.cells[slot] = Err(flaw);
    }
}

pub(crate) struct Records<'a> {
    decoder: &'a Decoder,
    decoded: Decoded,
}

/// How far a batch had got.
#[derive(Clone, Copy)]
pub(crate) struct Mark {
    records: usize,
    rejected: usize,
    unreadable: usize,
    problems: usize,
}

impl<'a> Records<'a> {
    pub fn new(decoder: &'a Decoder) -> Self {
        let columns = decoder.slots.iter().map(|_| Vec::with_capacity(FEW_RECORDS)).collect();
        let batch = Batch { records: 0, columns, ..Batch::default() };
        Self { decoder, decoded: Decoded { batch, ..Decoded::default() } }
    }

    /// The number of the record that comes next, counting from 1.
    pub fn next_number(&self) -> usize {
        self.decoded.batch.records + self.decoded.flaws.rejected + 1
    }

    /// Takes the record, without the fields that could not be read.
    #[inline]
    pub fn push(&mut self, line: usize, row: &Row) -> Result<(), DecodeError> {
        self.decoder.limits.check_records(self.next_number())?;
        let Decoded { batch, flaws, times, .. } = &mut self.decoded;
        if batch.records.is_multiple_of(CHARGED_RECORDS) {
            // Its line's number takes as much as a cell.
            let begun = batch.columns.iter().filter(|column| !column.is_empty()).count();
            row.texts.charge_cells(CHARGED_RECORDS * (begun + 1))?;
        }
        for (slot, (column, &cell)) in batch.columns.iter_mut().zip(&row.cells).enumerate() {
            let cell = self.decoder.settle(slot, cell, line, flaws);
            // A column begins with its first value.
            if column.is_empty() {
                if cell == Batch::ABSENT {
                    continue;
                }
                row.texts.charge_cells((batch.records + 1).next_multiple_of(CHARGED_RECORDS))?;
                column.resize(batch.records, Batch::ABSENT);
            }
            column.push(cell);
        }
        batch.records += 1;
        if self.decoder.slots.len() > self.decoder.fields {
            times.lines.push(line);
        }
        Ok(())
    }

    pub fn reject(&mut self, line: usize, reason: impl FnOnce() -> String) -> Result<(), DecodeError> {
        self.decoder.limits.check_records(self.next_number())?;
        self.decoded.flaws.reject(line, reason);
        Ok(())
    }

    pub fn mark(&self) -> Mark {
        let Decoded { batch, flaws, .. } = &self.decoded;
        Mark {
            records: batch.records,
            rejected: flaws.rejected,
            unreadable: flaws.unreadable,
            problems: flaws.problems.len(),
        }
    }

    /// Takes back all that has come since.
    pub fn rewind(&mut self, mark: Mark) {
        let Decoded { batch, flaws, times } = &mut self.decoded;
        (batch.records, flaws.rejected, flaws.unreadable) = (mark.records, mark.rejected, mark.unreadable);
        batch.columns.iter_mut().for_each(|column| column.truncate(mark.records));
        times.lines.truncate(mark.records);
        flaws.problems.truncate(mark.problems);
    }

    pub fn finish(self) -> Decoded {
        self.decoded
    }
}
