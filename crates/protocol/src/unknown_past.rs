//! The time of which a new leader's store says nothing, though alerts may have fired in it.

use std::ops::Range;

use crate::Tick;
use crate::store::Stored;
use crate::timing::MARKS_MS;

/// What one coordinator knows of the time before it started.
#[derive(Clone, Debug, Default)]
pub(crate) struct UnknownPast {
    /// Whether it has held a read lease. The leader that gave it has dealt with that time.
    has_served: bool,
}

impl UnknownPast {
    pub fn note_served(&mut self) {
        self.has_served = true;
    }

    pub fn has_served(&self) -> bool {
        self.has_served
    }

    /// The ticks from the store's last word of any site until this process started, unless a leader that ran until then
    /// could have left that gap: it stores the marks only now and then, and hears from a calm site once in a lease.
    pub fn ticks(&self, stored: &Stored, started_unix_ms: u64) -> Option<Range<Tick>> {
        let last = stored.marks.values().map(|mark| mark.tick).max().filter(|_| !self.has_served)?;
        let usual_ms = MARKS_MS + stored.rules.set.lease_ms();
        (last.end_ms() + usual_ms < started_unix_ms).then(|| last..Tick::at(started_unix_ms))
    }
}
