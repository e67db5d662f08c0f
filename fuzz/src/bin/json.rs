//! NDJSON and JSON arrays.

#![no_main]

use safezone_fuzz::ingest;
use safezone_ingest::{Encoding, Format};

libfuzzer_sys::fuzz_target!(|body: &[u8]| {
    ingest(Format::Json, Encoding::Identity, body);
    let quick = ingest(Format::Ndjson, Encoding::Identity, body);

    // A line that starts with a space never takes the short cut for familiar keys, and must read the same.
    let indented = body.split(|&byte| byte == b'\n').flat_map(|line| [b" ", line, b"\n"]).flatten();
    let general = ingest(Format::Ndjson, Encoding::Identity, &indented.copied().collect::<Vec<u8>>());
    assert!(quick == general || !body.starts_with(b"{"));
});
