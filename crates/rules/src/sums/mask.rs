//! Which records of a chunk pass a test, one bit each.

/// How many records are worked on at once. Longer chunks are no faster: see `journal/accumulation.md`.
pub(super) const CHUNK_RECORDS: usize = u64::BITS as usize;

/// The bits past the end of a short chunk are 0.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Mask(pub u64);

impl Mask {
    /// Every one of so many records.
    #[expect(clippy::cast_possible_truncation, reason = "a chunk has at most 64 records")]
    pub fn all(records: usize) -> Self {
        Self(((1u128 << records) - 1) as u64)
    }

    pub fn of<T: Copy>(values: &[T], passes: impl Fn(T) -> bool) -> Self {
        Self(values.iter().rfold(0, |bits, &value| bits << 1 | u64::from(passes(value))))
    }

    pub fn contains(self, record: usize) -> bool {
        self.0 >> record & 1 == 1
    }

    /// Visits the values of the records that pass. A narrow filter costs only what it lets through.
    #[inline]
    pub fn for_each<T: Copy>(self, values: &[T], mut visit: impl FnMut(T)) {
        if self.0 == u64::MAX {
            return values.iter().for_each(|&value| visit(value));
        }
        self.for_each_index(|at| visit(values[at]));
    }

    /// Visits the places in the chunk of the records that pass.
    #[inline]
    pub fn for_each_index(self, mut visit: impl FnMut(usize)) {
        let mut rest = self.0;
        while rest != 0 {
            visit(rest.trailing_zeros() as usize);
            rest &= rest - 1;
        }
    }
}
