//! Whole configuration files.

#![no_main]

libfuzzer_sys::fuzz_target!(|source: &str| safezone_fuzz::configure(source));
