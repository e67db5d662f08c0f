//! Prometheus as a rival.

use std::time::Duration;

use safezone_backtest::RuleSettings;
use safezone_lab::bench::{self, Plan};
use safezone_lab::load::Format;
use safezone_lab::scenario::{Options, Scenario};

use crate::harness::{self, lone};

/// With Kestrel's two rules, every statistic and function that has a translation.
const VALUES: [&str; 10] = [
    "mean(latency_ms / 10)",
    "ratio(latency_ms / 10, size_kib)",
    "variance(latency_ms / 10)",
    "stddev(latency_ms / 10)",
    "covariance(latency_ms / 10, size_kib)",
    "slope(latency_ms / 10, size_kib)",
    "cosine(latency_ms, size_kib)",
    "herfindahl(origin)",
    "max(sqrt(mean(latency_ms)), 1) * min(log(mean(size_kib)), 99) - 1",
    "abs(-mean(latency_ms))^2 + exp(1 / mean(size_kib))",
];

#[tokio::test]
async fn prometheus_computes_the_same_values_and_alerts_and_costs_more_bytes() {
    let rule = |(nth, value)| {
        format!("[[rule]]\nname = 'r{nth}'\nvalue = '{value}'\nabove = 1e12\nmin_records = 9\n")
    };
    let more: String = VALUES.iter().enumerate().map(rule).collect();
    let options = Options {
        sites: Some(3),
        rate: Some(2000.0),
        fill: Some(Duration::from_secs(3)),
        duration: Some(Duration::from_secs(26)),
        config: Some(format!("{}\n{more}", harness::crossing_traffic(3).rules().source())),
        ..Options::default()
    };
    let traffic = Scenario::load("failover").unwrap().plan(&options).unwrap();
    let plan = Plan {
        spec: lone(&traffic),
        traffic,
        format: Format::Ndjson,
        faults: Vec::new(),
        seed: 0,
        prometheus: true,
    };
    let report = bench::run(plan).await.unwrap().judge();

    assert!(report.ensure_kept().is_ok(), "{:?}\n{report}", report.ensure_kept());
    let comparison = report.comparison.as_ref().unwrap();
    let (ours, theirs) = (&comparison.safezone, &comparison.prometheus);
    assert!(!ours.alert_delays_ms.is_empty() && !theirs.alert_delays_ms.is_empty(), "{report}");
    assert!(ours.wire_bytes_per_site_s.unwrap() < theirs.wire_bytes_per_site_s.unwrap(), "{report}");
}

#[tokio::test]
async fn every_customer_is_checked_on_real_processes_and_prometheus_alerts_on_the_same_ones() {
    let story =
        "[customers]\ncount = 40\nincidents = 0\nstorm = [[0.2, 0], [0.2, 0.5], [0.6, 0.5], [0.6, 0]]";
    let config = include_str!("../../../../scenarios/rules/customers.toml");
    let seconds = |seconds| Some(Duration::from_secs(seconds));
    let settings =
        RuleSettings { wait: seconds(0), window: seconds(5), min_records: Some(20), ..Default::default() };
    let (sites, rate) = (Some(3), Some(4000.0));
    let options =
        Options { sites, rate, fill: seconds(5), duration: seconds(25), settings, ..Options::default() };
    let traffic = Scenario::from_text(story, config).unwrap().plan(&options).unwrap();
    let (spec, format) = (lone(&traffic), Format::Ndjson);
    let plan = Plan { spec, traffic, format, faults: Vec::new(), seed: 0, prometheus: true };
    let report = bench::run(plan).await.unwrap().judge();

    assert_eq!(report.verdict.broken, [], "{report}");
    let comparison = report.comparison.as_ref().unwrap();
    assert!(comparison.crossings >= 3 && comparison.value_error < 0.05, "{report}");
    assert_eq!((comparison.safezone.alerts_missed, comparison.prometheus.alerts_missed), (0, 0), "{report}");
}
