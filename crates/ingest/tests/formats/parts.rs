//! Files that are too large to be one body.

use std::sync::Arc;

use arrow_array::types::Int32Type;
use arrow_array::{ArrayRef, DictionaryArray, RecordBatch};
use arrow_ipc::writer::StreamWriter;
use safezone_ingest::{Decoder, Encoding, Format, Limits, take_body};
use safezone_rules::RuleSet;

const TEXTS: [&str; 6] = ["a", "a", "]", "b,", "b,", "}"];

/// Reads a file a few bytes at a time, and checks that its parts have [`TEXTS`], and that none has most of the file.
fn assert_is_read_in_parts(format: Format, file: &[u8]) {
    let decoder = Decoder::new(&RuleSet::parse("fields.x.type = 'string'").unwrap(), Limits::default());
    for step in [1, 7, 30] {
        let (mut start, mut bodies) = (Vec::new(), Vec::new());
        for more in file.chunks(step) {
            bodies.extend(take_body(format, &mut start));
            start.extend_from_slice(more);
        }
        bodies.push(start);
        assert!(bodies.iter().all(|body| 3 * body.len() < 2 * file.len() || step == 30));
        let texts = bodies.iter().flat_map(|body| {
            let batch = decoder.decode(format, Encoding::Identity, body).unwrap().batch;
            Vec::from_iter(batch.columns[0].iter().map(|&it| batch.dictionary(0).get(it).unwrap().to_owned()))
        });
        assert_eq!(Vec::from_iter(texts), TEXTS, "in steps of {step}");
    }
}

#[test]
fn json_is_cut_between_its_records() {
    let records = TEXTS.map(|text| format!("{{\n \"x\": \"{text}\", \"y\": [1, {{}}]\n}}"));
    assert_is_read_in_parts(Format::Json, format!("[ {} ]\n", records.join(" , ")).as_bytes());
    assert_is_read_in_parts(Format::Json, records.join("\n").as_bytes());
}

#[test]
fn each_part_of_an_arrow_stream_has_its_schema_and_its_dictionary() {
    let batches = TEXTS.map(|text| {
        let column: ArrayRef = Arc::new(DictionaryArray::<Int32Type>::from_iter([text]));
        RecordBatch::try_from_iter([("x", column)]).unwrap()
    });
    let mut stream = StreamWriter::try_new(Vec::new(), &batches[0].schema()).unwrap();
    batches.iter().for_each(|batch| stream.write(batch).unwrap());
    assert_is_read_in_parts(Format::Arrow, &stream.into_inner().unwrap());
}

#[test]
fn otlp_in_protobuf_is_cut_between_its_resources() {
    let within =
        |tag: u8, bytes: &[u8]| [&[tag << 3 | 2, u8::try_from(bytes.len()).unwrap()], bytes].concat();
    let resource = |text| {
        let record = within(5, &within(1, format!("{{\"x\": \"{text}\"}}").as_bytes()));
        within(1, &within(2, &within(2, &record)))
    };
    assert_is_read_in_parts(Format::OtlpProtobuf, &TEXTS.map(resource).concat());
}
