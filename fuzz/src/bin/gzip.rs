//! Compressed bodies.

#![no_main]

use safezone_fuzz::ingest;
use safezone_ingest::{Encoding, Format};

libfuzzer_sys::fuzz_target!(|body: &[u8]| {
    ingest(Format::Ndjson, Encoding::Gzip, body);
});
