//! The targets that the shipped protocol is held to, and the scenarios that each is measured on.

use serde::{Deserialize, Serialize};

use super::Run;
use safezone_backtest::percentile;
use safezone_backtest::text::seconds;
use safezone_backtest::{Protocol, Report};
use safezone_simnet::Loss;

const CALM: &[&str] = &["calm", "drain"];
const CROSSING: &[&str] = &["slow", "surge"];
const STORMS: &[&str] = &["hover", "square-wave", "opposing", "pinned", "step", "waves", "median", "shallow"];
/// The lossy network has this loss on every path, and the coordinators this far apart.
pub(super) const LOSS: Loss = Loss::percent(1);
pub(super) const APART_MS: u64 = 70;
const USUAL_LEASE_S: u64 = 10;
const LARGE_FLEET_SITES: usize = 10_000;

/// One way to play one scenario.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Case {
    /// Whether it is played under [`LOSS`], with the coordinators [`APART_MS`] apart.
    pub is_lossy: bool,
    /// `None` is the suite's own number.
    pub sites: Option<usize>,
    pub lease_s: u64,
    pub scenario: String,
    /// Replaces the `for` of every rule.
    pub for_s: Option<u64>,
    /// Replaces the window.
    pub window_s: Option<u64>,
}

impl Case {
    /// The same traffic on the lossy network.
    pub fn lossy(&self) -> Self {
        Self { is_lossy: true, ..self.clone() }
    }

    /// The scenario, and what is changed in it.
    pub fn name(&self) -> String {
        let wait = self.for_s.map(|for_s| format!(", for {for_s} s")).unwrap_or_default();
        let window = self.window_s.map(|window_s| format!(", window {window_s} s")).unwrap_or_default();
        format!("{}{wait}{window}", self.scenario)
    }
}

/// What must hold over all of a row's runs. Rates are per site per second.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Target {
    Messages(f64),
    Worst10s(f64),
    Bytes(f64),
    /// Fewer messages than this rival on the same traffic.
    Below(Protocol),
    /// At most this many times the wire bytes of push on the same traffic.
    TimesPushBytes(f64),
    /// Correlation as an expression costs at most this many times the built-in's messages.
    TimesBuiltIn(f64),
    /// Every run has an alert, and none is later than this.
    AlertWithinMs(u64),
    MedianDelayMs {
        limit: u64,
        least_alerts: usize,
    },
}

#[derive(Clone, Debug)]
pub(super) struct Row {
    pub name: String,
    pub cases: Vec<Case>,
    pub targets: Vec<Target>,
}

impl Row {
    /// A row over scenarios as they are written.
    fn of(name: &str, scenarios: &[&str], targets: &[Target]) -> Self {
        let case = |scenario: &&str| Case {
            is_lossy: false,
            sites: None,
            lease_s: USUAL_LEASE_S,
            for_s: None,
            window_s: None,
            scenario: scenario.to_string(),
        };
        Self { name: name.into(), cases: scenarios.iter().map(case).collect(), targets: targets.into() }
    }

    /// A row over scenarios played on entropy and again on correlation.
    fn of_both(name: &str, scenarios: &[&str], targets: &[Target]) -> Self {
        Self::of_pair(name, scenarios, ["entropy", "correlation"], targets)
    }

    fn of_pair(name: &str, scenarios: &[&str], statistics: [&str; 2], targets: &[Target]) -> Self {
        let both = |scenario| statistics.map(|statistic| format!("{scenario}-{statistic}"));
        let scenarios: Vec<_> = scenarios.iter().flat_map(both).collect();
        Self::of(name, &scenarios.iter().map(String::as_str).collect::<Vec<_>>(), targets)
    }

    fn with(mut self, change: impl Fn(&mut Case)) -> Self {
        self.cases.iter_mut().for_each(change);
        self
    }
}

pub(super) fn all() -> Vec<Row> {
    use Target::*;
    let any_fleet = [
        Row::of_both("calm", CALM, &[Messages(0.119)]),
        Row::of_both("long-lease", CALM, &[Messages(0.042)]).with(|case| case.lease_s = 30),
        Row::of_both(
            "crossing",
            CROSSING,
            &[Messages(0.139), Below(Protocol::Classic), Below(Protocol::Fgm)],
        ),
        Row::of_both(
            "any-trace",
            &[CALM, CROSSING, STORMS].concat(),
            &[Messages(0.69), Worst10s(2.0), TimesPushBytes(1.05)],
        ),
    ];
    let ordinary_crossings = [CROSSING, &["step", "waves"]].concat();
    let with_for = |case: &mut Case| case.for_s = Some(60);
    let usual_fleet = [
        Row::of_both("waves", &["waves"], &[Messages(0.30)]),
        Row::of_both("median", &["median"], &[Messages(0.38)]),
        Row::of_both("shallow", &["shallow"], &[Messages(0.30)]),
        Row::of_both("for", &[CALM, CROSSING, STORMS].concat(), &[Messages(0.15)]).with(with_for),
        Row::of_both("recover-at", &["hover-recover"], &[Messages(0.16)]),
        Row::of("many-rules-for", &["many-rules"], &[Messages(0.16), Bytes(60.0)]).with(with_for),
        Row::of("window-5m", &["many-calm"], &[Messages(0.13)]).with(|case| case.window_s = Some(300)),
        Row::of("window-1m", &["many-calm"], &[Messages(0.22)]).with(|case| case.window_s = Some(60)),
        Row::of_both("jump", &["jump", "jump-one"], &[MedianDelayMs { limit: 350, least_alerts: 200 }]),
        Row::of_both("sites-down", &["sites-down"], &[Messages(0.118)]),
        Row::of_both("partial-finding", &["sites-down-crossing"], &[AlertWithinMs(3_000), Worst10s(2.0)]),
        Row::of_both("flapping", &["flapping", "blinking"], &[Messages(0.124)]),
        Row::of("many-rules", &["many-rules"], &[Messages(0.69), Worst10s(2.0), Bytes(187.0)]),
        Row::of("built-ins", &["calm-builtins", "drain-builtins"], &[Messages(0.12)]),
        Row::of_pair(
            "expression",
            &[CALM, CROSSING].concat(),
            ["expression", "correlation"],
            &[TimesBuiltIn(1.5)],
        ),
        Row::of("many-calm", &["many-calm"], &[Messages(0.131), Bytes(46.5)]),
        Row::of_both(
            "delay",
            &ordinary_crossings,
            &[MedianDelayMs { limit: 220, least_alerts: 200 }, Messages(0.69), Worst10s(2.0)],
        ),
    ];
    let bad_days = &["customers-bad-day", "customers-sparse-bad-day"];
    let waiting =
        |name, scenarios, targets| Row::of(name, scenarios, targets).with(|case| case.for_s = Some(60));
    let at_once =
        |name, scenarios, targets| Row::of(name, scenarios, targets).with(|case| case.for_s = Some(0));
    // The calm and the sparse row with `for` include the cost in journal/bugs/restart-puts-off-a-slow-alert.md.
    let customers = [
        waiting("customers", &["customers"], &[Messages(0.17), TimesPushBytes(0.05)]),
        waiting("customers-calm", &["customers-calm"], &[Messages(0.134), Bytes(81.0)]),
        at_once("customers-3s", &["customers"], &[Messages(0.80), TimesPushBytes(0.05)]),
        waiting("customers-sparse", &["customers-sparse"], &[Messages(0.231), TimesPushBytes(0.25)]),
        at_once("customers-sparse-3s", &["customers-sparse"], &[Messages(0.80), TimesPushBytes(0.25)]),
        waiting("customers-bad-day", bad_days, &[Messages(0.25), TimesPushBytes(0.5)]),
        at_once("customers-bad-day-3s", bad_days, &[Messages(1.0), TimesPushBytes(0.5)]),
    ];
    let large_fleet = any_fleet.clone().map(|row| {
        Row { name: format!("large-{}", row.name), ..row }.with(|case| case.sites = Some(LARGE_FLEET_SITES))
    });
    any_fleet.into_iter().chain(usual_fleet).chain(customers).chain(large_fleet).collect()
}

/// A target, in words, against its worst run.
#[derive(Debug)]
pub(super) struct Measure {
    pub target: String,
    pub measured: String,
    pub met: bool,
}

impl Target {
    /// The rival that must play the same traffic for it to be measured.
    pub fn rival(self) -> Option<Protocol> {
        match self {
            Self::Below(rival) => Some(rival),
            Self::TimesPushBytes(_) => Some(Protocol::Push),
            _ => None,
        }
    }

    pub fn measure(self, runs: &[&Run]) -> Measure {
        let at_most = |limit: f64, unit: &str, decimals: usize, figure: fn(&Report) -> f64| {
            let (worst, run) = worst(runs, |run| figure(run.shipped()));
            let measured = format!("{worst:.decimals$} ({run})");
            Measure { target: format!("at most {limit} {unit}"), measured, met: worst <= limit }
        };
        let delays_ms: Vec<_> = runs.iter().flat_map(|run| run.shipped().alert_delays_ms.clone()).collect();
        let [median, p99, longest] = [50, 99, 100].map(|percent| percentile(&delays_ms, percent));
        let alerts = delays_ms.len();
        match self {
            Self::Messages(limit) => at_most(limit, "messages", 3, Report::message_rate),
            Self::Worst10s(limit) => at_most(limit, "in the worst 10 s", 2, Report::worst_10s_rate),
            Self::Bytes(limit) => at_most(limit, "wire bytes", 1, Report::byte_rate),
            Self::Below(rival) => {
                let theirs = |run: &Run| run.report(rival).map_or(0, |report| report.messages);
                let (ratio, run) = worst(runs, |run| run.shipped().messages as f64 / theirs(run) as f64);
                Measure {
                    target: format!("below {rival}"),
                    measured: format!("{ratio:.2} × ({run})"),
                    met: ratio < 1.0,
                }
            }
            Self::TimesPushBytes(limit) => {
                let theirs = |run: &Run| run.report(Protocol::Push).map_or(0, |report| report.wire_bytes);
                let (ratio, run) = worst(runs, |run| run.shipped().wire_bytes as f64 / theirs(run) as f64);
                let target = format!("at most {limit} × the bytes of push");
                Measure { target, measured: format!("{ratio:.3} × ({run})"), met: ratio <= limit }
            }
            Self::TimesBuiltIn(limit) => {
                let (ratio, run) =
                    worst(runs, |run| run.shipped().messages as f64 / built_in(runs, run) as f64);
                let target = format!("at most {limit} × the built-in");
                Measure { target, measured: format!("{ratio:.2} × ({run})"), met: ratio <= limit }
            }
            Self::AlertWithinMs(limit) => Measure {
                target: format!("told within {}", seconds(Some(limit))),
                measured: format!("{} at most, over {alerts} crossings", seconds(longest)),
                met: longest <= Some(limit)
                    && runs.iter().all(|run| !run.shipped().alert_delays_ms.is_empty()),
            },
            Self::MedianDelayMs { limit, least_alerts } => Measure {
                target: format!("median at most {}, over {least_alerts} crossings", seconds(Some(limit))),
                measured: format!("{}, p99 {}, over {alerts}", seconds(median), seconds(p99)),
                met: median <= Some(limit) && alerts >= least_alerts,
            },
        }
    }
}

/// The messages of the run that differs from this one only in using the built-in correlation.
fn built_in(runs: &[&Run], run: &Run) -> u64 {
    let scenario = run.case.scenario.replace("-expression", "-correlation");
    let other = runs.iter().find(|other| other.seed == run.seed && other.case.scenario == scenario);
    other.expect("the row has both").shipped().messages
}

/// The highest figure, and the run that has it.
fn worst(runs: &[&Run], figure: impl Fn(&Run) -> f64) -> (f64, String) {
    let run = runs.iter().max_by(|a, b| figure(a).total_cmp(&figure(b))).expect("a row has runs");
    (figure(run), format!("{}, seed {}", run.case.name(), run.seed))
}
