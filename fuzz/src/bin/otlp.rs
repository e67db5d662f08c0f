//! OTLP logs, in protobuf and in JSON.

#![no_main]

use safezone_fuzz::ingest;
use safezone_ingest::{Encoding, Format};

libfuzzer_sys::fuzz_target!(|body: &[u8]| {
    ingest(Format::OtlpProtobuf, Encoding::Identity, body);
    ingest(Format::OtlpJson, Encoding::Identity, body);
});
