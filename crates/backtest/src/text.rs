//! Reports, for people.

use std::time::{Duration, UNIX_EPOCH};

use safezone_protocol::{Group, TICK_MS, Tick};

use super::report::{Report, percentile};
use super::{Change, Outcome};

/// More changes than this are left to `--json`.
const SHOWN_CHANGES: usize = 40;
const SHOWN_BROKEN_PROMISES: usize = 10;

/// The changes of a lone protocol, then every protocol's cost and delay.
pub fn describe(outcome: &Outcome) -> String {
    let mut lines = Vec::new();
    if let [report] = &outcome.reports[..] {
        lines.extend(
            report.changes.iter().take(SHOWN_CHANGES).map(|change| describe_change(change, outcome.origin)),
        );
        if let Some(more @ 1..) = report.changes.len().checked_sub(SHOWN_CHANGES) {
            lines.push(format!("… and {more} more changes, which --json lists"));
        }
        lines.push(String::new());
    }
    if let Some(Report { sites, seconds, .. }) = outcome.reports.first() {
        lines.push(format!("{sites} sites for {seconds} s. Traffic is per site per second.\n"));
    }
    lines.push(
        "protocol  messages  worst 10 s  wire bytes  alerts  median delay  worst delay  broken promises"
            .into(),
    );
    lines.extend(outcome.reports.iter().map(row));
    for Report { protocol, broken_promises, .. } in &outcome.reports {
        lines.extend(
            broken_promises
                .iter()
                .take(SHOWN_BROKEN_PROMISES)
                .map(|why| format!("{protocol} broke a promise: {why}")),
        );
    }
    for Report { protocol, late_under_loss, .. } in &outcome.reports {
        if let [first, ..] = &late_under_loss[..] {
            let count = late_under_loss.len();
            lines.push(format!(
                "Under loss, {count} of the answers of {protocol} were late. The first: {first}"
            ));
        }
    }
    lines.join("\n")
}

fn describe_change(change: &Change, origin: Option<Tick>) -> String {
    let status = change.status;
    let finding =
        change.value.zip(change.cut_tick).map(|(value, tick)| format!("  {value:.6} at tick {tick}"));
    let left_out =
        (!change.left_out.is_empty()).then(|| format!(", without {} of the sites", change.left_out.len()));
    let real = |origin: Tick| UNIX_EPOCH + Duration::from_millis(origin.0 * TICK_MS + change.at_ms);
    let when = origin.map(|origin| humantime::format_rfc3339_millis(real(origin)).to_string());
    let when = when.unwrap_or_else(|| format!("{:>9.3} s", change.at_ms as f64 / 1e3));
    format!(
        "{when}  {status:<9}  {}{}{}{}",
        change.rule,
        Group(change.group.clone().into_iter().collect()),
        finding.unwrap_or_default(),
        left_out.unwrap_or_default()
    )
}

fn row(report: &Report) -> String {
    format!(
        "{:<8}  {:>8.3}  {:>10.2}  {:>10.1}  {:>6}  {:>12}  {:>11}  {:>15}",
        report.protocol,
        report.message_rate(),
        report.worst_10s_rate(),
        report.byte_rate(),
        report.alert_delays_ms.len(),
        seconds(percentile(&report.alert_delays_ms, 50)),
        seconds(percentile(&report.alert_delays_ms, 100)),
        report.broken_promises.len(),
    )
}

/// Milliseconds as seconds, for a table.
pub fn seconds(ms: Option<u64>) -> String {
    ms.map_or("-".into(), |ms| format!("{:.2} s", ms as f64 / 1e3))
}
