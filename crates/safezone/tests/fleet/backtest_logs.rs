//! `backtest` over recorded logs, from the command line.

use std::process::Command;

use serde_json::{Value, json};

use crate::harness::BINARY;

/// The seconds at which a rule fires in central Europe, over records of these times and values, and the warnings.
fn firings(rules: &str, records: impl Iterator<Item = (Value, u32)>) -> (Vec<u64>, String) {
    let folder = tempfile::tempdir().unwrap();
    let log = String::from_iter(records.map(|(time, x)| format!("{}\n", json!({"time": time, "x": x}))));
    std::fs::write(folder.path().join("log"), log).unwrap();
    std::fs::write(folder.path().join("rules"), format!("fields.x.type = 'number'\nrule = [{rules}]"))
        .unwrap();
    let mut command = Command::new(BINARY);
    command.args(["backtest", "--config", "rules", "--json", "--records", "log"]).current_dir(&folder);
    let output = command.env("TZ", "CET-1CEST,M3.5.0,M10.5.0/3").output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    let fired = report["changes"].as_array().unwrap().iter().filter(|it| it["status"] == "FIRING");
    (
        fired.map(|it| it["at_ms"].as_u64().unwrap() / 1000).collect(),
        String::from_utf8(output.stderr).unwrap(),
    )
}

#[test]
fn a_log_may_begin_in_either_of_autumns_two_like_hours() {
    let time = |minute: u32| (json!(format!("2026-10-25 {:02}:{:02}:00", minute / 60, minute % 60)), 1);
    let replay = |minutes: [u32; 6]| {
        firings("{ name = 'low', value = 'count()[2m]', below = 1 }", minutes.into_iter().map(time))
    };
    assert_eq!(replay([177, 178, 179, 180, 181, 182]), (vec![], String::new()));
    assert_eq!(replay([177, 178, 179, 120, 121, 122]), (vec![], String::new()));
    assert!(replay([130, 131, 132, 133, 134, 135]).1.contains("an hour that came twice"));
}

#[test]
fn one_rules_long_window_hides_no_early_incident_of_another() {
    let rules = "{ name = 'short', value = 'mean(x)[5s]', above = 1 }, { name = 'long', value = 'count()[1m]', below = 50 }";
    let records = (0..90).map(|second| (json!(1_799_000_000 + second), if second == 20 { 99 } else { 0 }));
    assert!(matches!(firings(rules, records).0[..], [20..=23]));
}
