//! What comes of a body: records, records turned away, or a refusal of it all.

use safezone_rules::Batch;
use serde::{Deserialize, Serialize};

/// A body's records.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Decoded {
    /// The records that were taken.
    pub batch: Batch,
    /// How many were not.
    pub rejected: usize,
    /// Why, for the first [`Decoded::MAX_REJECTIONS`] of those.
    pub rejections: Vec<Rejection>,
}

impl Decoded {
    /// Keeps the answer to a body full of rubbish small.
    pub const MAX_REJECTIONS: usize = 20;

    pub(crate) fn reject(&mut self, line: usize, reason: impl FnOnce() -> String) {
        self.rejected += 1;
        if self.rejections.len() < Self::MAX_REJECTIONS {
            self.rejections.push(Rejection { line, reason: reason() });
        }
    }
}

/// A record that was turned away.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rejection {
    /// Its line in NDJSON, and otherwise its place among the body's records. The first is 1.
    pub line: usize,
    /// What was wrong with it.
    pub reason: String,
}

/// Why none of a body was taken.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// A header names a format or an encoding that we do not read.
    #[error("{what} is not supported; send {instead}")]
    Unsupported {
        /// The header and its value.
        what: String,
        /// What would work.
        instead: &'static str,
    },
    /// The body is beyond one of the [`Limits`](crate::Limits).
    #[error("the body holds more than {limit} {unit}; send smaller batches")]
    TooLarge {
        /// The limit that it passed.
        limit: usize,
        /// What that limit counts.
        unit: &'static str,
    },
    /// The body is damaged, so that its records cannot be told apart.
    #[error("the body is not valid {format}: {reason}")]
    Malformed {
        /// What it should have been.
        format: &'static str,
        /// What was wrong, and where.
        reason: String,
    },
}

impl DecodeError {
    /// The HTTP status that answers it. Shippers retry none of these, rightly.
    pub fn http_status(&self) -> u16 {
        match self {
            Self::Unsupported { .. } => 415,
            Self::TooLarge { .. } => 413,
            Self::Malformed { .. } => 400,
        }
    }
}
