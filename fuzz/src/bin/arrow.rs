//! Arrow IPC streams.

#![no_main]

use safezone_fuzz::ingest;
use safezone_ingest::{Encoding, Format};

libfuzzer_sys::fuzz_target!(|body: &[u8]| {
    ingest(Format::Arrow, Encoding::Identity, body);
});
