//! What the loss of one member did to a pair's input. The checker judges its statuses and cuts, as any site's.

use std::fmt;

use anyhow::ensure;
use serde::Serialize;

/// One such loss.
#[derive(Clone, Debug, Serialize)]
pub struct MemberLoss {
    /// Which member, and how.
    pub what: String,
    /// When, unless it never came to that.
    pub at_unix_ms: Option<u64>,
    /// The longest time between two of the site's batches, until both were in sync again.
    pub input_stopped_ms: Option<u64>,
    /// The longest that a pair may take.
    pub allowed_ms: u64,
    /// From the loss until both were in sync again.
    pub in_sync_after_ms: Option<u64>,
}

impl MemberLoss {
    pub(super) fn ensure_kept(&self) -> anyhow::Result<()> {
        let is_in_time = self.input_stopped_ms.is_some_and(|ms| ms <= self.allowed_ms);
        ensure!(is_in_time && self.in_sync_after_ms.is_some(), "{self}");
        Ok(())
    }
}

impl fmt::Display for MemberLoss {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(stopped_ms) = self.input_stopped_ms else {
            return write!(
                f,
                "{}: that is not on record, so the pair may never have been in sync",
                self.what
            );
        };
        write!(f, "{}: input stopped for {stopped_ms} ms of {} allowed, and ", self.what, self.allowed_ms)?;
        match self.in_sync_after_ms {
            Some(ms) => write!(f, "both were in sync within {ms} ms"),
            None => f.write_str("it never came back in sync"),
        }
    }
}
