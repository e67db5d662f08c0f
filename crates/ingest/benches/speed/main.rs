//! What a record costs on one core, from a request's body to a pane: `cargo bench -p safezone-ingest`.
//!
//! Each figure is the best of many short runs, so that other work on the machine spoils it little.

#![allow(
    clippy::cast_possible_truncation,
    clippy::cast_sign_loss,
    clippy::unwrap_used,
    reason = "a test makes its own data"
)]

mod bodies;

use std::fmt::Write as _;
use std::hint::black_box;
use std::time::{Duration, Instant};

use rand::prelude::*;
use safezone_ingest::{Decoded, Decoder, Encoding, Format, Limits, LogFormat};
use safezone_rules::RuleSet;
use serde_json::Value;

/// One tick of a site at 150,000 records a second.
const RECORDS: usize = 15_000;
const BATCH: usize = 1500;
const RUN_TIME: Duration = Duration::from_secs(1);

const TWO_RULES: &str = include_str!("../../../../examples/kestrel.toml");
const COMBINED: &str = r#"$remote_addr - $remote_user [$time_local] "$request" $status $body_bytes_sent "$http_referer" "$http_user_agent""#;

fn main() {
    let random = &mut StdRng::seed_from_u64(1);
    let flat = Vec::from_iter((0..RECORDS).map(|_| bodies::record(random)));
    let nested = Vec::from_iter(flat.iter().map(|record| bodies::nested(record, random)));
    let (of_flat, of_nested) = (errors_by("customer", "status"), errors_by("customer", "response.status"));
    let batches =
        |records: &[Value], write: fn(&[Value]) -> Vec<u8>| Vec::from_iter(records.chunks(BATCH).map(write));
    let (array, gzip) =
        (|it: &[Value]| serde_json::to_vec(it).unwrap(), |it: &[Value]| bodies::gzip(&bodies::ndjson(it)));
    let (plain, of_ten) = (Encoding::Identity, flat.chunks(10).map(bodies::ndjson).collect());

    println!("{:<34}{:>8}{:>8}", "A time, a customer and a status", "bytes", "ns");
    for (name, decoder, format, encoding, bodies) in [
        ("NDJSON, flat", &of_flat, Format::Ndjson, plain, batches(&flat, bodies::ndjson)),
        ("NDJSON, batches of 10", &of_flat, Format::Ndjson, plain, of_ten),
        ("NDJSON, 150 members", &of_flat, Format::Ndjson, plain, batches(&flat, bodies::wide)),
        ("NDJSON, 12 of 22 in any order", &of_flat, Format::Ndjson, plain, batches(&flat, bodies::shuffled)),
        ("NDJSON, nested", &of_nested, Format::Ndjson, plain, batches(&nested, bodies::ndjson)),
        ("NDJSON in gzip, nested", &of_nested, Format::Ndjson, Encoding::Gzip, batches(&nested, gzip)),
        ("JSON array", &of_flat, Format::Json, plain, batches(&flat, array)),
        ("OTLP protobuf", &of_flat, Format::OtlpProtobuf, plain, batches(&flat, bodies::otlp_protobuf)),
        ("OTLP JSON, attributes", &of_flat, Format::OtlpJson, plain, batches(&flat, bodies::otlp_json)),
        (
            "OTLP JSON, a line as its body",
            &of_flat,
            Format::OtlpJson,
            plain,
            batches(&flat, bodies::otlp_json_of_lines),
        ),
        ("Arrow, with no time", &of_flat, Format::Arrow, plain, batches(&flat, bodies::arrow)),
    ] {
        measure(name, &bodies, |body| decoder.decode(format, encoding, body).unwrap());
    }
    let of_text = errors_by("host", "status");
    for (name, text) in [
        ("Text, combined and a host", &*format!("{COMBINED} $host")),
        ("Text, with no quotes", "$msec $host $uri $status $request_time"),
    ] {
        let format: LogFormat = text.parse().unwrap();
        let bodies = Vec::from_iter(flat.chunks(BATCH).map(|records| bodies::text(text, records, random)));
        measure(name, &bodies, |body| of_text.decode_log(&format, plain, body).unwrap());
    }
    for (name, source) in [("Summing 2 plain rules", TWO_RULES), ("Summing 64 plain rules", &many_rules())] {
        let rules = RuleSet::parse(source).unwrap();
        let decoded =
            Decoder::new(&rules, Limits::default()).decode(Format::Arrow, plain, &bodies::arrow(&flat));
        let (batch, mut pane) = (decoded.unwrap().batch, vec![0; rules.pane_keys().len()]);
        report(name, 0, &[batch], |batch| rules.accumulate(batch, black_box(&mut pane)));
    }
}

fn errors_by(customer: &str, status: &str) -> Decoder {
    let source = format!(
        "fields = {{ customer = {{ type = 'string', path = '{customer}' }}, status = {{ type = 'number', path = '{status}' }} }}
        rule = [{{ name = 'errors', value = 'mean(status >= 500)', by = ['customer'], above = 0.1 }}]"
    );
    Decoder::assuming_time(&RuleSet::parse(&source).unwrap(), Limits::default())
}

fn measure(name: &str, bodies: &[Vec<u8>], decode: impl Fn(&[u8]) -> Decoded) {
    if !is_wanted(name) {
        return;
    }
    let statuses = bodies.iter().flat_map(|body| decode(body).batch.columns.remove(1));
    assert_eq!(statuses.filter(|status| [200, 502].contains(status)).count(), RECORDS, "{name}");
    let bytes = bodies.iter().map(Vec::len).sum::<usize>() / RECORDS;
    let runs = Vec::from_iter(bodies.chunks(bodies.len() * BATCH / RECORDS).map(<[_]>::to_vec));
    report(name, bytes, &runs, |bodies| {
        bodies.iter().for_each(|body| black_box(decode(body)).drop_late([0; 2], 0))
    });
}

/// An argument keeps only the rows that have it in their names.
fn is_wanted(name: &str) -> bool {
    std::env::args().skip(1).all(|wanted| wanted == "--bench" || name.contains(&wanted))
}

/// The `inputs` have all the records between them. Each is copied before it is timed, as a site has just received it.
fn report<T: Clone>(name: &str, bytes: usize, inputs: &[T], mut work: impl FnMut(&T)) {
    if !is_wanted(name) {
        return;
    }
    let (began, mut best, mut copy) = (Instant::now(), vec![Duration::MAX; inputs.len()], inputs[0].clone());
    while began.elapsed() < RUN_TIME {
        for (input, best) in inputs.iter().zip(&mut best) {
            copy.clone_from(input);
            let start = Instant::now();
            work(black_box(&copy));
            *best = start.elapsed().min(*best);
        }
    }
    println!("{name:<34}{bytes:>8}{:>8.0}", best.iter().sum::<Duration>().as_nanos() as f64 / RECORDS as f64);
}

/// Entropies, quantiles, correlations and formulas, under filters both narrow and wide.
fn many_rules() -> String {
    let customers: Vec<String> = (0..24).map(|customer| format!("shop-{customer}.example")).collect();
    let (head, _) = TWO_RULES.split_once("[[rule]]").unwrap();
    let mut source = format!("{head}status = {{ type = 'number' }}\n");
    writeln!(source, "customer = {{ type = 'category', values = {customers:?} }}").unwrap();
    for rule in 0..64 {
        let bounds: Vec<usize> = (1..16).map(|bucket| bucket * bucket * (rule % 4 + 1)).collect();
        let (value, filter) = match rule {
            0..24 => ("entropy(origin)".into(), format!("customer == 'shop-{rule}.example'")),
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
