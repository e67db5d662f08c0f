//! Access logs. The first line of the input is a format, and the others are read by it and by the combined one.

#![no_main]

use safezone_fuzz::{DECODER, ingest};
use safezone_ingest::{Encoding, Format, LogFormat, whole_records_len};

// With debug assertions, the reader also holds its short cut to the search of all readings.
libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut lines = input.split(|byte| *byte == b'\n');
    let given = lines.next().and_then(|format| str::from_utf8(format).ok()?.parse().ok());
    let formats: Vec<LogFormat> = given.into_iter().chain([LogFormat::default()]).collect();
    ingest(Format::Log, Encoding::Identity, &input[..whole_records_len(input)]);
    for line in lines {
        for format in &formats {
            format.unix_ms_of(line);
            let decoded = DECODER.decode_log(format, Encoding::Identity, &[line, b"\n"].concat());
            // A line of text is one record, or is counted as rejected.
            if let Ok(decoded) = decoded
                && line.first().is_some_and(u8::is_ascii_alphabetic)
            {
                assert_eq!(decoded.batch.records + decoded.flaws.rejected, 1);
            }
        }
    }
});
