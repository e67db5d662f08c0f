//! What comes of a body: records, records turned away, or a refusal of it all.

use safezone_rules::Batch;
use serde::{Deserialize, Serialize};

use crate::age::Times;

/// A body's records.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Decoded {
    /// The records that were taken.
    pub batch: Batch,
    /// What was wrong with the others, or with fields of these.
    pub flaws: Flaws,
    pub(crate) times: Times,
}

/// What was wrong in a body whose other records were taken.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Flaws {
    /// How many records were malformed, and so not taken.
    pub rejected: usize,
    /// How many were too old to be taken, or had a time that could not be read.
    pub late: usize,
    /// How many fields could not be read, and so are absent.
    pub unreadable: usize,
    /// The first [`Flaws::MAX_PROBLEMS`] rejected records and unreadable fields.
    pub problems: Vec<Problem>,
}

impl Flaws {
    /// Keeps the answer to a body full of rubbish small.
    pub const MAX_PROBLEMS: usize = 20;

    pub(crate) fn reject(&mut self, line: usize, reason: impl FnOnce() -> String) {
        self.rejected += 1;
        self.describe(line, reason);
    }

    #[cold]
    pub(crate) fn note_unreadable(&mut self, line: usize, reason: impl FnOnce() -> String) {
        self.unreadable += 1;
        self.describe(line, reason);
    }

    fn describe(&mut self, line: usize, reason: impl FnOnce() -> String) {
        if self.problems.len() < Self::MAX_PROBLEMS {
            self.problems.push(Problem { line, reason: reason() });
        }
    }
}

/// A record that was rejected, or that has a field that could not be read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Problem {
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
    /// Other bodies hold too much of the [`Budget`](crate::Budget) just now.
    #[error("other bodies hold the memory that this one needs; send it again shortly")]
    NoRoom,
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
    /// The HTTP status that answers it. Shippers retry only 429, rightly.
    pub fn http_status(&self) -> u16 {
        match self {
            Self::Unsupported { .. } => 415,
            Self::TooLarge { .. } => 413,
            Self::NoRoom => 429,
            Self::Malformed { .. } => 400,
        }
    }
}
