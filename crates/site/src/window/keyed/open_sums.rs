//! The sums of a pane that is still growing.

use bytes::Bytes;
use fixedbitset::FixedBitSet;
use safezone_protocol::Integers;

use crate::window::cells;

/// An array of sums that can be read and emptied without a look at those that nothing was added to.
#[derive(Clone, Debug, Default)]
pub(super) struct OpenSums {
    values: Integers,
    touched: FixedBitSet,
}

impl OpenSums {
    #[inline]
    pub fn add(&mut self, index: usize, value: i128) {
        self.values.add(index, value);
        self.touched.grow_and_insert(index);
    }

    #[inline]
    pub fn prefetch(&self, index: usize) {
        self.values.prefetch(index);
    }

    pub fn add_cells(&mut self, packed: &[u8]) {
        cells::iter(packed).for_each(|(index, value)| self.add(index, value));
    }

    /// Its [`cells`].
    pub fn pack(&self) -> Bytes {
        cells::to_bytes(self.touched.ones().map(|index| (index, self.values.get(index))))
    }

    /// The same, and leaves it empty.
    pub fn take(&mut self) -> Bytes {
        let packed = cells::to_bytes(self.touched.ones().map(|index| {
            let value = self.values.get(index);
            self.values.set(index, 0);
            (index, value)
        }));
        self.touched.clear();
        packed
    }

    /// Gives back the memory that its present sums do not need.
    pub fn shrink(&mut self) {
        let packed = std::mem::take(self).pack();
        self.add_cells(&packed);
    }
}
