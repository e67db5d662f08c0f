//! The suite's runs, held against its targets.

use super::Run;
use super::rows::{Measure, Row};
use safezone_backtest::percentile;
use safezone_backtest::text::seconds;
use safezone_backtest::{Protocol, Report};

/// What the suite measured.
#[derive(Debug)]
pub struct Results {
    pub(super) rows: Vec<Row>,
    /// Sorted by case.
    pub(super) runs: Vec<Run>,
}

impl Results {
    /// Whether every target was met, with no promise broken.
    pub fn passed(&self) -> bool {
        self.measures().iter().all(|(_, measure)| measure.met)
    }

    /// Two Markdown tables: each scenario over all seeds, then each target against its worst run.
    pub fn describe(&self) -> String {
        let mut lines = vec![
            "| Scenario | Sites | Lease | Protocol | Messages | Worst 10 s | Wire bytes | Alerts | Median delay | p99 |".into(),
            "|---|--:|--:|---|--:|--:|--:|--:|--:|--:|".to_owned(),
        ];
        for runs in self.runs.chunk_by(|a, b| a.case == b.case) {
            lines.extend(Protocol::ALL.into_iter().filter_map(|protocol| summary(runs, protocol)));
        }
        lines.push("\n| Row | Target | Measured, at worst | |\n|---|---|---|---|".into());
        for (row, Measure { target, measured, met }) in self.measures() {
            lines.push(format!(
                "| {row} | {target} | {measured} | {} |",
                if met { "pass" } else { "**miss**" }
            ));
        }
        lines.join("\n")
    }

    fn measures(&self) -> Vec<(&str, Measure)> {
        let mut measures = Vec::new();
        for row in &self.rows {
            let runs: Vec<_> = self.runs.iter().filter(|run| row.cases.contains(&run.case)).collect();
            measures.extend(row.targets.iter().map(|target| (row.name.as_str(), target.measure(&runs))));
        }
        measures.push(("every run", self.promises()));
        measures
    }

    fn promises(&self) -> Measure {
        let broken =
            self.runs.iter().flat_map(|run| run.shipped().broken_promises.iter().map(move |why| (run, why)));
        let broken: Vec<_> = broken.collect();
        let first =
            broken.first().map(|(run, why)| format!(" ({}, seed {}: {why})", run.case.name(), run.seed));
        let measured = format!("{} in {} runs{}", broken.len(), self.runs.len(), first.unwrap_or_default());
        Measure { target: "no promise broken".into(), measured, met: broken.is_empty() }
    }
}

/// One protocol on one case: means over the seeds, but the worst of the worst 10 s.
fn summary(runs: &[Run], protocol: Protocol) -> Option<String> {
    let reports: Vec<_> = runs.iter().map(|run| run.report(protocol)).collect::<Option<_>>()?;
    let mean =
        |figure: fn(&Report) -> f64| reports.iter().map(|it| figure(it)).sum::<f64>() / reports.len() as f64;
    let delays_ms: Vec<_> = reports.iter().flat_map(|report| report.alert_delays_ms.clone()).collect();
    let (scenario, lease_s) = (runs[0].case.name(), runs[0].case.lease_s);
    Some(format!(
        "| {scenario} | {} | {lease_s} s | {protocol} | {:.3} | {:.2} | {:.1} | {} | {} | {} |",
        reports[0].sites,
        mean(Report::message_rate),
        reports.iter().map(|report| report.worst_10s_rate()).fold(0.0, f64::max),
        mean(Report::byte_rate),
        delays_ms.len(),
        seconds(percentile(&delays_ms, 50)),
        seconds(percentile(&delays_ms, 99)),
    ))
}
