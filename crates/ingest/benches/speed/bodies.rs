//! The same requests in each format. Customers are uneven, and most texts differ in length from one record to the next.

use std::io::Write as _;
use std::sync::Arc;

use arrow_array::types::Int16Type;
use arrow_array::{ArrayRef, DictionaryArray, Int64Array, RecordBatch, StringArray};
use arrow_ipc::writer::StreamWriter;
use flate2::write::GzEncoder;
use rand::prelude::*;
use serde_json::{Value, json};

const AGENTS: [&str; 3] = [
    "Mozilla/5.0 (Macintosh; Intel Mac OS X 10_15_7) AppleWebKit/605.1.15 (KHTML, like Gecko) Version/18.1 Safari/605.1.15",
    "Mozilla/5.0 (X11; Linux x86_64; rv:140.0) Gecko/20100101 Firefox/140.0",
    "curl/8.11.0",
];

fn hex(digits: std::ops::Range<usize>, random: &mut StdRng) -> String {
    format!("{:032x}", random.random::<u128>())[..random.random_range(digits)].to_owned()
}

/// Every order of magnitude below `limit` is as likely as any other.
fn skewed(limit: f64, random: &mut StdRng) -> i64 {
    limit.powf(random.random()) as i64 - 1
}

/// Ten fields, in about 250 bytes of JSON.
pub fn record(random: &mut StdRng) -> Value {
    json!({
        "time": format!("2027-01-04T10:15:32.{:03}Z", random.random_range(0..1000)),
        "client": format!("203.0.{}.{}", random.random::<u8>(), random.random::<u8>()),
        "path": format!("/img/{}/{}.webp", hex(2..12, random), hex(8..33, random)),
        "origin": format!("origin-{}", skewed(31.0, random)),
        "customer": format!("shop-{}.example", skewed(100_000.0, random)),
        "status": if random.random_bool(0.95) { 200 } else { 502 },
        "latency_ms": skewed(2000.0, random), "size_kib": skewed(5000.0, random),
        "method": "GET", "cache": if random.random_bool(0.9) { "HIT" } else { "MISS" },
    })
}

pub fn ndjson(records: &[Value]) -> Vec<u8> {
    records.iter().flat_map(|record| format!("{record}\n").into_bytes()).collect()
}

/// A CDN's record of about 1 KB, with escapes, lists, nulls and members that come and go.
pub fn nested(flat: &Value, random: &mut StdRng) -> Value {
    let (mut record, is_miss) = (flat.clone(), flat["cache"] == "MISS");
    record["geo"] = json!({"asn": skewed(65_000.0, random), "city": (["Tromsø", "Lima", "Cape Town"].choose(random)),
        "at": [random.random_range(-9000..9000) as f64 / 100.0, random.random_range(0..18_000) as f64 / 100.0]});
    record["tls"] =
        json!({"version": "TLSv1.3", "cipher": "TLS_AES_128_GCM_SHA256", "resumed": random.random_bool(0.5)});
    record["request"] = json!({"id": hex(32..33, random), "protocol": "HTTP/2", "bytes": skewed(2000.0, random),
        "headers": {"user-agent": AGENTS.choose(random), "accept": "image/avif,image/webp,*/*", "accept-encoding": "gzip, br"}});
    if random.random_bool(0.6) {
        record["request"]["headers"]["referer"] =
            format!("https://shop.example/{}", hex(1..30, random)).into();
    }
    record["response"] = json!({"status": record.as_object_mut().unwrap().remove("status"), "age": skewed(90_000.0, random),
        "headers": {"etag": format!("\"{}\"", hex(16..17, random)), "content-type": "image/webp", "cache-control": "max-age=86400"}});
    record["upstream"] = json!({"address": is_miss.then_some("10.0.4.17:443"), "connect_ms": is_miss.then_some(1.25), "retries": 0});
    record["waf"] = json!({"action": "allow", "rules": vec![942_100; skewed(4.0, random) as usize]});
    record
}

/// Lines with this many more members.
fn with_members(records: &[Value], count: usize, mut arrange: impl FnMut(&mut [String])) -> Vec<u8> {
    let mut members = Vec::from_iter((0..count).map(|nth| format!(r#""X-Header-{nth}":"value {nth}","#)));
    let line = |record: &Value| {
        arrange(&mut members);
        format!("{{{}{}\n", members.concat(), &record.to_string()[1..]).into_bytes()
    };
    records.iter().flat_map(line).collect()
}

pub fn wide(records: &[Value]) -> Vec<u8> {
    with_members(records, 140, |_| {})
}

/// Go writes the members of a map in another order each time.
pub fn shuffled(records: &[Value]) -> Vec<u8> {
    let mut random = StdRng::seed_from_u64(2);
    with_members(records, 12, |members| members.shuffle(&mut random))
}

/// Lines in a format that has some of the variables below.
pub fn text(format: &str, records: &[Value], random: &mut StdRng) -> Vec<u8> {
    let mut line = |record: &Value| {
        let text = |name: &str| record[name].as_str().map_or(record[name].to_string(), String::from);
        let values = [
            ("$remote_addr", text("client")),
            ("$remote_user", "-".into()),
            ("$time_local", "04/Jan/2027:10:15:32 +0000".into()),
            ("$msec", format!("1799057732.{}", &text("time")[20..23])),
            ("$request_time", format!("{:.3}", record["latency_ms"].as_f64().unwrap() / 1000.0)),
            ("$request", format!("GET {} HTTP/1.1", text("path"))),
            ("$uri", text("path")),
            ("$status", text("status")),
            ("$body_bytes_sent", text("size_kib")),
            ("$http_referer", "-".into()),
            ("$http_user_agent", AGENTS.choose(random).unwrap().to_string()),
            ("$host", text("customer")),
        ];
        values.iter().fold(format!("{format}\n"), |line, (name, value)| line.replace(name, value))
    };
    records.iter().flat_map(|record| line(record).into_bytes()).collect()
}

pub fn gzip(body: &[u8]) -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::new(), flate2::Compression::default());
    encoder.write_all(body).unwrap();
    encoder.finish().unwrap()
}

fn attributes(record: &Value) -> impl Iterator<Item = (&String, &Value)> {
    record.as_object().unwrap().iter().filter(|(key, _)| *key != "time")
}

const UNIX_NS: u64 = 1_799_057_732_481_000_000;

pub fn otlp_protobuf(records: &[Value]) -> Vec<u8> {
    let varint = |value: usize| {
        let bytes = (0..=value.max(1).ilog2() / 7).map(move |byte| value >> (7 * byte));
        bytes.map(|rest| rest as u8 & 0x7f | u8::from(rest > 0x7f) << 7).collect::<Vec<u8>>()
    };
    let member = |number: u8, bytes: &[u8]| [&[number << 3 | 2], &*varint(bytes.len()), bytes].concat();
    let attribute = |(key, value): (&String, &Value)| {
        let value = match value.as_str() {
            Some(text) => member(1, text.as_bytes()),
            None => [vec![3 << 3], varint(value.as_u64().unwrap() as usize)].concat(),
        };
        member(6, &[member(1, key.as_bytes()), member(2, &value)].concat())
    };
    let log = |(record, unix_ns): (_, u64)| {
        let time = [1 << 3 | 1].into_iter().chain(unix_ns.to_le_bytes());
        member(2, &Vec::from_iter(time.chain(attributes(record).flat_map(attribute))))
    };
    member(1, &member(2, &records.iter().zip(UNIX_NS..).flat_map(log).collect::<Vec<u8>>()))
}

pub fn otlp_json(records: &[Value]) -> Vec<u8> {
    let attribute = |(key, value): (&String, &Value)| match value {
        Value::String(_) => json!({"key": key, "value": {"stringValue": value}}),
        _ => json!({"key": key, "value": {"intValue": value.to_string()}}),
    };
    otlp_json_with(records, "attributes", |record| attributes(record).map(attribute).collect())
}

/// As from a collector that reads a file of JSON and does not parse it.
pub fn otlp_json_of_lines(records: &[Value]) -> Vec<u8> {
    otlp_json_with(records, "body", |record| json!({"stringValue": record.to_string()}))
}

fn otlp_json_with(records: &[Value], member: &str, value: impl Fn(&Value) -> Value) -> Vec<u8> {
    let log =
        |(record, unix_ns): (_, u64)| json!({"timeUnixNano": unix_ns.to_string(), member: value(record)});
    let logs: Value = records.iter().zip(UNIX_NS..).map(log).collect();
    json!({"resourceLogs": [{"scopeLogs": [{"logRecords": logs}]}]}).to_string().into_bytes()
}

pub fn arrow(records: &[Value]) -> Vec<u8> {
    let texts = |name: &'static str| records.iter().map(move |record| record[name].as_str());
    let numbers = |name| {
        (name, Arc::new(Int64Array::from_iter(records.iter().map(|it| it[name].as_i64()))) as ArrayRef)
    };
    let mut columns = Vec::from(["status", "latency_ms", "size_kib"].map(numbers));
    columns.push(("origin", Arc::new(DictionaryArray::<Int16Type>::from_iter(texts("origin")))));
    columns.push(("customer", Arc::new(StringArray::from_iter(texts("customer")))));
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    let mut writer = StreamWriter::try_new(Vec::new(), &batch.schema()).unwrap();
    writer.write(&batch).unwrap();
    writer.into_inner().unwrap()
}
