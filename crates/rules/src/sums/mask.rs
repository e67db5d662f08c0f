//! Which records of a chunk pass a test, one bit each.

/// How many records are worked on at once: few enough that their columns stay in the cache.
pub(super) const CHUNK_RECORDS: usize = 512;

const WORD_BITS: usize = u64::BITS as usize;

/// The bits past the end of a short chunk are 0.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Mask([u64; CHUNK_RECORDS / WORD_BITS]);

impl Mask {
    /// Every one of so many records.
    pub fn all(records: usize) -> Self {
        Self(std::array::from_fn(|word| {
            let bits = records.saturating_sub(word * WORD_BITS).min(WORD_BITS);
            ((1u128 << bits) - 1) as u64
        }))
    }

    pub fn of<T: Copy>(values: &[T], passes: impl Fn(T) -> bool) -> Self {
        let mut mask = Self::default();
        for (word, values) in mask.0.iter_mut().zip(values.chunks(WORD_BITS)) {
            *word = values.iter().rfold(0, |word, &value| word << 1 | u64::from(passes(value)));
        }
        mask
    }

    pub fn combine(&self, other: &Self, bits: impl Fn(u64, u64) -> u64) -> Self {
        Self(std::array::from_fn(|word| bits(self.0[word], other.0[word])))
    }

    pub fn contains(&self, record: usize) -> bool {
        self.0[record / WORD_BITS] >> (record % WORD_BITS) & 1 == 1
    }

    pub fn count(&self) -> u32 {
        self.0.iter().map(|word| word.count_ones()).sum()
    }

    /// Visits the values of the records that pass. A narrow filter costs only what it lets through.
    #[inline]
    pub fn for_each<T: Copy>(&self, values: &[T], mut visit: impl FnMut(T)) {
        for (&word, values) in self.0.iter().zip(values.chunks(WORD_BITS)) {
            if word == u64::MAX {
                values.iter().for_each(|&value| visit(value));
                continue;
            }
            let mut rest = word;
            while rest != 0 {
                visit(values[rest.trailing_zeros() as usize]);
                rest &= rest - 1;
            }
        }
    }
}
