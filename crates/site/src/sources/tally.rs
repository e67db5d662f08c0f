//! A count over a sliding window, in little room.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

/// A window is kept in so many buckets. The oldest is taken to have been filled evenly.
const BUCKETS: u64 = 8;

/// Places are in ticks, on any scale that only rises.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Tally {
    window: u64,
    /// The last place of each bucket that is not empty, and its count. The oldest is first.
    buckets: VecDeque<(u64, u64)>,
}

impl Tally {
    pub fn new(window: u64) -> Self {
        Self { window, buckets: VecDeque::new() }
    }

    fn bucket_ticks(&self) -> u64 {
        self.window.div_ceil(BUCKETS).max(1)
    }

    pub fn add(&mut self, place: u64, count: u64) {
        let end = place.max(1).next_multiple_of(self.bucket_ticks());
        while self.buckets.pop_front_if(|(old, _)| old.saturating_add(self.window) <= place).is_some() {}
        match self.buckets.back_mut().filter(|(last, _)| *last >= end) {
            Some((_, known)) => *known = known.saturating_add(count),
            None => self.buckets.extend((count > 0).then_some((end, count))),
        }
    }

    /// The count in the window that ends at `place`.
    pub fn at(&self, place: u64) -> f64 {
        let (start, length) = (place.saturating_sub(self.window), self.bucket_ticks());
        let within = |&(end, count): &(u64, u64)| count as f64 * end.saturating_sub(start).min(length) as f64;
        self.buckets.iter().map(within).sum::<f64>() / length as f64
    }

    /// The mean for each tick of that window, or of as much of it as has passed, which is taken as `least` ticks at least.
    pub fn rate_at(&self, place: u64, least: u64) -> f64 {
        self.at(place) / place.max(least).min(self.window).max(1) as f64
    }
}
