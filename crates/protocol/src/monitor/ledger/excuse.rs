//! A site is not late while the leader has no time for its reports.

use std::ops::Range;

/// Those reports may be what takes the time, so there is a limit.
const MOST_EXCUSED_MS: u64 = 60_000;

/// The time in this round for which the leader has left one site's reports unread.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Excuse {
    total_ms: u64,
    /// Its end, on the steady clock.
    until_ms: u64,
}

impl Excuse {
    pub fn extend(&mut self, unread_ms: Range<u64>) {
        self.total_ms += unread_ms.end.saturating_sub(unread_ms.start.max(self.until_ms));
        self.until_ms = unread_ms.end;
    }

    pub fn until_ms(self) -> u64 {
        self.until_ms
    }

    /// Since when it has been the site's own fault that it owes what it has since then.
    pub fn put_off(self, since_ms: u64) -> u64 {
        self.until_ms.clamp(since_ms, since_ms + self.total_ms.min(MOST_EXCUSED_MS))
    }
}
