//! Records that are older than the greatest age.

use std::sync::Arc;

use arrow_array::{ArrayRef, Int64Array, RecordBatch, TimestampMicrosecondArray};
use arrow_ipc::writer::StreamWriter;
use safezone_ingest::{Decoder, Encoding, Format, Limits};
use safezone_rules::RuleSet;

const RULES: &str = "[fields]\nx = { type = 'number' }\n[[rule]]\nname = 'r'\nvalue = 'mean(x)'\nabove = 1\n";
const OLDEST_UNIX_MS: i64 = 1_799_088_608_000;

fn timed() -> Decoder {
    let rules = RuleSet::parse(&format!("time_field = 'at'\nmax_age = '30s'\n{RULES}")).unwrap();
    Decoder::new(&rules, Limits::default())
}

/// The values of `x` that are taken, and how many records are late and how many fields unreadable.
fn take(decoder: &Decoder, format: Format, body: impl AsRef<[u8]>) -> (Vec<i64>, usize, usize) {
    let mut decoded = decoder.decode(format, Encoding::Identity, body.as_ref()).unwrap();
    decoded.drop_late([OLDEST_UNIX_MS + 30_000; 2], 30_000);
    let [column] = &decoded.batch.columns[..] else { panic!("{decoded:?}") };
    assert_eq!(column.len(), decoded.batch.records);
    (column.clone(), decoded.flaws.late, decoded.flaws.unreadable)
}

const JSON: &str = r#"[
    {"x": 1, "at": 1799088607.999}, {"x": 2, "at": "1799088608.000"}, {"x": 3, "at": "2027-01-04T18:00:00Z"},
    {"x": 4}, {"x": 5, "at": 0.25}
]"#;

#[test]
fn an_old_record_is_late_and_one_without_a_time_is_taken() {
    assert_eq!(take(&timed(), Format::Json, JSON), (vec![2, 4], 3, 1));
}

#[test]
fn a_time_field_that_is_only_assumed_may_hold_a_duration() {
    let decoder = Decoder::assuming_time(&RuleSet::parse(RULES).unwrap(), Limits::default());
    assert_eq!(take(&decoder, Format::Json, JSON.replace("at", "time")), (vec![2, 4, 5], 2, 0));
}

#[test]
fn a_record_whose_time_cannot_be_read_never_passes_for_new() {
    let assuming = Decoder::assuming_time(&RuleSet::parse(RULES).unwrap(), Limits::default());
    // The last lies in the future in every zone.
    for time in [
        r#""noon""#,
        r#""01/04/2027 18:50""#,
        r#""18:50:38""#,
        "{}",
        "20270104185038",
        r#""2027-01-06 00:00:00""#,
    ] {
        let body = format!(r#"{{"x": 1, "at": {time}, "time": {time}}}"#);
        for decoder in [&timed(), &assuming] {
            assert_eq!(take(decoder, Format::Ndjson, &body), (vec![], 1, 1), "{time}");
        }
    }
}

#[test]
fn a_request_that_is_dated_by_its_start_is_as_old_as_its_end() {
    for (unit, a_minute) in [("s", "60.0"), ("ms", "60000"), ("us", "\"60000000\""), ("ns", "6e10")] {
        let settings = "time_field = 'at'\nmax_age = '30s'\nduration_field = 'took'";
        let rules = RuleSet::parse(&format!("{settings}\nduration_unit = '{unit}'\n{RULES}")).unwrap();
        let line = |x, early_ms: i64, took: &str| {
            format!("{{\"x\": {x}, \"at\": {}, \"took\": {took}}}\n", OLDEST_UNIX_MS - early_ms)
        };
        let body =
            [line(1, 60_000, a_minute), line(2, 60_001, a_minute), line(3, 0, "-1"), line(4, 1, "null")];
        let decoder = Decoder::new(&rules, Limits::default());
        assert_eq!(take(&decoder, Format::Ndjson, body.concat()), (vec![1, 3], 2, 0), "{unit}");
        let error = RuleSet::parse(settings).unwrap_err().to_string();
        assert!(error.contains("`duration_field` needs `duration_unit`"), "{error}");
    }
}

#[test]
fn a_time_of_day_has_its_date_beside_it() {
    let body = r#"[{"x": 1, "date": "2027-01-04", "at": "18:50:07"}, {"x": 2, "at": "18:50:08", "date": "2027-01-04"},
        {"x": 3, "date": {"of": "birth"}}]"#;
    assert_eq!(take(&timed(), Format::Json, body), (vec![2, 3], 1, 0));
}

#[test]
fn an_arrow_timestamp_is_a_time() {
    let times = TimestampMicrosecondArray::from(vec![OLDEST_UNIX_MS * 1000 - 1000, OLDEST_UNIX_MS * 1000]);
    let columns: [(_, ArrayRef); 2] =
        [("at", Arc::new(times)), ("x", Arc::new(Int64Array::from(vec![1, 2])))];
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    let mut stream = StreamWriter::try_new(Vec::new(), &batch.schema()).unwrap();
    stream.write(&batch).unwrap();
    assert_eq!(take(&timed(), Format::Arrow, stream.into_inner().unwrap()), (vec![2], 1, 0));
}

#[test]
fn an_otlp_record_has_a_time_of_its_own() {
    let record = |x, nanos| {
        format!(
            r#"{{"timeUnixNano": "{nanos}", "attributes": [{{"key": "x", "value": {{"intValue": {x}}}}}]}}"#
        )
    };
    let records = [record(1, 0), record(2, (OLDEST_UNIX_MS - 1) * 1_000_000)].join(",");
    let body = format!(r#"{{"resourceLogs": [{{"scopeLogs": [{{"logRecords": [{records}]}}]}}]}}"#);
    assert_eq!(take(&timed(), Format::OtlpJson, body), (vec![1], 1, 0));
}

#[test]
fn an_otlp_record_with_no_other_time_is_as_old_as_when_it_was_observed() {
    let (old, new) = ((OLDEST_UNIX_MS - 1) * 1_000_000, OLDEST_UNIX_MS * 1_000_000);
    for (time, observed, at, late) in [
        (0, old, String::new(), 1),
        (0, new, String::new(), 0),
        (0, 0, String::new(), 0),
        (new, old, String::new(), 0),
        (old, new, String::new(), 1),
        (0, old, format!(r#", "at": {new}"#), 0),
        (old, 0, r#", "at": null"#.into(), 1),
        (old, 0, r#", "at": "noon""#.into(), 1),
        (new, 0, r#", "at": "noon""#.into(), 0),
        (old, new, r#", "at": "2027/01/04 18:50:38""#.into(), 1),
    ] {
        let text = format!(r#"{{"x": 1{at}}}"#);
        let record = serde_json::json!({
            "timeUnixNano": time.to_string(), "observedTimeUnixNano": observed.to_string(),
            "body": {"stringValue": text},
        });
        let json = format!(r#"{{"resourceLogs": [{{"scopeLogs": [{{"logRecords": [{record}]}}]}}]}}"#);
        let within =
            |tag: u8, bytes: &[u8]| [&[tag << 3 | 2, u8::try_from(bytes.len()).unwrap()], bytes].concat();
        let fixed = |tag: u8, nanos: i64| [&[tag << 3 | 1][..], &nanos.to_le_bytes()].concat();
        let record = [fixed(1, time), within(5, &within(1, text.as_bytes())), fixed(11, observed)].concat();
        let protobuf = within(1, &within(2, &within(2, &record)));
        let expected = (vec![1; 1 - late], late, 0);
        assert_eq!(take(&timed(), Format::OtlpJson, &json), expected, "{json}");
        assert_eq!(take(&timed(), Format::OtlpProtobuf, protobuf), expected, "{json}");
    }
}

#[test]
fn an_otlp_body_of_json_may_begin_with_a_space() {
    let record = r#"{"body": {"stringValue": " {\"x\": 1}"}}"#;
    let body = format!(r#"{{"resourceLogs": [{{"scopeLogs": [{{"logRecords": [{record}]}}]}}]}}"#);
    assert_eq!(take(&timed(), Format::OtlpJson, body), (vec![1], 0, 0));
}

#[test]
fn a_time_without_a_zone_is_fresh_if_it_is_so_by_either_clock() {
    let body = br#"{"x": 1, "at": "2027-01-04 18:50:08"}"#;
    for (minutes, late) in [([0, -15], 0), ([0, 15], 0), ([-15, 0], 0), ([-15, -15], 1), ([-15, 15], 1)] {
        let mut decoded = timed().decode(Format::Ndjson, Encoding::Identity, body).unwrap();
        let written_ms = decoded.times_unix_ms(OLDEST_UNIX_MS).next().unwrap().unwrap();
        decoded.drop_late(minutes.map(|off| written_ms + 60_000 * off), 30_000);
        assert_eq!(decoded.flaws.late, late, "by clocks that are {minutes:?} minutes off");
    }
}

#[test]
fn a_request_without_a_duration_is_as_old_as_its_start() {
    let settings = "time_field = 'at'\nmax_age = '30s'\nduration_field = 'took'\nduration_unit = 'ms'";
    let decoder = Decoder::new(&RuleSet::parse(&format!("{settings}\n{RULES}")).unwrap(), Limits::default());
    for took in ["", ", \"took\": null", ", \"took\": \"-\"", ", \"took\": \"soon\"", ", \"took\": -1"] {
        let line = |x, at| format!("{{\"x\": {x}, \"at\": {at}{took}}}\n");
        let (taken, late, _) =
            take(&decoder, Format::Ndjson, line(1, OLDEST_UNIX_MS) + &line(2, OLDEST_UNIX_MS - 1));
        assert_eq!((taken, late), (vec![1], 1), "{took}");
    }
}
