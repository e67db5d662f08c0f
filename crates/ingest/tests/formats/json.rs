//! JSON as shippers and web servers write it.

use proptest::prelude::*;
use safezone_ingest::{DecodeError, Decoded, Decoder, Encoding, Format, Limits};
use safezone_rules::RuleSet;

use crate::{ABSENT, OTHER, decoder, records};

fn decode(format: Format, body: impl AsRef<[u8]>) -> Result<Decoded, DecodeError> {
    decoder(Limits::default()).decode(format, Encoding::Identity, body.as_ref())
}

fn flawed_lines(decoded: &Decoded) -> Vec<usize> {
    decoded.flaws.problems.iter().map(|problem| problem.line).collect()
}

#[test]
fn a_malformed_line_is_reported_and_the_rest_are_taken() {
    let lines = [
        "[1, 2]",
        r#"{"size": 1}"#,
        r#"{"origin": "west", "size": 2"#,
        "\r",
        "{\"size\": 3}\r",
        r#"{"size": 4} "size": 5}"#,
        r#"{"size": 6}"#,
    ];
    let decoded = decode(Format::Ndjson, lines.join("\n")).unwrap();
    assert_eq!(records(&decoded), [1, 3, 6].map(|size| [ABSENT, ABSENT, size]));
    assert_eq!(flawed_lines(&decoded), [1, 3, 6]);
}

#[test]
fn an_unreadable_field_is_absent_and_counted_and_the_rest_of_its_record_is_taken() {
    let body = r#"[{"size": "many", "origin": "west"}, {"origin": ["east", "west"], "size": 2}, {"size": true, "origin": {}}]"#;
    let decoded = decode(Format::Json, body).unwrap();
    assert_eq!(records(&decoded), [[ABSENT, 1, ABSENT], [ABSENT, ABSENT, 2], [ABSENT; 3]]);
    assert_eq!((decoded.flaws.rejected, decoded.flaws.unreadable), (0, 4));
    assert_eq!(decoded.flaws.problems[0].reason, "`size` is not a number");
}

#[test]
fn nginxs_upstream_times_are_added_up_and_its_last_upstream_status_is_taken() {
    let read = |text: &str| {
        let decoded = decode(Format::Ndjson, format!(r#"{{"http.latency_s": "{text}"}}"#)).unwrap();
        (records(&decoded)[0][0], decoded.flaws.unreadable)
    };
    assert_eq!(read("0.000, 0.000"), (0, 0));
    assert_eq!(read("1.001, - : 0.250, 0.004"), (1255, 0));
    assert_eq!(read("502, 504 : 200"), (200_000, 0));
    for text in ["502, -", "502 : ", "502 : -", "-, 502", "504, 502 : "] {
        assert_eq!(read(text), (502_000, 0), "{text}");
    }
    assert_eq!([read("0.250 : "), read("-, - : ")], [(250, 0), (ABSENT, 0)]);
    assert_eq!(records(&decode(Format::Ndjson, r#"{"origin": "502, 503"}"#).unwrap()), [[ABSENT, 3, ABSENT]]);
    for text in ["1,500", "0.1, soon", "soon, 200"] {
        assert_eq!(read(text), (ABSENT, 1), "{text}");
    }
}

#[test]
fn a_missing_null_or_empty_field_is_absent_and_not_other() {
    let body = r#"[{}, {"origin": null, "size": null, "http": null}, {"origin": "", "size": "", "http.latency_s": "-"}]"#;
    assert_eq!(records(&decode(Format::Json, body).unwrap()), [[ABSENT; 3]; 3]);
}

#[test]
fn quotes_escapes_and_nesting_do_not_change_a_value() {
    let body = r#"[
        {"http.latency_s": "0.0025", "origin": 503, "size": "2.5e1"},
        {"http": {"size": 1, "latency_s": 25e-4}, "origin": "5\u00303", "\u0073ize": 25, "more": {"size": 1}}
    ]"#;
    assert_eq!(records(&decode(Format::Json, body).unwrap()), [[2, 3, 25]; 2]);
}

#[test]
fn bytes_that_are_not_utf8_spoil_no_record() {
    let decoded =
        decode(Format::Ndjson, b"{\"agent\": \"\xff\", \"origin\": \"\xfe\\n\", \"size\": 1}").unwrap();
    assert_eq!(records(&decoded), [[ABSENT, OTHER, 1]]);
}

#[test]
fn a_mislabelled_body_is_read_for_what_it_is() {
    for body in ["[{\"size\": 1},\n{\"size\": 1}]", "\u{feff}{\"size\": 1}\n{\"size\": 1}\n"] {
        for format in [Format::Ndjson, Format::Json] {
            assert_eq!(
                records(&decode(format, body).unwrap()),
                [[ABSENT, ABSENT, 1]; 2],
                "{format:?} {body}"
            );
        }
    }
}

#[test]
fn a_bad_element_spoils_one_record_of_an_array_and_bad_syntax_spoils_them_all() {
    let decoded = decode(Format::Json, r#"[[], 7, {"size": 1}]"#).unwrap();
    assert_eq!((decoded.batch.records, flawed_lines(&decoded)), (1, vec![1, 2]));
    assert_eq!(decode(Format::Json, r#"[{"size": 1}, {"size": }]"#).unwrap_err().http_status(), 400);
}

#[test]
fn records_may_follow_one_another_with_nothing_between_them() {
    for format in [Format::Ndjson, Format::Json] {
        let counts = |body: &str| decode(format, body).map(|it| (it.batch.records, it.flaws.rejected));
        assert_eq!(counts(&r#"{"size":1}"#.repeat(1000)), Ok((1000, 0)));
        assert_eq!(counts(&"{\n  \"size\": 1\n}\n".repeat(3)), Ok((3, 0)));
        assert_eq!(counts(r#"{"size":1} {"size":NaN}{"size":1}"#), Ok((2, 1)));
        assert_eq!(counts(r#"{"size":1}{"size"}{"size":1}{"size":1}"#), Ok((1, 3)));
    }
}

/// Lines that are mostly records, with their keys in any order and now and then a flaw.
fn line() -> impl Strategy<Value = String> {
    let key =
        r#""(size|origin|http|http\.latency_s|a rather long key that is not declared|\\u0073ize)" ?: ?"#;
    let value = prop_oneof![
        8 => r#"[1-9][0-9]{0,3}(\.[0-9]{1,4})?|"(east|west|503|a value that is long|[0-9]{0,20})""#,
        2 => r#"null|true|-1e2|503\.0|\[1\]|\{"latency_s":2\}|"e\\u0061st""#,
        1 => r#"[0-9.e" \t\\,}-]{0,10}"#,
    ];
    let member = (key, value).prop_map(|(key, value)| key + &value);
    prop::collection::vec(member, 0..5).prop_map(|members| format!("{{{}}}", members.join(",")))
}

proptest! {
    /// A line that starts with a space never takes the short cut.
    #[test]
    fn the_short_cut_for_familiar_keys_changes_nothing(lines in prop::collection::vec(line(), 1..20)) {
        let quick = decode(Format::Ndjson, lines.join("\n"))?;
        let general = decode(Format::Ndjson, format!(" {}", lines.join("\n ")))?;
        prop_assert_eq!((records(&quick), flawed_lines(&quick)), (records(&general), flawed_lines(&general)));
    }
}

#[test]
fn otlp_json_is_read_as_protobuf_would_be_however_it_spells_its_names_and_doubles() {
    let camel = r#"{"resourceLogs": [{"scopeLogs": [{"logRecords": [{"attributes": [
        {"key": "origin", "value": {"doubleValue": 503.0}}, {"key": "size", "value": {"doubleValue": "2e1"}}]}]}]}]}"#;
    let snake = camel.replace("Logs", "_logs").replace("Records", "_records").replace("Value", "_value");
    for body in [camel, &snake] {
        let decoded =
            decoder(Limits::default()).decode(Format::OtlpJson, Encoding::Identity, body.as_bytes());
        assert_eq!(records(&decoded.unwrap()), [[ABSENT, 3, 20]], "{body}");
    }
}

#[test]
fn a_double_in_otlp_json_matches_a_category_that_is_spelt_as_it_is() {
    let rules = "fields.tls = { type = 'category', values = ['1', '1.0'] }";
    let decoder = Decoder::new(&RuleSet::parse(rules).unwrap(), Limits::default());
    let body = br#"{"resourceLogs": [{"scopeLogs": [{"logRecords": [{"attributes": [
        {"key": "tls", "value": {"doubleValue": 1.0}}]}]}]}]}"#;
    assert_eq!(decoder.decode(Format::OtlpJson, Encoding::Identity, body).unwrap().batch.columns, [[1]]);
}
