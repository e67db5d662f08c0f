//! Arrays of exact 128-bit integers whose clones share the pages that neither has changed.

use std::sync::Arc;

use fixedbitset::Block;
use prefetch_index::prefetch_index;

use crate::Tick;

/// With its counts of references, a page is just under a power of two. The allocator would round one just over up by a quarter.
const PAGE_LEN: usize = 960;
const BLOCK_LEN: usize = Block::BITS as usize;

/// Like [`Integers`](super::Integers), but each page is only as wide as its own values need.
#[derive(Clone, Debug, Default)]
pub struct PagedIntegers {
    pages: Vec<Page>,
}

/// It may end early, and the rest is zero. Its width lies beside the pointer, so that reading a value misses the cache only once.
#[derive(Clone, Debug)]
enum Page {
    Zeros,
    I8(Arc<[i8]>),
    I16(Arc<[i16]>),
    I32(Arc<[i32]>),
    I64(Arc<[i64]>),
    I128(Arc<[i128]>),
}

/// Evaluates an expression on a page's values, whichever type they have, or another if it has none.
macro_rules! with_values {
    ($page:expr, $values:ident => $body:expr, $if_zeros:expr) => {
        match $page {
            Page::Zeros => $if_zeros,
            Page::I8($values) => $body,
            Page::I16($values) => $body,
            Page::I32($values) => $body,
            Page::I64($values) => $body,
            Page::I128($values) => $body,
        }
    };
}

trait Value: Copy + Default + Eq + Into<i128> + TryFrom<i128> {
    #[inline]
    fn wide(self) -> i128 {
        self.into()
    }
}

impl<T: Copy + Default + Eq + Into<i128> + TryFrom<i128>> Value for T {}

/// An index, and what to add there.
type Term = (usize, i128);

/// A bit for each value of a page.
type PageBits = [Block; PAGE_LEN / BLOCK_LEN];

impl Page {
    #[inline]
    fn get(&self, place: usize) -> i128 {
        with_values!(self, values => values.get(place).map_or(0, |value| value.wide()), 0)
    }

    fn len(&self) -> usize {
        with_values!(self, values => values.len(), 0)
    }

    /// Takes one step towards having room for a value at this place: it gets longer, or else wider.
    #[cold]
    fn grow(&mut self, place: usize) {
        if place >= self.len() {
            let len = (place + 1).next_power_of_two().clamp(16, PAGE_LEN);
            return with_values!(self, values => *values = lengthened(values, len), *self = Self::I8(lengthened(&[], len)));
        }
        *self = match self {
            Self::I8(values) => Self::I16(widened(values)),
            Self::I16(values) => Self::I32(widened(values)),
            Self::I32(values) => Self::I64(widened(values)),
            Self::I64(values) => Self::I128(widened(values)),
            Self::Zeros | Self::I128(_) => unreachable!("every value fits 128 bits"),
        };
    }

    fn unequal(&self, other: &Self) -> PageBits {
        match (self, other) {
            (Self::Zeros, Self::Zeros) => PageBits::default(),
            (Self::I8(ours), Self::I8(theirs)) => unequal(ours, theirs),
            (Self::I16(ours), Self::I16(theirs)) => unequal(ours, theirs),
            (Self::I32(ours), Self::I32(theirs)) => unequal(ours, theirs),
            (Self::I64(ours), Self::I64(theirs)) => unequal(ours, theirs),
            (Self::I128(ours), Self::I128(theirs)) => unequal(ours, theirs),
            _ => bits_of((0..self.len().max(other.len())).map(|place| self.get(place) != other.get(place))),
        }
    }
}

fn widened<Narrow: Copy, Wide: From<Narrow>>(values: &[Narrow]) -> Arc<[Wide]> {
    values.iter().map(|&value| value.into()).collect()
}

fn lengthened<T: Value>(values: &[T], len: usize) -> Arc<[T]> {
    (0..len).map(|place| values.get(place).copied().unwrap_or_default()).collect()
}

fn unequal<T: Value>(ours: &[T], theirs: &[T]) -> PageBits {
    let len = ours.len().max(theirs.len());
    if std::ptr::eq(ours, theirs) {
        PageBits::default()
    } else if ours.len() == theirs.len() {
        bits_of(ours.iter().zip(theirs).map(|(ours, theirs)| ours != theirs))
    } else {
        unequal(&lengthened(ours, len), &lengthened(theirs, len))
    }
}

/// The truths fill bytes, which the compiler does with vectors. One multiplication then gathers the bits of eight.
#[inline]
fn bits_of(truths: impl Iterator<Item = bool>) -> PageBits {
    let (mut bytes, mut bits) = ([0_u8; PAGE_LEN], PageBits::default());
    bytes.iter_mut().zip(truths).for_each(|(byte, truth)| *byte = truth.into());
    let gather =
        |eight: &[u8; 8]| u64::from_le_bytes(*eight).wrapping_mul(0x0102_0408_1020_4080).to_be_bytes()[0];
    for (bits, bytes) in bits.iter_mut().zip(bytes.as_chunks::<BLOCK_LEN>().0) {
        *bits = bytes.as_chunks().0.iter().rfold(0, |bits, eight| bits << 8 | Block::from(gather(eight)));
    }
    bits
}

/// Adds a term and those after it, and gives back the first that is of another page or does not fit.
#[inline]
fn add_run<T: Value>(
    values: &mut [T],
    mut term: Term,
    rest: &mut impl Iterator<Item = Term>,
) -> Option<Term> {
    let number = term.0 / PAGE_LEN;
    while term.0 / PAGE_LEN == number
        && let Some(value) = values.get_mut(term.0 % PAGE_LEN)
        && let Ok(sum) = T::try_from(value.wide().wrapping_add(term.1))
    {
        *value = sum;
        term = rest.next()?;
    }
    Some(term)
}

impl PartialEq for PagedIntegers {
    fn eq(&self, other: &Self) -> bool {
        let mut is_equal = true;
        self.unequal_blocks(other, |_, _| is_equal = false);
        is_equal
    }
}

impl PagedIntegers {
    /// The value at an index.
    #[inline]
    pub fn get(&self, index: usize) -> i128 {
        self.page(index / PAGE_LEN).get(index % PAGE_LEN)
    }

    /// The values at some indexes. That is fastest if they ascend.
    #[inline]
    pub fn get_all<const N: usize>(&self, indexes: &[usize; N]) -> [i128; N] {
        let (mut all, mut at) = ([0; N], 0);
        while at < N {
            let number = indexes[at] / PAGE_LEN;
            with_values!(self.page(number), values => {
                while at < N && indexes[at] / PAGE_LEN == number {
                    all[at] = values.get(indexes[at] % PAGE_LEN).map_or(0, |value| value.wide());
                    at += 1;
                }
            }, at += 1);
        }
        all
    }

    /// Has the processor fetch a value that will soon be used.
    #[inline]
    pub fn prefetch(&self, index: usize) {
        with_values!(self.page(index / PAGE_LEN), values => prefetch_index(&values[..], index % PAGE_LEN), ());
    }

    /// The value at an index, in an array of ticks.
    pub fn tick(&self, index: usize) -> Tick {
        Tick(self.get(index).try_into().expect("the array holds ticks"))
    }

    /// Replaces the value at an index.
    pub fn set(&mut self, index: usize, value: impl Into<i128>) {
        let more = value.into().wrapping_sub(self.get(index));
        self.add_all((more != 0).then_some((index, more)).into_iter());
    }

    /// Adds to the values at some indexes. That is fastest if they ascend.
    #[inline]
    pub fn add_all(&mut self, mut terms: impl Iterator<Item = (usize, i128)>) {
        let mut next = terms.next();
        while let Some(term) = next {
            let number = term.0 / PAGE_LEN;
            if number >= self.pages.len() {
                self.pages.resize(number + 1, Page::Zeros);
            }
            let page = &mut self.pages[number];
            next = with_values!(page, values => add_run(Arc::make_mut(values), term, &mut terms), next);
            if let Some((index, _)) = next.filter(|(index, _)| index / PAGE_LEN == number) {
                page.grow(index % PAGE_LEN);
            }
        }
    }

    /// Makes every value from this index on zero, and gives back their memory.
    pub fn truncate(&mut self, len: usize) {
        self.pages.truncate(len.div_ceil(PAGE_LEN));
        (len..len - len % PAGE_LEN + self.page(len / PAGE_LEN).len()).for_each(|index| self.set(index, 0));
    }

    /// Visits each index at which another array has another value.
    pub(super) fn differences(&self, other: &Self, mut visit: impl FnMut(usize)) {
        self.unequal_blocks(other, |block, mut unequal| {
            while unequal != 0 {
                visit(block * BLOCK_LEN + unequal.trailing_zeros() as usize);
                unequal &= unequal - 1;
            }
        });
    }

    /// The same as the blocks of a bit set, each with its number. Those that are empty are left out.
    pub(super) fn unequal_blocks(&self, other: &Self, mut visit: impl FnMut(usize, Block)) {
        for number in 0..self.pages.len().max(other.pages.len()) {
            let blocks = (number * PAGE_LEN / BLOCK_LEN..).zip(self.page(number).unequal(other.page(number)));
            blocks.filter(|(_, bits)| *bits != 0).for_each(|(block, bits)| visit(block, bits));
        }
    }

    pub(super) fn held_bytes(&self) -> usize {
        let bytes = |page: &Page| with_values!(page, values => size_of_val(&**values), 0);
        self.pages.iter().map(|page| size_of::<Page>() + bytes(page)).sum()
    }

    #[inline]
    fn page(&self, number: usize) -> &Page {
        self.pages.get(number).unwrap_or(&Page::Zeros)
    }
}
