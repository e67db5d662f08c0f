//! Access logs. The first line of the input is a format, and the others are read by it and by the combined one.

#![no_main]

use safezone_fuzz::ingest;
use safezone_ingest::{Encoding, Format, LogFormat, whole_records_len};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut lines = input.split(|byte| *byte == b'\n');
    let given = lines.next().and_then(|format| str::from_utf8(format).ok()?.parse().ok());
    let formats: Vec<LogFormat> = given.into_iter().chain([LogFormat::default()]).collect();
    LogFormat::default().to_ndjson(&input[..whole_records_len(input)]);
    for line in lines {
        for format in &formats {
            format.unix_ms_of(line);
            let rewritten = format.to_ndjson(&[line, b"\n"].concat());
            // A line of text that was read must be exactly one record.
            if !line.contains(&b'{') && rewritten.first_misfit.is_none() && (2..1 << 16).contains(&rewritten.ndjson.len()) {
                assert_eq!(ingest(Format::Ndjson, Encoding::Identity, &rewritten.ndjson).map(|batch| batch.records), Some(1));
            }
        }
    }
});
