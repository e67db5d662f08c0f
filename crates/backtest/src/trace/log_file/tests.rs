use std::io::Write;

use flate2::Compression;
use flate2::write::GzEncoder;
use serde_json::json;

use super::*;

const RULES: &str = "time_field = 'time'\nmax_age = '30s'\n[fields]\nstatus = { type = 'string' }";
const START_S: u64 = 1_799_088_600;

/// The second in which each record counts, with its status, and the warnings.
fn replay(format: &str, log: impl AsRef<[u8]>) -> (Vec<(u64, String)>, String) {
    let (file, rules) = (tempfile::NamedTempFile::new().unwrap(), RuleSet::parse(RULES).unwrap());
    std::fs::write(&file, log).unwrap();
    let layout = Layout { log_format: format.parse().unwrap(), ..Layout::default() };
    let decoder = Arc::new(Decoder::replaying(&rules, "time"));
    let mut log = LogFile::open(file.path(), &layout, &rules, &decoder).unwrap();
    let ((first, last), mut records) = (log.span().unwrap(), Vec::new());
    for tick in first.0..=last.0 {
        for batch in log.batches_of(Tick(tick)).unwrap() {
            assert!(log.waiting.memory_bytes() < 6 << 20);
            let status = |&index| (tick * TICK_MS / 1000, batch.dictionary(0).get(index).unwrap().to_owned());
            records.extend(batch.columns[0].iter().map(status));
        }
    }
    (records, log.warnings().collect())
}

#[test]
fn lines_from_the_future_hold_back_no_other_wherever_they_are() {
    let long_run: Vec<u64> = [1].into_iter().chain(3600..3700).chain(2..50).collect();
    for seconds in [&[3600, 1, 2, 3][..], &[1, 3600, 2, 3600, 3, 4, 5, 900, 6, 901, 902], &long_run] {
        // The padding spreads the lines over several bodies.
        let line = |second: &u64| {
            format!("{}\n", json!({"time": second, "status": second, "more": "x".repeat(50_000)}))
        };
        let (records, warnings) = replay("combined", seconds.iter().map(line).collect::<String>());
        let mut expected: Vec<_> = seconds.iter().map(|&second| (second, second.to_string())).collect();
        expected.sort();
        assert_eq!(records, expected);
        assert!(warnings.contains("lines were out of order, by up to 3"), "{warnings}");
    }
}

#[test]
fn a_compressed_combined_log_is_read_and_its_disorder_is_reported() {
    let line = |second| {
        format!("::1 - - [04/Jan/2027:18:50:{second:02} +0000] \"GET / HTTP/1.1\" 502 1 \"-\" \"-\"\n")
    };
    let mut gzip = GzEncoder::new(Vec::new(), Compression::fast());
    gzip.write_all([21, 50, 49, 45, 11].map(line).concat().as_bytes()).unwrap();
    let (records, warnings) = replay("combined", gzip.finish().unwrap());
    assert_eq!(records, [11, 21, 45, 49, 50].map(|second| (START_S + second, "502".into())));
    assert!(warnings.contains("2 lines were out of order, by up to 39 s"), "{warnings}");
    assert!(warnings.contains("1 lines were further out of order than max_age"), "{warnings}");
}

#[test]
fn whatever_a_site_or_tail_reads_is_replayed_without_a_warning() {
    let [a, b] =
        [(0, 200), (1, 503)].map(|(second, status)| json!({"time": START_S + second, "status": status}));
    let otlp = |record: &serde_json::Value| json!({"resourceLogs": [{"scopeLogs": [{"logRecords": [{"body": {"stringValue": record.to_string()}}]}]}]});
    let cri = "2027-01-04T18:50:01Z stdout";
    let long = "x".repeat(1 << 20);
    for (format, log) in [
        ("combined", format!("\u{feff}{a}\r\n{b}")),
        ("combined", format!("[{a},{b}]\n")),
        ("combined", format!("\u{feff}{:#}", json!([a, b]))),
        ("combined", format!("{a}{b}")),
        ("combined", format!("{a:#}\n{b:#}\n")),
        ("combined", format!("{}\n{}\n\n", otlp(&a), otlp(&b))),
        ("combined", format!("{cri} F {a}\n{cri} P {{\"more\": \"{long}\n{cri} F \", \"status\": 503.0}}\n")),
        ("[$time] $status", "[04/Jan/2027:18:50:00 +0000] 200\n[04/Jan/2027:19:50:01 +0100] 503".into()),
        (
            r"$date\t$time\t$status",
            "#Version: 1.0\n#Fields: date time sc-status x\n2027-01-04\t18:50:00\t200\t1\n2027-01-04\t18:50:01\t503\t1\n".into(),
        ),
    ] {
        let expected = vec![(START_S, "200".into()), (START_S + 1, "503".into())];
        assert_eq!(replay(format, &log), (expected, String::new()), "{log:.300}");
    }
}

#[test]
fn a_log_that_is_far_out_of_order_waits_on_the_disk_and_loses_nothing() {
    let record = |second: u64| (START_S + second, format!("{second:10000}"));
    let line = |(time, status)| format!("{}\n", json!({"time": time, "status": status}));
    let (records, _) = replay("combined", String::from_iter((0..1000).rev().map(record).map(line)));
    assert!(records == Vec::from_iter((0..1000).map(record)));
}

#[test]
fn a_file_that_is_one_document_is_read_in_parts() {
    let expected = Vec::from_iter((0..400).map(|nth| (START_S + nth, format!("{nth:<10000}"))));
    let records = Vec::from_iter(
        expected.iter().map(|(time, status)| json!({"time": time, "status": status, "x": "}],["})),
    );
    let indented = String::from_iter(records.iter().map(|record| format!("{record:#}\n")));
    for log in [json!(records).to_string(), format!("\u{feff}{:#}\n", json!(records)), indented] {
        assert!(replay("combined", &log) == (expected.clone(), String::new()));
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, log).unwrap();
        let mut bodies = Bodies::open(file.path()).unwrap();
        assert!(std::iter::from_fn(|| bodies.next().unwrap()).all(|(_, body)| body.len() < 2 << 20));
    }
}

#[test]
fn a_cut_line_of_a_collectors_file_costs_only_itself() {
    let record = json!({"time": START_S, "status": 200}).to_string();
    let line =
        json!({"resourceLogs": [{"scopeLogs": [{"logRecords": [{"body": {"stringValue": record}}]}]}]})
            .to_string();
    for length in [30, line.len() - 2] {
        let cut = &line[..length];
        let (records, warnings) = replay("combined", format!("{line}\n{cut}\n{line}\n{cut}"));
        assert_eq!(records.len(), 2);
        assert!(warnings.contains("2 lines were malformed"), "{warnings}");
    }
}
