//! `safezone-lab backtest`, as a script runs it.

#![allow(clippy::unwrap_used, reason = "a test makes its own data")]

use std::process::{Command, Output, Stdio};

use serde_json::Value;

fn lab(arguments: &str) -> Command {
    // A compiler wrapper that is a shell script drops `CARGO_BIN_EXE_safezone-lab`, because of the hyphen.
    let deps = std::env::current_exe().unwrap().parent().unwrap().to_owned();
    let mut command = Command::new(deps.with_file_name("safezone-lab"));
    command.args(arguments.split_whitespace());
    command
}

fn printed(output: Output) -> String {
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(output.status.success(), "{said}");
    said
}

#[test]
fn an_array_is_replayed_from_a_pipe_against_a_negative_limit() {
    let mut source =
        lab("scenario calm-correlation --sites 10 --duration 1m").stdout(Stdio::piped()).spawn().unwrap();
    let mut backtest =
        lab("backtest --panes - --statistic correlation --above -0.5 --rtt 20ms..200ms --json");
    let report: Value =
        serde_json::from_str(&printed(backtest.stdin(source.stdout.take().unwrap()).output().unwrap()))
            .unwrap();
    assert!(source.wait().unwrap().success());
    assert_eq!((report["sites"].as_u64(), report["seconds"].as_f64()), (Some(10), Some(60.0)));
    assert!(report["worst_10s_messages"].as_u64() < report["messages"].as_u64());
    assert!(report["wire_bytes"].as_u64().unwrap() > 126 * report["messages"].as_u64().unwrap());
    assert_eq!(report["changes"][0]["status"], "FIRING");
    assert!(report["changes"][0]["cut_tick"].as_u64() >= Some(5_999));
}

#[test]
fn a_comparison_draws_every_protocol() {
    let picture = tempfile::NamedTempFile::new().unwrap();
    let mut backtest = lab("backtest --scenario surge --sites 20 --duration 2m --compare --plot");
    let table = printed(backtest.arg(picture.path()).output().unwrap());
    let picture = std::fs::read_to_string(picture).unwrap();
    for protocol in ["floors", "classic", "fgm", "push"] {
        assert!(table.contains(protocol) && picture.contains(protocol), "{table}");
    }
    assert!(!picture.contains("NaN"));
}

/// The targets of the rows that are cheap to play, unchanged. It guards against a dearer protocol.
#[test]
fn a_small_fleet_meets_the_traffic_targets() {
    let rows = "calm long-lease crossing any-trace sites-down partial-finding built-ins expression";
    printed(lab(&format!("backtest --suite {rows} --sites 100 --seeds 1 --threads 4")).output().unwrap());
}

/// The target is for one site of 800 that keeps dropping out. Its own messages weigh more in a smaller fleet.
#[test]
fn one_flapping_site_of_200_costs_no_more_than_the_target_for_one_of_800() {
    printed(lab("backtest --suite flapping --sites 200 --seeds 1 --threads 4").output().unwrap());
}

#[test]
fn loss_costs_bytes_and_distance_costs_beats() {
    let replay = |flags: &str| -> Value {
        let command =
            format!("backtest --scenario hover --sites 20 --duration 2m --window 1m --json {flags}");
        serde_json::from_str(&printed(lab(&command).output().unwrap())).unwrap()
    };
    let figure = |report: &Value, name: &str| report[name].as_f64().unwrap();

    // While no link ends, push sends the same whatever is lost. One packet in 20, and one acknowledgement in 20, make TCP send again.
    let [clean, lossy] = ["", "--loss 5%"].map(|loss| replay(&format!("--protocol push --rtt 20ms {loss}")));
    assert_eq!(clean["messages"], lossy["messages"]);
    let more = figure(&lossy, "wire_bytes") / figure(&clean, "wire_bytes");
    assert!((1.07..1.14).contains(&more), "{more}");

    let [close, apart] =
        ["", "--coordinators-apart 70ms"].map(|it| replay(&format!("--coordinators 3 {it}")));
    assert!(figure(&apart, "messages") > 1.5 * figure(&close, "messages"));
    let term = |change: &Value| safezone_protocol::Epoch(change["epoch"].as_u64().unwrap()).term();
    let changes = apart["changes"].as_array().unwrap();
    assert!(changes.iter().all(|change| term(change) == term(&changes[0])), "they know the distance at once");
}

#[test]
fn the_calibration_has_a_figure_for_each_row() {
    let table = printed(lab("calibrate --sites 8 --customers 20 --timings 1").output().unwrap());
    assert_eq!(table.matches("% |").count(), 15, "{table}");
    assert!(!table.contains("NaN"), "{table}");
}
