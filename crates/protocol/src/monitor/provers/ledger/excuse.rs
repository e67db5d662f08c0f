//! A site is not late while the leader has no time for its reports.

use crate::Now;

/// Those reports may be what takes the time, so there is a limit.
const MOST_EXCUSED_MS: u64 = 60_000;

/// When the leader last kept one site waiting in this round, on the steady clock.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Excuse {
    until_ms: u64,
}

impl Excuse {
    pub fn extend(&mut self, now: Now) {
        self.until_ms = now.steady_ms;
    }

    pub fn until_ms(self) -> u64 {
        self.until_ms
    }

    /// Since when it has been the site's own fault that it owes what it has since then. What it took before it was kept
    /// waiting does not count, since that may be all that it owes.
    pub fn put_off(self, since_ms: u64) -> u64 {
        self.until_ms.clamp(since_ms, since_ms + MOST_EXCUSED_MS)
    }
}
