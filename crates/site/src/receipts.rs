//! What a source repeats of its last answer, so that a site which has started on an old disk finds out.
//!
//! A snapshot of a whole disk looks sound by itself, and no coordinator may have heard of the batches that it lacks.

use std::fmt;

use safezone_protocol::{LogId, Tick};

/// That an engine has acknowledged a batch. Sources keep it as text, and never read it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Acknowledged {
    pub log: LogId,
    /// When that engine started.
    pub started_ms: u64,
    pub position: u64,
    pub tick: Tick,
}

impl Acknowledged {
    /// One that cannot be read may be a later release's, and shows nothing.
    pub fn parse(text: &str) -> Option<Self> {
        let numbers = text.split('-').map(|it| u64::from_str_radix(it, 16).ok());
        let [log, started_ms, position, tick] = numbers.collect::<Option<Vec<_>>>()?.try_into().ok()?;
        Some(Self { log: LogId(log), started_ms, position, tick: Tick(tick) })
    }

    /// Whether an earlier engine had come further than this one's log had when it started. A later engine's word says
    /// nothing: it comes to a member of a pair that has yet to hear of its partner's takeover.
    pub fn is_beyond(self, started_ms: u64, position: u64) -> bool {
        self.started_ms < started_ms && self.position > position
    }
}

impl fmt::Display for Acknowledged {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:x}-{:x}-{:x}-{:x}", self.log.0, self.started_ms, self.position, self.tick.0)
    }
}
