//! A field that a record has in several places.

use std::sync::Arc;

use arrow_array::{ArrayRef, Int64Array, RecordBatch, StructArray};
use arrow_ipc::writer::StreamWriter;
use safezone_ingest::{Encoding, Format, Limits};
use serde_json::{Value, json};

use crate::{ABSENT, decoder, records};

fn latencies(format: Format, body: &[u8]) -> Vec<i64> {
    let decoded = decoder(Limits::default()).decode(format, Encoding::Identity, body).unwrap();
    records(&decoded).iter().map(|record| record[0]).collect()
}

#[test]
fn a_key_that_comes_again_takes_back_what_lay_under_the_first() {
    let cases = [
        (r#"{"http":{"latency_s":1},"http":{}}"#, ABSENT),
        (r#"{"http":{"latency_s":1},"a":1,"http":{"b":1},"c":1}"#, ABSENT),
        (r#"{"http":[{"latency_s":1}],"http":null}"#, ABSENT),
        (r#"{"http":{"latency_s":1},"http":{"latency_s":2}}"#, 2000),
        (r#"{"http.latency_s":3,"http":{"latency_s":1},"http":{}}"#, 3000),
        (r#"{"http":{"latency_s":1},"http.latency_s":3,"http":{}}"#, 3000),
    ];
    for (line, latency) in cases {
        assert_eq!(
            latencies(Format::Ndjson, format!("{line}\n").repeat(3).as_bytes()),
            [latency; 3],
            "{line}"
        );
    }
}

#[test]
fn in_otlp_too_and_a_list_of_maps_replaces_what_the_resource_had() {
    let map = |key: &str, value: i64| json!({"kvlistValue": {"values": [{"key": key, "value": {"intValue": value}}]}});
    let http = |value: Value| json!({"key": "http", "value": value});
    let list = json!({"arrayValue": {"values": [map("other", 1), map("latency_s", 2)]}});
    let logs = json!([{"attributes": [http(map("latency_s", 1)), http(map("other", 1))]}, {"attributes": [http(list)]}]);
    let resource = json!({"attributes": [http(map("latency_s", 3))]});
    let body = json!({"resourceLogs": [{"resource": resource, "scopeLogs": [{"logRecords": logs}]}]});
    assert_eq!(latencies(Format::OtlpJson, body.to_string().as_bytes()), [3000, 2000]);
}

#[test]
fn in_arrow_a_record_has_the_field_of_whichever_column_is_not_null() {
    let column = |values: [Option<i64>; 4]| Arc::new(Int64Array::from(values.to_vec())) as ArrayRef;
    let nested = StructArray::try_from(vec![("latency_s", column([Some(1), None, Some(1), None]))]).unwrap();
    let columns =
        [("http", Arc::new(nested) as ArrayRef), ("http.latency_s", column([None, Some(2), Some(2), None]))];
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    let mut stream = StreamWriter::try_new(Vec::new(), &batch.schema()).unwrap();
    stream.write(&batch).unwrap();
    assert_eq!(latencies(Format::Arrow, &stream.into_inner().unwrap()), [1000, 2000, 2000, ABSENT]);
}
