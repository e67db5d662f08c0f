//! Access logs. The first line of the input is a format, and the others are read by it and by the combined one.

#![no_main]

use safezone_fuzz::ingest;
use safezone_ingest::{Encoding, Format, LogFormat, parse_unix_ms};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut lines = input.split(|byte| *byte == b'\n');
    let given = lines.next().and_then(|format| str::from_utf8(format).ok()?.parse().ok());
    let formats: Vec<LogFormat> = given.into_iter().chain([LogFormat::default()]).collect();
    for line in lines {
        parse_unix_ms(line);
        for format in &formats {
            let mut json = Vec::new();
            format.write_json(line, &mut json);
            // Whatever was rewritten must be exactly one record.
            if json != line && json.len() < 1 << 16 {
                assert_eq!(ingest(Format::Ndjson, Encoding::Identity, &json).map(|batch| batch.records), Some(1));
            }
        }
    }
});
