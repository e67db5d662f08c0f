//! One column of one batch: its buffers, and the values in them.

use arrow_ipc::RecordBatch;

use super::schema::{Buffers, Integer, Values};
use super::{malformed, unsupported};
use crate::DecodeError;
use crate::slot::{ABSENT, Cell, Converter};

pub(super) struct Array<'a> {
    pub length: usize,
    /// How many of its values are null, by its own word.
    pub nulls: usize,
    /// Bitmaps with a 0 for each null: its own and its parents'. Usually there are none.
    validity: Vec<&'a [u8]>,
    /// The buffers after the validity bitmap.
    buffers: Vec<&'a [u8]>,
}

/// Shares out a batch's buffers between its columns.
pub(super) fn arrays<'a>(
    columns: &[Buffers],
    batch: RecordBatch,
    data: &'a [u8],
) -> Result<Vec<Array<'a>>, DecodeError> {
    if batch.compression().is_some() {
        return Err(unsupported(
            "compression inside an Arrow stream",
            "it uncompressed, or gzip the whole body",
        ));
    }
    let mut nodes = batch.nodes().into_iter().flatten();
    let mut variadic_counts = batch.variadicBufferCounts().into_iter().flatten();
    let mut buffers = batch.buffers().into_iter().flatten();
    let array = |layout: &Buffers| {
        let node = nodes.next()?;
        let count = match *layout {
            Buffers::Fixed(count) => count,
            Buffers::Variadic => usize::try_from(variadic_counts.next()?).ok()?.checked_add(2)?,
        };
        let take = |_| buffers.next().and_then(|buffer| slice(data, buffer.offset(), buffer.length()));
        let mut buffers: Vec<&[u8]> = (0..count).map(take).collect::<Option<_>>()?;
        let bitmap = (!buffers.is_empty()).then(|| buffers.remove(0));
        let validity = bitmap.filter(|_| node.null_count() != 0).into_iter().collect();
        let nulls = usize::try_from(node.null_count()).unwrap_or_default();
        Some(Array { length: usize::try_from(node.length()).ok()?, nulls, validity, buffers })
    };
    columns.iter().map(array).collect::<Option<_>>().ok_or_else(damaged)
}

/// Calls `$read` with the function that decodes one integer of this type.
macro_rules! with_integer_type {
    ($integer:expr, |$decode:ident| $read:expr) => {
        with_integer_type!($integer, $decode, $read;
            (8, true) i8, (16, true) i16, (32, true) i32, (64, true) i64,
            (8, false) u8, (16, false) u16, (32, false) u32, (64, false) u64)
    };
    ($integer:expr, $decode:ident, $read:expr; $($shape:tt $type:ty),*) => {
        match ($integer.bits, $integer.signed) {
            $($shape => {
                let $decode = <$type>::from_le_bytes;
                $read
            })*
            _ => None,
        }
    };
}

impl<'a> Array<'a> {
    /// The array as a column of so many records, null wherever a struct around it is.
    pub fn within<'b>(
        &'b self,
        parents: impl Iterator<Item = &'b Self>,
        records: usize,
    ) -> Result<Self, DecodeError> {
        if self.length < records {
            return Err(damaged());
        }
        let validity = parents.chain([self]).flat_map(|array| array.validity.iter().copied()).collect();
        Ok(Self { length: records, nulls: self.nulls, validity, buffers: self.buffers.clone() })
    }

    /// The array, null also wherever this bitmap has a 0.
    pub fn masked<'b>(&'b self, mask: &'b [u8]) -> Array<'b> {
        let validity = self.validity.iter().copied().chain([mask]).collect();
        Array { validity, buffers: self.buffers.clone(), ..*self }
    }

    /// `None` if a bitmap is too short.
    #[inline]
    pub fn is_valid(&self, row: usize) -> Option<bool> {
        self.validity.iter().try_fold(true, |valid, bitmap| Some(valid & bit(bitmap, row)?))
    }

    /// Where the elements of a row begin, if this is a list whose offsets `decode` reads.
    pub fn offset<const N: usize>(&self, row: usize, decode: impl Fn([u8; N]) -> i64) -> Option<usize> {
        decode(*self.buffers.first()?.as_chunks().0.get(row)?).try_into().ok()
    }

    /// Gives `push` the cell for each value.
    pub fn read(&self, values: Values, slot: Converter, push: impl FnMut(Cell)) -> Result<(), DecodeError> {
        match values {
            Values::Null => self.each(std::iter::repeat(()), |()| Some(ABSENT), push),
            Values::Bool => self.each(0.., |row| Some(slot.boolean(bit(self.buffers[0], row)?)), push),
            Values::Integer(integer) => {
                with_integer_type!(integer, |decode| self
                    .fixed(|bytes| Some(slot.integer(decode(bytes))), push))
            }
            Values::Float32 => self.fixed(|bytes| Some(slot.float(f32::from_le_bytes(bytes))), push),
            Values::Float64 => self.fixed(|bytes| Some(slot.float(f64::from_le_bytes(bytes))), push),
            Values::Decimal128 { scale } => {
                self.fixed(|bytes| Some(slot.decimal(i128::from_le_bytes(bytes), scale)), push)
            }
            Values::Text => self.texts(|bytes| i32::from_le_bytes(bytes).into(), slot, push),
            Values::LargeText => self.texts(i64::from_le_bytes, slot, push),
            Values::TextView => self.fixed(|view| Some(slot.text(self.viewed(&view)?)), push),
        }
        .ok_or_else(damaged)
    }

    /// Gives `push` the dictionary's cell for each index.
    pub fn look_up(
        &self,
        indexes: Integer,
        dictionary: &[Cell],
        push: impl FnMut(Cell),
    ) -> Result<(), DecodeError> {
        let entry = |index: i128| dictionary.get(usize::try_from(index).ok()?).copied();
        with_integer_type!(indexes, |decode| self.fixed(|bytes| entry(decode(bytes).into()), push))
            .ok_or_else(damaged)
    }

    fn fixed<const N: usize>(
        &self,
        cell: impl Fn([u8; N]) -> Option<Cell>,
        push: impl FnMut(Cell),
    ) -> Option<()> {
        self.each(self.buffers[0].as_chunks().0.iter().copied(), cell, push)
    }

    fn texts<const N: usize>(
        &self,
        offset: impl Fn([u8; N]) -> i64,
        slot: Converter,
        push: impl FnMut(Cell),
    ) -> Option<()> {
        let text = |ends: &[[u8; N]]| {
            slice(self.buffers[1], offset(ends[0]), offset(ends[1]).checked_sub(offset(ends[0]))?)
        };
        self.each(self.buffers[0].as_chunks().0.windows(2), |ends| Some(slot.text(text(ends)?)), push)
    }

    /// A view is a length, and then either a short text or a prefix, a buffer's number and an offset.
    fn viewed<'b>(&'b self, view: &'b [u8; 16]) -> Option<&'b [u8]> {
        let [length, _, buffer, offset] =
            [0, 1, 2, 3].map(|word| i32::from_le_bytes(view.as_chunks().0[word]));
        match length {
            ..=12 => slice(view, 4, length.into()),
            _ => slice(self.buffers[1..].get(usize::try_from(buffer).ok()?)?, offset.into(), length.into()),
        }
    }

    /// `None` if the items run out or one is damaged. What lies under a null is never looked at.
    #[inline]
    fn each<T>(
        &self,
        mut items: impl Iterator<Item = T>,
        cell: impl Fn(T) -> Option<Cell>,
        mut push: impl FnMut(Cell),
    ) -> Option<()> {
        for row in 0..self.length {
            let item = items.next()?;
            push(if self.is_valid(row)? { cell(item)? } else { ABSENT });
        }
        Some(())
    }
}

fn slice(bytes: &[u8], offset: i64, length: i64) -> Option<&[u8]> {
    bytes.get(usize::try_from(offset).ok()?..)?.get(..usize::try_from(length).ok()?)
}

fn bit(bitmap: &[u8], index: usize) -> Option<bool> {
    Some(bitmap.get(index / 8)? >> (index % 8) & 1 == 1)
}

pub(super) fn damaged() -> DecodeError {
    malformed("a column's buffers do not match its type and length")
}
