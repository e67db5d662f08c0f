//! One keyed rule's input of one tick, added up over all sites by many threads at once.

use std::sync::{Mutex, PoisonError};

use safezone_checker::oracle::Rows;

/// So many keys in a row share a lock. Sites list their keys mostly in order, and so take each lock about once.
const STRIPE_KEYS: u32 = 1024;

pub(super) struct Totals {
    dims: usize,
    /// A stripe is empty until it has input.
    stripes: Vec<Mutex<Vec<i128>>>,
}

impl Totals {
    pub fn new(keys: usize, dims: usize) -> Self {
        Self { dims, stripes: (0..keys.div_ceil(STRIPE_KEYS as usize)).map(|_| Mutex::default()).collect() }
    }

    pub fn add(&self, rows: &Rows) {
        let mut sums = rows.sums.chunks(self.dims);
        for keys in rows.keys.chunk_by(|a, b| a / STRIPE_KEYS == b / STRIPE_KEYS) {
            let mut stripe =
                self.stripes[(keys[0] / STRIPE_KEYS) as usize].lock().unwrap_or_else(PoisonError::into_inner);
            stripe.resize(STRIPE_KEYS as usize * self.dims, 0);
            for (key, sums) in keys.iter().zip(&mut sums) {
                let totals = &mut stripe[(key % STRIPE_KEYS) as usize * self.dims..];
                totals.iter_mut().zip(sums).for_each(|(total, sum)| *total += sum);
            }
        }
    }

    pub fn into_rows(self) -> Rows {
        let mut rows = Rows::default();
        for (first, stripe) in (0..).step_by(STRIPE_KEYS as usize).zip(self.stripes) {
            let stripe =
                Rows::of_table(&stripe.into_inner().unwrap_or_else(PoisonError::into_inner), self.dims);
            rows.keys.extend(stripe.keys.iter().map(|key| first + key));
            rows.sums.extend(stripe.sums);
        }
        rows
    }
}
