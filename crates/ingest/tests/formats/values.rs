//! A number, a list or a map gives the same value in every format.

use std::sync::Arc;

use arrow_array::builder::{
    LargeListBuilder, ListBuilder, MapBuilder, StringBuilder, StringDictionaryBuilder,
};
use arrow_array::types::{Int8Type, Int64Type};
use arrow_array::{ArrayRef, Date32Array, FixedSizeListArray, Float64Array, RecordBatch};
use arrow_ipc::writer::StreamWriter;
use safezone_ingest::{Decoded, Decoder, Encoding, Format, Limits};
use safezone_rules::RuleSet;
use serde_json::{Value, json};

use crate::ABSENT;

const OTHER: i64 = 3;

fn decoder() -> Decoder {
    let fields = "fields.listed = { type = 'category', values = ['503', '1.0', 'MISS'], path = 'a.b' }
        fields.text = { type = 'string', path = 'a.b' }";
    Decoder::assuming_time(
        &RuleSet::parse(fields).unwrap(),
        Limits { max_records: 1000, ..Limits::default() },
    )
}

/// Each record's category and text, and how many fields were unreadable.
fn values(format: Format, body: impl AsRef<[u8]>) -> (Vec<(i64, String)>, usize) {
    let Decoded { batch, flaws, .. } = decoder().decode(format, Encoding::Identity, body.as_ref()).unwrap();
    assert!(batch.dictionary(1).iter().all(|text| text != "undeclared"));
    let text =
        |record: usize| batch.dictionary(1).get(batch.columns[1][record]).unwrap_or_default().to_owned();
    ((0..batch.records).map(|record| (batch.columns[0][record], text(record))).collect(), flaws.unreadable)
}

pub fn arrow<const N: usize>(columns: [(&str, ArrayRef); N]) -> Vec<u8> {
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    let mut stream = StreamWriter::try_new(Vec::new(), &batch.schema()).unwrap();
    stream.write(&batch).unwrap();
    stream.into_inner().unwrap()
}

fn otlp(values: impl IntoIterator<Item = Value>) -> String {
    let map = |value| json!({"kvlistValue": {"values": [{"key": "b", "value": value}]}});
    let logs: Value =
        values.into_iter().map(|it| json!({"attributes": [{"key": "a", "value": map(it)}]})).collect();
    json!({"resourceLogs": [{"scopeLogs": [{"logRecords": logs}]}]}).to_string()
}

#[test]
fn a_number_is_matched_by_its_value_however_it_is_spelt() {
    for (spelling, category, text) in [
        ("503.0", 0, "503"),
        ("5.03e2", 0, "503"),
        ("1", 1, "1"),
        ("1.00", 1, "1"),
        ("-2.50", OTHER, "-2.5"),
        ("500", OTHER, "500"),
    ] {
        let (float, expected) = (spelling.parse::<f64>().unwrap(), (vec![(category, text.to_owned())], 0));
        assert_eq!(values(Format::Ndjson, format!(r#"{{"a.b":{spelling}}}"#)), expected);
        assert_eq!(values(Format::Ndjson, format!(r#"{{"a": {{"b": {spelling}}}}}"#)), expected);
        assert_eq!(values(Format::OtlpJson, otlp([json!({"doubleValue": float})])), expected);
        assert_eq!(
            values(Format::Arrow, arrow([("a.b", Arc::new(Float64Array::from(vec![float])))])),
            expected
        );
    }
}

#[test]
fn a_text_and_a_long_number_keep_every_digit() {
    for (json, text) in [(r#""503.0""#, "503.0"), ("12345678901234567891.0", "12345678901234567891")] {
        assert_eq!(values(Format::Ndjson, format!(r#"{{"a.b":{json}}}"#)).0, [(OTHER, text.into())]);
    }
}

const LISTS: [&[&str]; 5] = [&["MISS"], &[], &["503", "503"], &["MISS", "HIT"], &["x"]];

fn map_of_lists() -> Vec<u8> {
    let mut map = MapBuilder::new(None, StringBuilder::new(), ListBuilder::new(StringBuilder::new()));
    for list in LISTS {
        for (key, list) in [("c", &["undeclared"][..]), ("b", list), ("bb", &["undeclared"])] {
            map.keys().append_value(key);
            map.values().append_value(list.iter().map(Some));
        }
        map.append(true).unwrap();
    }
    arrow([("a", Arc::new(map.finish())), ("date", Arc::new(Date32Array::from(vec![0; LISTS.len()])))])
}

#[test]
fn a_list_is_the_one_value_that_it_holds_also_in_a_map() {
    let expected = [(2, "MISS"), (ABSENT, ""), (0, "503"), (ABSENT, ""), (OTHER, "x")];
    let expected = (expected.map(|(category, text)| (category, text.to_owned())).to_vec(), 2);
    let json = Value::from_iter(LISTS.map(|list| json!({"a": {"b": list}})));
    assert_eq!(values(Format::Json, json.to_string()), expected);
    let objects =
        LISTS.map(|list| json!({"a": Value::from_iter(list.iter().map(|text| json!({"b": text})))}));
    assert_eq!(values(Format::Json, Value::from_iter(objects).to_string()), expected);
    let elements = |list: &[&str]| Value::from_iter(list.iter().map(|text| json!({"stringValue": text})));
    assert_eq!(
        values(Format::OtlpJson, otlp(LISTS.map(|it| json!({"arrayValue": {"values": elements(it)}})))),
        expected
    );
    assert_eq!(values(Format::Arrow, map_of_lists()), expected);

    let mut large = LargeListBuilder::new(StringDictionaryBuilder::<Int8Type>::new());
    LISTS.iter().for_each(|list| large.append_value(list.iter().map(Some)));
    assert_eq!(values(Format::Arrow, arrow([("a.b", Arc::new(large.finish()))])), expected);
    let pairs =
        FixedSizeListArray::from_iter_primitive::<Int64Type, _, _>([None, Some([None, Some(503)])], 2);
    assert_eq!(values(Format::Arrow, arrow([("a.b", Arc::new(pairs))])).0, expected.0[1..3]);
}

#[test]
fn no_changed_byte_in_an_arrow_map_causes_a_panic() {
    let (decoder, body) = (decoder(), map_of_lists());
    for (at, bits) in (0..body.len()).flat_map(|at| [0x01, 0x80, 0xff].map(|bits| (at, bits))) {
        let changed = [&body[..at], &[body[at] ^ bits], &body[at + 1..]].concat();
        if let Ok(Decoded { batch, .. }) = decoder.decode(Format::Arrow, Encoding::Identity, &changed) {
            assert!(batch.columns.iter().all(|column| column.len() == batch.records));
        }
    }
}
