//! How much explaining the sites may be asked for.

use std::time::Duration;

use tokio::time::Instant;

/// A token bucket, kept as the instant at which it is full again.
#[derive(Default)]
pub struct Bucket(Option<Instant>);

impl Bucket {
    pub fn spend(&mut self, cost: Duration) {
        self.0 = Some(Instant::now() + self.debt() + cost);
    }

    /// How long it takes until it is full.
    pub fn debt(&self) -> Duration {
        self.0.map_or(Duration::ZERO, |at| at.saturating_duration_since(Instant::now()))
    }
}

/// Who wants an explanation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Asker {
    Viewer,
    /// A rule's `explain_by`.
    Page,
}

impl Asker {
    /// The debt at which it is refused. Pages leave most of the budget to on-call.
    pub fn most_debt(self) -> Duration {
        Duration::from_secs(if self == Self::Viewer { 120 } else { 30 })
    }

    /// What all sites together may send to prove the top.
    pub fn proof_bytes(self) -> usize {
        if self == Self::Viewer { 8 << 20 } else { 0 }
    }
}

/// What an explanation costs. In the long run sites then scan for a quarter of the time at most, and all of them together
/// send at most 500 answers a second.
pub fn cost(took: Duration, answers: u32) -> Duration {
    Duration::from_millis(100) + 4 * took + Duration::from_millis(2) * answers
}
