//! The memory that bodies take while they are decoded, summed over all of them.
//!
//! A few bytes can stand for a million records, each of which has a cell for every field that any has. So a body's own
//! size says nothing, and it is charged as it grows.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use crate::{DecodeError, Limits};

/// Enough for the largest body once it is decompressed, and three times that for its records.
const BODIES: usize = 4;
/// However small bodies must be, several of them can be decoded at once.
const MIN_BYTES: usize = 16 << 20;

/// The memory in use by bodies that are decoded at the same time, under the same [`Limits`].
#[derive(Clone, Debug, Default)]
pub struct Budget(Arc<AtomicUsize>);

/// One body's part of a [`Budget`], until this is dropped.
#[derive(Debug)]
pub struct Charge {
    budget: Budget,
    limit: usize,
    bytes: Cell<usize>,
}

impl Charge {
    pub(crate) fn new(budget: &Budget, limits: Limits) -> Self {
        let limit = limits.max_bytes.saturating_mul(BODIES).max(MIN_BYTES);
        Self { budget: budget.clone(), limit, bytes: Cell::new(0) }
    }

    /// Asks for more. A body that is refused gives up its part in the same step, so the last of several always fits.
    pub(crate) fn add(&self, more: usize) -> Result<(), DecodeError> {
        let own = self.bytes.get();
        if more > self.limit - own {
            return Err(DecodeError::TooLarge { limit: self.limit, unit: "bytes while it is read" });
        }
        let fits = |used: usize| more <= self.limit.saturating_sub(used);
        let settle = |used| if fits(used) { used + more } else { used - own };
        let has_fitted = fits(self.budget.0.update(Ordering::Relaxed, Ordering::Relaxed, settle));
        self.bytes.set(if has_fitted { own + more } else { 0 });
        has_fitted.then_some(()).ok_or(DecodeError::NoRoom)
    }

    /// Gives back some of what was added.
    pub(crate) fn release(&self, bytes: usize) {
        self.bytes.set(self.bytes.get() - bytes);
        self.budget.0.fetch_sub(bytes, Ordering::Relaxed);
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.release(self.bytes.get());
    }
}
