//! The state as a release saved it.

use super::Bench;

fn lines(numbers: std::ops::Range<u32>) -> String {
    numbers.map(|nth| format!("{{\"nth\":{nth}}}\n")).collect()
}

#[test]
fn a_state_of_1a9b12ab_keeps_its_batch_in_flight_its_place_and_its_finished_files() {
    goes_on_from(include_str!("state-1a9b12ab.json"));
}

#[test]
fn so_does_a_state_of_ff81bee6() {
    goes_on_from(include_str!("state-ff81bee6.json"));
}

#[test]
fn so_does_a_state_of_b222729a() {
    goes_on_from(include_str!("state-b222729a.json"));
}

#[test]
fn a_loss_that_b222729a_had_not_told_its_site_of_is_a_hole() {
    let bench = Bench::new();
    let lost = r#""lost_since":{"secs_since_epoch":1,"nanos_since_epoch":0}"#;
    bench.write("state", include_str!("state-b222729a.json").replace(r#""lost_since":null"#, lost));
    assert!(bench.start().has_lost());
}

/// That run began after 500 lines, of which ten had been rotated, and was killed while it sent the next 20.
fn goes_on_from(state: &str) {
    let mut bench = Bench::new();
    bench.write("state", state);
    bench.write("log.2", lines(0..10));
    bench.write("log.1", lines(10..530));
    bench.write("log", lines(530..540));

    let mut follower = bench.start();
    let batch = follower.next().unwrap().unwrap();
    let saved: serde_json::Value = serde_json::from_str(state).unwrap();
    assert_eq!((Some(batch.stream), batch.number), (saved["stream"].as_u64(), 1));
    assert_eq!(batch.lines, lines(500..520).as_bytes());
    assert_eq!(bench.drain(&mut follower) + " ", lines(500..540).replace('\n', " "));
}
