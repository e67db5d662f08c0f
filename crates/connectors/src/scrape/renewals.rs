//! Exporters that renew their counters only now and then, and say so with timestamps.
//!
//! Say that a page is renewed every 7 s. Until then it tells nothing new, so it is no reading, and the source's coverage
//! trails as a buffered log's does. The next gain counts at once, and is dated over the 7 s that it took.

/// When a page has changed.
#[derive(Debug, Default)]
pub struct Renewals {
    /// See [`Page::edition`](super::Page).
    edition: Option<u64>,
    /// When that was first seen.
    seen_ms: u64,
    /// How long the last two editions lasted, as far as is known.
    lasted_ms: [Option<u64>; 2],
    /// The rules' shortest, once the site has said.
    pub window_ms: Option<u64>,
}

impl Renewals {
    /// Takes a page. If it only repeats the last and the next is not overdue, gives how long it may go on doing so in all.
    ///
    /// Timestamps may also stand still because the counters do. So a page is waited for only twice as long as the last ones
    /// took, and for no more than half a window, so that the whole of its gain is in every rule's sums.
    pub fn wait_ms(&mut self, edition: Option<u64>, now_ms: u64) -> Option<u64> {
        let age_ms = now_ms.saturating_sub(self.seen_ms);
        if edition.is_none() || edition != self.edition {
            self.lasted_ms = [self.lasted_ms[1], self.edition.and(Some(age_ms))];
            (self.edition, self.seen_ms) = (edition, now_ms);
            return None;
        }
        let usual_ms = self.lasted_ms.map(|ms| ms.unwrap_or(u64::MAX)).into_iter().max()?;
        Some(usual_ms.saturating_mul(2).min(self.window_ms? / 2)).filter(|wait_ms| age_ms < *wait_ms)
    }
}
