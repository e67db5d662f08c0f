//! Whether a site's input is a log, scraped series, or both.

use super::{Claim, Sources};

/// So many records with no source may be somebody's trial, and are no log.
const STRAY_RECORDS: f64 = 30.0;

impl Sources {
    /// Whether it has a source that reads no metric, alive or not, or input with no name that still comes.
    pub(super) fn has_a_log(&self) -> bool {
        self.nameless.weights.records() > STRAY_RECORDS && self.nameless.weights.has_recent_records()
            || self.by_name.values().any(|source| source.metrics.is_empty() && source.weights.is_some())
    }

    /// Whether a request brings scraped series to a site that has a log too.
    pub fn is_beside_a_log(&self, claim: &Claim) -> bool {
        !claim.metrics.is_empty() && self.has_a_log()
    }
}
