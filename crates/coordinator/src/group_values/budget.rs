//! How often viewers may have the sites asked. Each lookup costs a site two messages.

use std::time::Duration;

use tokio::time::Instant;

/// All viewers together get one lookup in this time…
const LOOKUP_EVERY: Duration = Duration::from_secs(5);

/// …and this many at once.
const BURST: u32 = 12;

/// A token bucket, kept as the instant at which it is full again.
#[derive(Default)]
pub struct Budget(Option<Instant>);

impl Budget {
    /// Pays for a lookup, if it can. Half of the burst is kept for what has not been asked about before, so that pages
    /// which are left open cannot keep on-call from the next customer.
    pub fn take(&mut self, is_first_look: bool) -> bool {
        let now = Instant::now();
        let full_at = self.0.map_or(now, |at| at.max(now)) + LOOKUP_EVERY;
        let is_affordable = full_at <= now + LOOKUP_EVERY * if is_first_look { BURST } else { BURST / 2 };
        if is_affordable {
            self.0 = Some(full_at);
        }
        is_affordable
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn pages_that_are_left_open_get_one_lookup_in_five_seconds_and_leave_room_for_a_first_look() {
        let (mut budget, mut taken) = (Budget::default(), 0);
        for _ in 0..600 {
            tokio::time::advance(Duration::from_secs(1)).await;
            taken += (0..50).filter(|_| budget.take(false)).count();
        }
        assert_eq!(taken, 6 + 119);
        assert_eq!((0..50).filter(|_| budget.take(true)).count(), 6);
    }
}
