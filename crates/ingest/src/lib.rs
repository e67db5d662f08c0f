//! Request bodies to batches of records.
//!
//! Each format's module finds the values at the declared `paths`, and leaves it to `slot` to turn them into
//! integers. So a record adds the same to every sum, however it was sent.

mod arrow;
mod format;
mod json;
mod otlp;
mod outcome;
mod paths;
mod records;
mod slot;

use std::borrow::Cow;
use std::io::Read;

use flate2::bufread::MultiGzDecoder;
use safezone_rules::RuleSet;

pub use crate::format::{Encoding, Format};
pub use crate::otlp::otlp_response;
pub use crate::outcome::{DecodeError, Decoded, Rejection};
use crate::paths::Paths;
use crate::slot::Slot;

/// Bounds on the memory that one body may cost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// The most bytes in a body, once decompressed.
    pub max_bytes: usize,
    /// The most records in a body, rejected ones included.
    pub max_records: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self { max_bytes: 32 << 20, max_records: 1 << 20 }
    }
}

impl Limits {
    fn check_records(&self, records: usize) -> Result<(), DecodeError> {
        if records > self.max_records {
            return Err(DecodeError::TooLarge { limit: self.max_records, unit: "records" });
        }
        Ok(())
    }
}

/// Picks a rule set's fields out of request bodies. Build one for each rule set, and share it between threads.
#[derive(Debug)]
pub struct Decoder {
    /// One for each column of a batch.
    slots: Vec<Slot>,
    paths: Paths,
    limits: Limits,
}

impl Decoder {
    /// A decoder whose batches have the columns of `rules`.
    pub fn new(rules: &RuleSet, limits: Limits) -> Self {
        let slots =
            rules.fields().iter().zip(rules.max_magnitudes()).map(|(field, &max)| Slot::new(field, max));
        Self { slots: slots.collect(), paths: Paths::new(rules.fields()), limits }
    }

    /// Reads a body. A bad record is reported and the rest are taken.
    pub fn decode(&self, format: Format, encoding: Encoding, body: &[u8]) -> Result<Decoded, DecodeError> {
        let body = self.decompress(encoding, body)?;
        match format {
            Format::Ndjson => json::decode_lines(self, &body),
            Format::Json => json::decode_document(self, &body),
            Format::Arrow => arrow::decode(self, &body),
            Format::OtlpProtobuf => otlp::decode::<otlp::Protobuf>(self, &body),
            Format::OtlpJson => otlp::decode::<otlp::Json>(self, &body),
        }
    }

    fn decompress<'a>(&self, encoding: Encoding, body: &'a [u8]) -> Result<Cow<'a, [u8]>, DecodeError> {
        let limit = self.limits.max_bytes;
        let body = match encoding {
            Encoding::Identity => Cow::Borrowed(body),
            Encoding::Gzip => {
                // One byte past the limit shows a bomb for what it is, and it is never inflated further.
                let mut inflated = Vec::new();
                MultiGzDecoder::new(body)
                    .take((limit as u64).saturating_add(1))
                    .read_to_end(&mut inflated)
                    .map_err(|error| DecodeError::Malformed { format: "gzip", reason: error.to_string() })?;
                Cow::Owned(inflated)
            }
        };
        if body.len() > limit {
            return Err(DecodeError::TooLarge { limit, unit: "bytes once decompressed" });
        }
        Ok(body)
    }
}
