//! Arrays of exact 128-bit integers that take only the bytes that their values need.
//!
//! Most keys are rare, so most sums fit in one byte. An array has no end: what was never written is zero.

use std::sync::Arc;

use crate::Tick;

const PAGE_LEN: usize = 512;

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

static ZEROS: Integers = Integers(Width::I8(Vec::new()));

impl Default for Integers {
    fn default() -> Self {
        ZEROS.clone()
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

    fn truncate(&mut self, len: usize) {
        with_vec!(&mut self.0, values => {
            values.truncate(len);
            values.shrink_to(2 * len);
        });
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

fn visit_unequal<A, B>(ours: &[A], theirs: &[B], mut visit: impl FnMut(usize))
where
    A: Copy + Into<i128>,
    B: Copy + Into<i128>,
{
    // Which values differ cannot be predicted, so they are found without a branch.
    for (block, (ours, theirs)) in ours.chunks(64).zip(theirs.chunks(64)).enumerate() {
        let pairs = ours.iter().zip(theirs).rev();
        let mut unequal = pairs.fold(0_u64, |bits, (&a, &b)| bits << 1 | u64::from(a.into() != b.into()));
        while unequal != 0 {
            visit(block * 64 + unequal.trailing_zeros() as usize);
            unequal &= unequal - 1;
        }
    }
    let rest = ours.len().min(theirs.len())..ours.len().max(theirs.len());
    rest.filter(|&index| read(ours, index) != read(theirs, index)).for_each(visit);
}

/// [`Integers`] in pages, each as wide as its own values need. A clone shares every page that neither has changed.
#[derive(Clone, Debug, Default)]
pub struct PagedIntegers {
    pages: Vec<Arc<Integers>>,
}

impl PartialEq for PagedIntegers {
    fn eq(&self, other: &Self) -> bool {
        let mut is_equal = true;
        self.differences(other, |_| is_equal = false);
        is_equal
    }
}

impl PagedIntegers {
    /// The value at an index.
    #[inline]
    pub fn get(&self, index: usize) -> i128 {
        self.page(index / PAGE_LEN).get(index % PAGE_LEN)
    }

    /// The value at an index, in an array of ticks.
    pub fn tick(&self, index: usize) -> Tick {
        Tick(self.get(index).try_into().expect("the array holds ticks"))
    }

    /// Replaces the value at an index.
    pub fn set(&mut self, index: usize, value: impl Into<i128>) {
        let value = value.into();
        if self.get(index) != value {
            self.page_mut(index / PAGE_LEN).set(index % PAGE_LEN, value);
        }
    }

    /// Adds to the values at some indexes. That is fastest if they ascend.
    #[inline]
    pub fn add_all(&mut self, mut terms: impl Iterator<Item = (usize, i128)>) {
        let Some((first, more)) = terms.next() else { return };
        let (mut number, mut page) = (first / PAGE_LEN, self.page_mut(first / PAGE_LEN));
        page.add(first % PAGE_LEN, more);
        for (index, more) in terms {
            if index / PAGE_LEN != number {
                number = index / PAGE_LEN;
                page = self.page_mut(number);
            }
            page.add(index % PAGE_LEN, more);
        }
    }

    /// Makes every value from this index on zero, and gives back their memory.
    pub fn truncate(&mut self, len: usize) {
        self.pages.truncate(len.div_ceil(PAGE_LEN));
        if let Some(last) = self.pages.get_mut(len / PAGE_LEN) {
            Arc::make_mut(last).truncate(len % PAGE_LEN);
        }
    }

    /// Visits each index at which another array has another value.
    pub(super) fn differences(&self, other: &Self, mut visit: impl FnMut(usize)) {
        for number in 0..self.pages.len().max(other.pages.len()) {
            let (ours, theirs) = (self.page(number), other.page(number));
            if !std::ptr::eq(ours, theirs) {
                let visit = |index| visit(number * PAGE_LEN + index);
                with_vec!(&ours.0, ours => with_vec!(&theirs.0, theirs => visit_unequal(ours, theirs, visit)));
            }
        }
    }

    pub(super) fn held_bytes(&self) -> usize {
        let bytes = |page: &Arc<Integers>| with_vec!(&page.0, values => size_of_val(values.as_slice()));
        self.pages.iter().map(|page| size_of::<Integers>() + bytes(page)).sum()
    }

    #[inline]
    fn page(&self, number: usize) -> &Integers {
        self.pages.get(number).map_or(&ZEROS, |page| page)
    }

    fn page_mut(&mut self, number: usize) -> &mut Integers {
        if number >= self.pages.len() {
            self.pages.resize(number + 1, Arc::default());
        }
        Arc::make_mut(&mut self.pages[number])
    }
}
