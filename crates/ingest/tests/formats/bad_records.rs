//! One bad record costs no other, in any format.

use safezone_ingest::{Encoding, Format, Limits};

use crate::{decoder, records};

/// The sizes of the records that are taken, and how many are rejected.
fn sizes(format: Format, body: &[u8]) -> (Vec<i64>, usize) {
    let decoded = decoder(Limits::default()).decode(format, Encoding::Identity, body).unwrap();
    (records(&decoded).iter().map(|record| record[2]).collect(), decoded.flaws.rejected)
}

fn array(members: &[u8]) -> Vec<u8> {
    [br#"[{"size": 1}, {"size": 2, "#, members, br#"}, {"size": 3}]"#].concat()
}

fn otlp(second: &[u8]) -> Vec<u8> {
    let log = |size| format!(r#"{{"attributes": [{{"key": "size", "value": {{"intValue": {size}}}}}]}}"#);
    let start = format!(r#"{{"resourceLogs": [{{"scopeLogs": [{{"logRecords": [{}, "#, log(1));
    [start.as_bytes(), second, format!(", {}]}}]}}]}}", log(3)).as_bytes()].concat()
}

#[test]
fn half_of_a_surrogate_pair_spoils_no_record() {
    for text in [r"\udcff", r"\ud83d", r"\uD83Dx", r"\ud83d\ud83d\ude00", r"\\\udc00", r"\\ud800"] {
        let members = format!(r#""agent": "{text}", "{text}": 0, "origin": "{text}""#);
        for format in [Format::Json, Format::Ndjson] {
            assert_eq!(sizes(format, &array(members.as_bytes())), (vec![1, 2, 3], 0), "{text}");
        }
        let line = format!(r#"{{"size": 2, {members}}}"#);
        assert_eq!(sizes(Format::Ndjson, line.as_bytes()), (vec![2], 0), "{text}");
        let log = format!(r#"{{"severityText": "{text}", "body": {{"stringValue": {line:?}}}}}"#);
        assert_eq!(sizes(Format::OtlpJson, &otlp(log.as_bytes())), (vec![1, 2, 3], 0), "{text}");
    }
}

#[test]
fn a_string_or_a_number_that_cannot_be_read_costs_its_own_record_at_most() {
    let (deep, long) = ("[".repeat(5000) + &"]".repeat(5000), "9".repeat(5000));
    let values = [r#""\q]}""#, "\"a\tb\\\"\"", r#""\u12""#, "NaN", "-Infinity", "nil", &deep, &long];
    let members = values.map(|value| format!(r#""more": {value}"#).into_bytes());
    for members in members.iter().map(Vec::as_slice).chain([&b"\"\xff\": 1"[..]]) {
        let log = [br#"{"body": {"stringValue": "{\"size\": 2}"}, "#, members, b"}"].concat();
        for (format, body) in
            [(Format::Json, array(members)), (Format::Ndjson, array(members)), (Format::OtlpJson, otlp(&log))]
        {
            let outcome = sizes(format, &body);
            assert!([(vec![1, 3], 1), (vec![1, 2, 3], 0)].contains(&outcome), "{}", body.escape_ascii());
        }
    }
}

#[test]
fn a_malformed_otlp_record_is_rejected_alone() {
    for log in ["7", r#"{"attributes": [7]}"#, r#"{"body": "text"}"#] {
        assert_eq!(sizes(Format::OtlpJson, &otlp(log.as_bytes())), (vec![1, 3], 1), "{log}");
    }
    // Two log records in a scope in a resource. The first has a member that is cut short.
    let (taken, rejected) = sizes(Format::OtlpProtobuf, b"\x0a\x08\x12\x06\x12\x02\x2a\x09\x12\x00");
    assert_eq!((taken.len(), rejected), (1, 1));
}

#[test]
fn bytes_that_are_not_utf8_do_not_hide_the_fields_of_an_otlp_body() {
    let log = b"{\"body\": {\"stringValue\": \"{\\\"size\\\": 2, \\\"agent\\\": \\\"\xff\\\"}\"}}";
    assert_eq!(sizes(Format::OtlpJson, &otlp(log)), (vec![1, 2, 3], 0));
}

#[test]
fn a_broken_array_that_is_labelled_ndjson_is_refused_and_not_taken_for_one_bad_record() {
    let outcome = decoder(Limits::default()).decode(Format::Ndjson, Encoding::Identity, &array(b":"));
    assert_eq!(outcome.unwrap_err().http_status(), 400);
}

#[test]
fn an_otlp_body_of_broken_json_is_rejected_and_not_taken_without_its_fields() {
    for line in [
        r#"{"size": 2, "ratio": NaN}"#,
        r#" { "ratio": -Infinity, "size": 2}"#,
        r#"{"agent": "\q", "http": {"latency_s": 1}}"#,
        r#"{"size": 2, "agent": "cut sh"#,
    ] {
        assert_eq!(sizes(Format::Ndjson, line.as_bytes()), (vec![], 1), "{line}");
        let log = format!(r#"{{"body": {{"stringValue": {line:?}}}}}"#);
        assert_eq!(sizes(Format::OtlpJson, &otlp(log.as_bytes())), (vec![1, 3], 1), "{line}");
    }
}

#[test]
fn an_otlp_record_counts_if_its_body_is_text_or_its_attributes_have_what_its_broken_json_names() {
    for line in [
        r#"{"size": 2, "ratio": NaN}"#,
        r#"{"ratio": NaN}"#,
        r#"{worker 7} no "origin": retrying"#,
        r#"{"level": "origin", "trace": "cut sh"#,
        r#"{"origin": null, "ratio": NaN}"#,
        r#"{"origin": "", "http": {"latency_s": "-"}, "trace": "cut sh"#,
        r#"{"http.latency_s": NaN}"#,
        r#"{"http.latency_s": Infinity}"#,
        r#"{"http.latency_s": "0.1, -", "trace": "cut sh"#,
        r#"{"http": {"code": NaN}}"#,
    ] {
        let attributes = r#"[{"key": "size", "value": {"intValue": 2}}]"#;
        let log = format!(r#"{{"body": {{"stringValue": {line:?}}}, "attributes": {attributes}}}"#);
        assert_eq!(sizes(Format::OtlpJson, &otlp(log.as_bytes())), (vec![1, 2, 3], 0), "{line}");
    }
}

#[test]
fn the_first_of_several_indented_records_is_rejected_alone() {
    let body = b"{\n  \"size\": NaN\n}\n{\n  \"size\": 1\n}\n";
    let decoded = decoder(Limits::default()).decode(Format::Json, Encoding::Identity, body).unwrap();
    assert_eq!((decoded.batch.records, decoded.flaws.rejected), (1, 1));
}

#[test]
fn an_indented_record_counts_once_among_those_of_one_line() {
    let body = b"{\"size\": 1}\n{\n \"size\": 2,\n \"tries\": [\n  {\"size\": 9}\n ]\n}\n{\n{\"size\": 3}\n";
    assert_eq!(sizes(Format::Json, body), (vec![1, 2, 3], 1));
}
