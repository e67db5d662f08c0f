//! From the columns of one batch to a cell for each record.

use super::array::Array;
use super::nested::Owners;
use super::schema::Source;
use crate::slot::{self, ABSENT, Cell, Converter};
use crate::{Charge, DecodeError};

/// A column that holds a field.
#[derive(Clone)]
pub(super) struct Input<'a> {
    pub source: &'a Source,
    /// If it has a dictionary, the field's cell for each entry.
    pub dictionary: Vec<Cell>,
}

pub(super) struct Rows<'a> {
    pub arrays: Vec<Array<'a>>,
    pub records: usize,
    pub max_elements: usize,
    pub charge: &'a Charge,
}

impl Rows<'_> {
    /// Gives `push` each record's cell.
    pub fn read(
        &self,
        input: &Input,
        converter: Converter,
        push: impl FnMut(Cell),
    ) -> Result<(), DecodeError> {
        let (source, arrays) = (input.source, &self.arrays[..]);
        let values = &arrays[source.column];
        if source.is_flat() {
            let parents = source.parents.iter().map(|parent| &arrays[parent.column]);
            return input.read(&values.within(parents, self.records)?, converter, push);
        }
        self.gather(Owners::bytes_to_find(source, arrays, self.max_elements)?, push, |cells| {
            let owners = Owners::of(source, arrays, self.records)?;
            let mut records = owners.records();
            input.read(&values.masked(&owners.mask()), converter, |cell| {
                if let Some(record) = records.next().flatten() {
                    cells[record] = slot::merge(cells[record], cell);
                }
            })
        })
    }

    /// The same, from the last of several columns that has a value for the record.
    pub fn read_last_of(
        &self,
        inputs: &[Input],
        converter: Converter,
        push: impl FnMut(Cell),
    ) -> Result<(), DecodeError> {
        self.gather(0, push, |cells| {
            inputs.iter().try_for_each(|input| {
                let mut cells = cells.iter_mut();
                self.read(input, converter, |cell| {
                    if let Some(known) = cells.next().filter(|_| cell != ABSENT) {
                        *known = cell;
                    }
                })
            })
        })
    }

    /// Gives `push` the cells that `fill` has set, which needs so much more memory meanwhile.
    fn gather(
        &self,
        more_bytes: usize,
        push: impl FnMut(Cell),
        fill: impl FnOnce(&mut [Cell]) -> Result<(), DecodeError>,
    ) -> Result<(), DecodeError> {
        let bytes = more_bytes + self.records * size_of::<Cell>();
        self.charge.add(bytes)?;
        let mut cells = vec![ABSENT; self.records];
        fill(&mut cells)?;
        cells.into_iter().for_each(push);
        self.charge.release(bytes);
        Ok(())
    }
}

impl Input<'_> {
    fn read(&self, values: &Array, converter: Converter, push: impl FnMut(Cell)) -> Result<(), DecodeError> {
        match self.source.dictionary {
            Some((_, indexes)) => values.look_up(indexes, &self.dictionary, push),
            None => values.read(self.source.values, converter, push),
        }
    }
}
