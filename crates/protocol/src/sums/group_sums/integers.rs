//! Arrays of exact 128-bit integers that take only the bytes that their values need.
//!
//! Most keys are rare, so most sums fit in one byte. An array has no end: what was never written is zero.

use prefetch_index::prefetch_index;

/// An array in which every value takes the room of the largest that it has held. Sums wrap only at 128 bits.
#[derive(Clone, Debug)]
pub struct Integers(Width);

#[derive(Clone, Debug)]
enum Width {
    I8(Vec<i8>),
    I16(Vec<i16>),
    I32(Vec<i32>),
    I64(Vec<i64>),
    I128(Vec<i128>),
}

/// Evaluates an expression on the vector, whichever type it has.
macro_rules! with_vec {
    ($width:expr, $values:ident => $body:expr) => {
        match $width {
            Width::I8($values) => $body,
            Width::I16($values) => $body,
            Width::I32($values) => $body,
            Width::I64($values) => $body,
            Width::I128($values) => $body,
        }
    };
}

impl Default for Integers {
    fn default() -> Self {
        Self(Width::I8(Vec::new()))
    }
}

impl Integers {
    /// The value at an index.
    #[inline]
    pub fn get(&self, index: usize) -> i128 {
        with_vec!(&self.0, values => read(values, index))
    }

    /// Replaces the value at an index.
    #[inline]
    pub fn set(&mut self, index: usize, value: i128) {
        self.update(index, |_| value);
    }

    /// Adds to the value at an index.
    #[inline]
    pub fn add(&mut self, index: usize, more: i128) {
        self.update(index, |value| value.wrapping_add(more));
    }

    /// Has the processor fetch a value that will soon be used.
    #[inline]
    pub fn prefetch(&self, index: usize) {
        with_vec!(&self.0, values => prefetch_index(values, index));
    }

    #[inline]
    fn update(&mut self, index: usize, change: impl Fn(i128) -> i128) {
        if !with_vec!(&mut self.0, values => try_update(values, index, &change)) {
            self.grow_and_set(index, change(self.get(index)));
        }
    }

    #[cold]
    fn grow_and_set(&mut self, index: usize, value: i128) {
        fn widen<Narrow: Copy, Wide: From<Narrow>>(values: &[Narrow]) -> Vec<Wide> {
            values.iter().map(|&value| value.into()).collect()
        }
        with_vec!(&mut self.0, values => values.resize(values.len().max((index + 1).next_multiple_of(16)), 0));
        while !with_vec!(&mut self.0, values => try_update(values, index, |_| value)) {
            self.0 = match &self.0 {
                Width::I8(values) => Width::I16(widen(values)),
                Width::I16(values) => Width::I32(widen(values)),
                Width::I32(values) => Width::I64(widen(values)),
                Width::I64(values) => Width::I128(widen(values)),
                Width::I128(_) => unreachable!("every value fits 128 bits"),
            };
        }
    }
}

#[inline]
fn read<T: Copy + Into<i128>>(values: &[T], index: usize) -> i128 {
    values.get(index).map_or(0, |&value| value.into())
}

/// False, and nothing is changed, if the index is beyond the end or the new value does not fit.
#[inline]
fn try_update<T>(values: &mut [T], index: usize, change: impl Fn(i128) -> i128) -> bool
where
    T: Copy + Into<i128> + TryFrom<i128>,
{
    let Some(value) = values.get_mut(index) else { return false };
    T::try_from(change((*value).into())).map(|new| *value = new).is_ok()
}
