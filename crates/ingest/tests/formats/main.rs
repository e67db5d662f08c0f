//! Bodies in every format, through the crate's public interface.

#![allow(clippy::unwrap_used, reason = "a test makes its own data")]

mod bad_records;
mod bounds;
mod clients;
mod json;
mod late;
mod log_formats;
mod nginx;
mod one_pass;
mod parts;
mod repeated;
mod servers;
mod strings;
mod values;
mod weights;

use safezone_ingest::{Decoded, Decoder, Limits};
use safezone_rules::{Batch, RuleSet};

const ABSENT: i64 = Batch::ABSENT;
const OTHER: i64 = 4;

fn decoder(limits: Limits) -> Decoder {
    Decoder::new(&RuleSet::parse(include_str!("../samples/rules.toml")).unwrap(), limits)
}

/// Each record's latency, origin and size.
fn records(decoded: &Decoded) -> Vec<[i64; 3]> {
    let Batch { records, columns, .. } = &decoded.batch;
    assert!(columns.iter().all(|column| column.len() == *records));
    (0..*records).map(|record| [0, 1, 2].map(|field| columns[field][record])).collect()
}
