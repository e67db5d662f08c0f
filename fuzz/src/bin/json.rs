//! NDJSON and JSON arrays.

#![no_main]

use safezone_fuzz::ingest;
use safezone_ingest::{Encoding, Format};
use safezone_rules::Batch;

libfuzzer_sys::fuzz_target!(|body: &[u8]| {
    ingest(Format::Json, Encoding::Identity, body);
    let quick = ingest(Format::Ndjson, Encoding::Identity, body);

    // A line that starts with a space never takes the short cut for familiar records, and must read the same.
    let indented = body.split(|&byte| byte == b'\n').flat_map(|line| [b" ", line, b"\n"]).flatten();
    let general = ingest(Format::Ndjson, Encoding::Identity, &indented.copied().collect::<Vec<u8>>());
    assert!(quick.map(values) == general.map(values) || !body.starts_with(b"{"));
});

/// A record that the short cut gave up on may leave texts in a dictionary that no record has.
fn values(batch: Batch) -> Vec<Result<String, i64>> {
    let value = |field: usize, cell: i64| batch.dictionary(field).get(cell).map(String::from).ok_or(cell);
    let columns = batch.columns.iter().enumerate();
    columns.flat_map(|(field, column)| column.iter().map(move |&cell| value(field, cell))).collect()
}
