//! The suite's runs, held against its targets.

use super::Run;
use super::rows::{APART_MS, Case, LOSS, Measure, Row};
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
    /// Whether every target was met, with no promise broken. The lossy network has no targets of its own.
    pub fn passed(&self) -> bool {
        self.promises().met && self.measures(Case::clone).iter().all(|(_, measure)| measure.met)
    }

    /// Markdown tables: each scenario over all seeds on each network, then each target against its worst run.
    pub fn describe(&self) -> String {
        let mut lines = self.scenarios(false);
        lines.push(format!("\nWith {LOSS} of packets lost, and the coordinators {APART_MS} ms apart:\n"));
        lines.extend(self.scenarios(true));
        lines.push("\n| Row | Target | Measured, at worst | | With loss, not judged |".into());
        lines.push("|---|---|---|---|---|".into());
        let line = |row: &str, Measure { target, measured, met }, lossy: String| {
            format!("| {row} | {target} | {measured} | {} | {lossy} |", if met { "pass" } else { "**miss**" })
        };
        let measures = self.measures(Case::clone).into_iter().zip(self.measures(Case::lossy));
        lines.extend(measures.map(|((row, measure), (_, lossy))| line(row, measure, lossy.measured)));
        let late: usize = self.runs.iter().map(|run| run.shipped().late_under_loss.len()).sum();
        lines.push(line("every run", self.promises(), format!("{late} answers were late")));
        lines.join("\n")
    }

    fn scenarios(&self, is_lossy: bool) -> Vec<String> {
        let mut lines = vec![
            "| Scenario | Sites | Lease | Protocol | Messages | Worst 10 s | Wire bytes | Alerts | Median delay | p99 |".into(),
            "|---|--:|--:|---|--:|--:|--:|--:|--:|--:|".to_owned(),
        ];
        for runs in
            self.runs.chunk_by(|a, b| a.case == b.case).filter(|runs| runs[0].case.is_lossy == is_lossy)
        {
            lines.extend(Protocol::ALL.into_iter().filter_map(|protocol| summary(runs, protocol)));
        }
        lines
    }

    /// Each row's targets, against the runs of its cases as `variant` changes them.
    fn measures(&self, variant: fn(&Case) -> Case) -> Vec<(&str, Measure)> {
        let mut measures = Vec::new();
        for row in &self.rows {
            let cases: Vec<_> = row.cases.iter().map(variant).collect();
            let runs: Vec<_> = self.runs.iter().filter(|run| cases.contains(&run.case)).collect();
            measures.extend(row.targets.iter().map(|target| (row.name.as_str(), target.measure(&runs))));
        }
        measures
    }

    fn promises(&self) -> Measure {
        let broken =
            self.runs.iter().flat_map(|run| run.shipped().broken_promises.iter().map(move |why| (run, why)));
        let broken: Vec<_> = broken.collect();
        let first = broken.first().map(|(run, why)| {
            let network = if run.case.is_lossy { " with loss" } else { "" };
            format!(" ({}{network}, seed {}: {why})", run.case.name(), run.seed)
        });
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
