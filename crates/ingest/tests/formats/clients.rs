//! Bodies that pyarrow and OpenTelemetry's own encoders wrote: see `samples/make.py`.

use safezone_ingest::{Encoding, Flaws, Format, Limits, Problem, otlp_response};

use crate::{ABSENT, OTHER, decoder, records};

pub const SAMPLES: [(&str, Format); 9] = [
    ("records.ndjson", Format::Ndjson),
    ("records.json", Format::Json),
    ("otlp.protobuf", Format::OtlpProtobuf),
    ("otlp.json", Format::OtlpJson),
    ("plain.arrows", Format::Arrow),
    ("dictionary.arrows", Format::Arrow),
    ("delta.arrows", Format::Arrow),
    ("nested.arrows", Format::Arrow),
    ("decimal.arrows", Format::Arrow),
];

pub fn sample(name: &str) -> Vec<u8> {
    std::fs::read(format!("{}/tests/samples/{name}", env!("CARGO_MANIFEST_DIR"))).unwrap()
}

#[test]
fn the_same_records_give_the_same_batch_in_every_format() {
    let expected = [
        [12, 0, 1_000_000_000_000],
        [2500, 2, ABSENT],
        [ABSENT, OTHER, 7],
        [1000, 1, 10_000_000_000_000],
        [-14, ABSENT, -3],
    ];
    let reason = "`size` is beyond ±1554944255987, where a rule's sums could overflow; use a larger unit";
    for (name, format) in SAMPLES {
        let decoded =
            decoder(Limits::default()).decode(format, Encoding::Identity, &sample(name)).expect(name);
        assert_eq!(records(&decoded), expected, "{name}");
        assert_eq!(decoded.flaws.problems, [Problem { line: 4, reason: reason.into() }], "{name}");
    }
}

#[test]
fn no_changed_byte_or_cut_in_a_body_causes_a_panic() {
    let decoder = decoder(Limits { max_records: 1000, ..Limits::default() });
    for (name, format) in SAMPLES {
        let body = sample(name);
        for at in 0..body.len() {
            let changed =
                [0x01, 0x80, 0xff].map(|bits| [&body[..at], &[body[at] ^ bits], &body[at + 1..]].concat());
            for body in changed.iter().map(Vec::as_slice).chain([&body[..at]]) {
                if let Ok(decoded) = decoder.decode(format, Encoding::Identity, body) {
                    records(&decoded);
                }
            }
        }
    }
}

#[test]
fn a_stream_with_compressed_buffers_is_refused_with_advice() {
    let error = decoder(Limits::default())
        .decode(Format::Arrow, Encoding::Identity, &sample("lz4.arrows"))
        .unwrap_err();
    assert!(error.to_string().contains("gzip the whole body"), "{error}");
}

#[test]
fn an_otlp_client_is_told_of_a_partial_success() {
    let problems = vec![Problem { line: 2, reason: "bad".into() }];
    let flaws = Flaws { rejected: 100, late: 200, unreadable: 7, problems };
    assert_eq!(otlp_response(Format::OtlpProtobuf, &Flaws::default()).1, b"");
    assert_eq!(otlp_response(Format::OtlpProtobuf, &flaws).1, b"\x0a\x12\x08\xac\x02\x12\x0drecord 2: bad");
    let json: serde_json::Value = serde_json::from_slice(&otlp_response(Format::OtlpJson, &flaws).1).unwrap();
    assert_eq!(json["partialSuccess"]["rejectedLogRecords"], "300");
}
