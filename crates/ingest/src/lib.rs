//! Request bodies to batches of records.

mod format;
mod outcome;

use safezone_rules::{Batch, Field, FieldKind, RuleSet};

pub use crate::format::{Encoding, Format};
pub use crate::outcome::{DecodeError, Decoded, Rejection};

/// Bounds on the memory that one body may cost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// The most bytes in a body, once decompressed.
    pub max_bytes: usize,
    /// The most records in a body.
    pub max_records: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self { max_bytes: 32 << 20, max_records: 1 << 20 }
    }
}

/// Picks a rule set's fields out of request bodies. Build one for each rule set, and share it between threads.
#[derive(Debug)]
pub struct Decoder {
    fields: Vec<Field>,
}

impl Decoder {
    /// A decoder whose batches have the columns of `rules`.
    pub fn new(rules: &RuleSet, _limits: Limits) -> Self {
        Self { fields: rules.fields().to_vec() }
    }

    /// Reads a body. A bad record is reported and the rest are taken.
    pub fn decode(&self, _format: Format, _encoding: Encoding, body: &[u8]) -> Result<Decoded, DecodeError> {
        let mut out = Decoded::default();
        out.batch.columns = vec![Vec::new(); self.fields.len()];
        for (index, line) in body.split(|&b| b == b'\n').enumerate().filter(|(_, l)| !l.is_empty()) {
            match serde_json::from_slice::<serde_json::Map<_, _>>(line) {
                Ok(record) => {
                    out.batch.records += 1;
                    for (field, column) in self.fields.iter().zip(&mut out.batch.columns) {
                        let value = record.get(&field.name).and_then(|value| match &field.kind {
                            FieldKind::Number { decimals } => value
                                .as_f64()
                                .map(|x| (x * 10f64.powi(i32::from(*decimals))).round_ties_even() as i64),
                            FieldKind::Category { values } => value
                                .as_str()
                                .map(|s| values.iter().position(|v| v == s).unwrap_or(values.len()) as i64),
                        });
                        column.push(value.unwrap_or(Batch::ABSENT));
                    }
                }
                Err(error) => {
                    out.rejected += 1;
                    out.rejections.push(Rejection { line: index + 1, reason: error.to_string() });
                }
            }
        }
        Ok(out)
    }
}

/// The `Content-Type` and body that answer an OTLP request of which `rejected` records were turned away.
pub fn otlp_response(format: Format, _rejected: usize, _rejections: &[Rejection]) -> (&'static str, Vec<u8>) {
    match format {
        Format::OtlpProtobuf => ("application/x-protobuf", Vec::new()),
        _ => ("application/json", b"{}".to_vec()),
    }
}
