//! The settings for sources that lag.

use super::{File, duration_ms};
use crate::error::Mistake;

/// What a site does about sources that have stopped covering their time.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SourcePolicy {
    /// `source_tolerance`: the share of a rule's records at a site that may lag while the site counts as complete.
    pub tolerance: f64,
    /// `source_expiry`: how long a silent source that is within the tolerance stays listed.
    pub expiry_ms: u64,
}

impl SourcePolicy {
    /// That of a file which sets neither.
    pub const DEFAULT: Self = Self { tolerance: 0.2, expiry_ms: 3_600_000 };
}

pub(super) fn check(file: &File) -> Result<SourcePolicy, Mistake> {
    let tolerance = match &file.source_tolerance {
        None => SourcePolicy::DEFAULT.tolerance,
        Some(share) if (0.0..1.0).contains(share.get_ref()) => *share.get_ref(),
        Some(share) => {
            return Err(Mistake::new(
                &share.span(),
                "`source_tolerance` is a share of a site's records, from 0 up to but not including 1",
                "write 0.2 for a fifth, or 0 to wait for every source",
            ));
        }
    };
    let expiry_ms = file.source_expiry.as_ref().map_or(Ok(SourcePolicy::DEFAULT.expiry_ms), duration_ms)?;
    Ok(SourcePolicy { tolerance, expiry_ms })
}
