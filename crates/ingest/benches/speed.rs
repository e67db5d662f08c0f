//! What a record costs on one core, from a request's body to a pane: `cargo bench -p safezone-ingest`.
//!
//! Each figure is the best of many short runs, so that other work on the machine spoils it little.

#![allow(
    clippy::cast_possible_truncation,
    clippy::cast_sign_loss,
    clippy::unwrap_used,
    reason = "a test makes its own data"
)]

use std::fmt::Write as _;
use std::hint::black_box;
use std::io::Write as _;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow_array::types::Int16Type;
use arrow_array::{ArrayRef, DictionaryArray, Float64Array, Int64Array, RecordBatch, StringArray};
use arrow_ipc::writer::StreamWriter;
use flate2::write::GzEncoder;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use safezone_ingest::{Decoder, Encoding, Format, Limits, LogFormat};
use safezone_rules::RuleSet;
use serde_json::{Value, json};

/// One tick of a site at 150,000 records a second.
const RECORDS: usize = 15_000;
const RUN_TIME: Duration = Duration::from_secs(1);

const TWO_RULES: &str = include_str!("../../../examples/kestrel.toml");

struct Record {
    origin: String,
    customer: String,
    status: i64,
    latency_ms: i64,
    size_kib: i64,
}

fn main() {
    let records = records();
    let [two, many] = [TWO_RULES, &many_rules()].map(|source| RuleSet::parse(source).unwrap());
    let (ndjson, plain) = (ndjson(&records), Encoding::Identity);
    println!("{} bytes a line; the 64 rules have {} sums", ndjson.len() / RECORDS, many.pane_keys().len());
    println!("{:<34}{:>10}{:>10}{:>14}", "ns a record", "decode", "sum", "M records/s");
    measure("NDJSON, 2 rules", &two, Format::Ndjson, plain, &ndjson);
    measure("NDJSON, 64 rules", &many, Format::Ndjson, plain, &ndjson);
    let array = format!("[{}]", str::from_utf8(&ndjson).unwrap().trim_end().replace('\n', ","));
    measure("JSON array, 2 rules", &two, Format::Json, plain, array.as_bytes());
    measure("NDJSON in gzip, 2 rules", &two, Format::Ndjson, Encoding::Gzip, &gzip(&ndjson));
    measure("OTLP protobuf, 2 rules", &two, Format::OtlpProtobuf, plain, &otlp_protobuf(&records));
    measure("OTLP JSON, 2 rules", &two, Format::OtlpJson, plain, &otlp_json(&records));

    let origins = || records.iter().map(|record| record.origin.as_str());
    let latencies = || records.iter().map(|record| record.latency_ms);
    let dictionary: ArrayRef = Arc::new(origins().collect::<DictionaryArray<Int16Type>>());
    let integers: ArrayRef = Arc::new(Int64Array::from_iter_values(latencies()));
    let strings = Arc::new(StringArray::from_iter_values(origins()));
    let floats = Arc::new(Float64Array::from_iter_values(latencies().map(|ms| ms as f64 * 1.001)));
    measure("Arrow, dictionary and integers", &two, Format::Arrow, plain, &arrow(dictionary, integers));
    measure("Arrow, strings and floats", &two, Format::Arrow, plain, &arrow(strings, floats));

    let own_names = r#"$client $ident $user [$time] "$request" $code $bytes "$referer" "$agent""#;
    measure_text("Text to JSON, combined", "combined", &records);
    measure_text("Text to JSON, own names", own_names, &records);
}

/// What `tail` spends on a line before it sends it.
fn measure_text(name: &str, format: &str, records: &[Record]) {
    let line = |Record { status, latency_ms, size_kib, .. }: &Record| {
        format!(
            "203.0.113.{} - - [04/Jan/2027:10:15:32 +0000] \"GET /img/{latency_ms}/harbour.webp HTTP/1.1\" \
             {status} {size_kib} \"-\" \"Mozilla/5.0 (X11; Linux) Firefox/140.0\"\n",
            size_kib % 256
        )
    };
    let (format, log) = (format.parse::<LogFormat>().unwrap(), records.iter().map(line).collect::<String>());
    let ns = best_ns(|| assert!(format.to_ndjson(black_box(log.as_bytes())).first_misfit.is_none()));
    println!("{name:<34}{ns:>10.1}{:>24.1}", 1000.0 / ns);
}

fn measure(name: &str, rules: &RuleSet, format: Format, encoding: Encoding, body: &[u8]) {
    let decoder = Decoder::new(rules, Limits::default());
    let decode = || decoder.decode(format, encoding, black_box(body)).unwrap().batch;
    let (batch, mut pane) = (decode(), vec![0; rules.pane_keys().len()]);
    assert_eq!(batch.records, RECORDS);
    let decode_ns = best_ns(|| drop(black_box(decode())));
    let sum_ns = best_ns(|| rules.accumulate(black_box(&batch), &mut pane));
    assert!(pane.iter().any(|&sum| sum > 0));
    println!("{name:<34}{decode_ns:>10.1}{sum_ns:>10.1}{:>14.1}", 1000.0 / (decode_ns + sum_ns));
}

fn best_ns(mut work: impl FnMut()) -> f64 {
    let (began, mut best) = (Instant::now(), Duration::MAX);
    while began.elapsed() < RUN_TIME {
        let start = Instant::now();
        work();
        best = best.min(start.elapsed());
    }
    best.as_nanos() as f64 / RECORDS as f64
}

/// Entropies, quantiles, correlations and formulas, under filters both narrow and wide.
fn many_rules() -> String {
    let customers: Vec<String> = (0..24).map(|customer| format!("c{customer}")).collect();
    let (head, _) = TWO_RULES.split_once("[[rule]]").unwrap();
    let mut source = format!("{head}status = {{ type = 'number' }}\n");
    writeln!(source, "customer = {{ type = 'category', values = {customers:?} }}").unwrap();
    for rule in 0..64 {
        let bounds: Vec<usize> = (1..16).map(|bucket| bucket * bucket * (rule % 4 + 1)).collect();
        let (value, filter) = match rule {
            0..24 => ("entropy(origin)".into(), format!("customer == 'c{rule}'")),
            24..36 => (format!("quantile(latency_ms, 0.99, {bounds:?})"), format!("size_kib > {rule}")),
            36..52 => {
                ("correlation(latency_ms, size_kib)".into(), format!("origin != 'origin-{}'", rule - 36))
            }
            _ => (format!("mean(status >= 500) * stddev(min(latency_ms, {rule}0))"), "status != 304".into()),
        };
        writeln!(source, "[[rule]]\nname = 'r{rule}'\nvalue = {value:?}\nwhere = {filter:?}\nabove = 1")
            .unwrap();
    }
    source
}

fn records() -> Vec<Record> {
    let mut random = StdRng::seed_from_u64(1);
    let mut skewed = |limit: f64| (random.random::<f64>().powi(3) * limit) as i64;
    let record = |_| Record {
        origin: format!("origin-{}", skewed(30.0)),
        customer: format!("c{}", skewed(24.0)),
        status: [200, 200, 206, 304, 404, 502][skewed(6.0) as usize],
        latency_ms: skewed(2000.0),
        size_kib: skewed(5000.0),
    };
    (0..RECORDS).map(record).collect()
}

fn ndjson(records: &[Record]) -> Vec<u8> {
    let line = |Record { origin, customer, status, latency_ms, size_kib }: &Record| {
        let record = json!({
            "time": "2027-01-04T10:15:32.481Z", "client": format!("203.0.113.{}", size_kib % 256), "method": "GET",
            "path": format!("/img/{latency_ms}/{size_kib}/harbour.webp"), "agent": "Mozilla/5.0 (X11; Linux) Firefox/140.0",
            "origin": origin, "customer": customer, "status": status, "latency_ms": latency_ms, "size_kib": size_kib,
        });
        format!("{record}\n")
    };
    records.iter().map(line).collect::<String>().into_bytes()
}

fn gzip(body: &[u8]) -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::new(), flate2::Compression::default());
    encoder.write_all(body).unwrap();
    encoder.finish().unwrap()
}

fn otlp_protobuf(records: &[Record]) -> Vec<u8> {
    let varint = |value: usize| {
        let bytes = (0..=value.max(1).ilog2() / 7).map(move |byte| value >> (7 * byte));
        bytes.map(|rest| rest as u8 & 0x7f | u8::from(rest > 0x7f) << 7).collect::<Vec<u8>>()
    };
    let member = |number: u8, bytes: &[u8]| [&[number << 3 | 2], &*varint(bytes.len()), bytes].concat();
    let integer = |value: i64| [vec![3 << 3], varint(value as usize)].concat();
    let attribute =
        |key: &str, value: Vec<u8>| member(6, &[member(1, key.as_bytes()), member(2, &value)].concat());
    let log = |record: &Record| {
        let attributes = [
            attribute("origin", member(1, record.origin.as_bytes())),
            attribute("latency_ms", integer(record.latency_ms)),
            attribute("size_kib", integer(record.size_kib)),
        ];
        member(2, &attributes.concat())
    };
    member(1, &member(2, &records.iter().flat_map(log).collect::<Vec<u8>>()))
}

fn otlp_json(records: &[Record]) -> Vec<u8> {
    let log = |record: &Record| {
        json!({"timeUnixNano": "1799057732481000000", "attributes": [
            {"key": "origin", "value": {"stringValue": record.origin}},
            {"key": "latency_ms", "value": {"intValue": record.latency_ms.to_string()}},
            {"key": "size_kib", "value": {"intValue": record.size_kib.to_string()}},
        ]})
    };
    let logs: Value = records.iter().map(log).collect();
    json!({"resourceLogs": [{"scopeLogs": [{"logRecords": logs}]}]}).to_string().into_bytes()
}

fn arrow(origins: ArrayRef, numbers: ArrayRef) -> Vec<u8> {
    let columns = [("origin", origins), ("latency_ms", numbers.clone()), ("size_kib", numbers)];
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    let mut writer = StreamWriter::try_new(Vec::new(), &batch.schema()).unwrap();
    writer.write(&batch).unwrap();
    writer.into_inner().unwrap()
}
