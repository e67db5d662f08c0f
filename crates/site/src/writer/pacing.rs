//! When small batches wait for others, so that they share an fsync.
//!
//! An fsync and its wake-ups take as much processor time as a thousand records. Waiting pays only if more batches come
//! meanwhile, and would slow down shippers that each wait for their answer. So it is tried, and goes on while it works.

use std::time::{Duration, Instant};

/// The time from one group of small batches to the next.
const INTERVAL: Duration = Duration::from_millis(6);
/// A group of this many records is worth its fsync.
const ENOUGH_RECORDS: u64 = 1000;
/// After so many waits in a row whose second half brought no batch, the shippers were probably all waiting too.
const MAX_MISSES: u32 = 2;
/// How long it then goes without waiting.
const REST: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub(super) struct Pacing {
    /// When the last group was taken.
    taken: Instant,
    /// Half way through the wait before the next group, if there is one.
    half_way: Option<Instant>,
    misses: u32,
    rests_until: Instant,
}

impl Pacing {
    pub fn new(now: Instant) -> Self {
        Self { taken: now, half_way: None, misses: 0, rests_until: now }
    }

    /// A group is taken, whose last batch came at `newest` unless it has no other.
    pub fn handle_taken(&mut self, now: Instant, newest: Option<Instant>) {
        if let Some(half_way) = self.half_way.take() {
            let has_paid = newest.is_some_and(|newest| newest >= half_way);
            self.misses = if has_paid { 0 } else { self.misses.saturating_add(1) };
            if self.misses >= MAX_MISSES {
                self.rests_until = now + REST;
            }
        }
        self.taken = now;
    }

    /// How long to wait before the next group, now that one of so many records has been answered.
    pub fn pause(&mut self, now: Instant, records: u64) -> Duration {
        if !(1..ENOUGH_RECORDS).contains(&records) || now < self.rests_until {
            return Duration::ZERO;
        }
        let pause = (self.taken + INTERVAL).saturating_duration_since(now);
        self.half_way = (!pause.is_zero()).then(|| now + pause / 2);
        pause
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SYNC: Duration = Duration::from_millis(1);

    /// The groups in ten seconds of batches of ten records. `newest` gives the time of the last batch of a group that is
    /// taken at one time, if the one before was answered at another.
    fn groups(newest: impl Fn(Instant, Instant) -> Instant) -> usize {
        let start = Instant::now();
        let (mut pacing, mut now, mut answered, mut groups) = (Pacing::new(start), start, start, 0);
        while now < start + Duration::from_secs(10) {
            pacing.handle_taken(now, Some(newest(now, answered)));
            answered = now + SYNC;
            (now, groups) = (answered + pacing.pause(answered, 10), groups + 1);
        }
        groups
    }

    #[test]
    fn batches_that_keep_coming_share_an_fsync() {
        assert_eq!(groups(|taken, _| taken), 1667);
    }

    #[test]
    fn a_shipper_that_waits_for_each_answer_is_hardly_slowed() {
        assert!(groups(|_, answered| answered) > 9800);
    }
}
