//! The backtest against real machines: the same stories, on a model of the same network.
//!
//! Nothing here is fitted. Each setting is a known fact about the real runs, and journal/network-model.md says which
//! of them had to be guessed.

mod figures;
mod test_bed;

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use indicatif::ProgressBar;
use safezone_backtest::trace::Trace;
use safezone_backtest::{Options, Report, RoundTrips, replay_each};

use self::figures::{rate, row};
use crate::scenario::{self, Scenario, Story, Traffic};

const HEADER: &str = "| | Real | Simulated | Difference | Each run |\n|---|--:|--:|--:|---|";
/// What a cold start was taken to cost each site, when the backtest was first compared with real processes.
const COLD_START_MESSAGES: f64 = 7.0;

/// Something that was measured on real processes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Comparison {
    /// One crossing in 85 s, on one machine
    ShortStory,
    /// Four crossings and then calm, on the test bed with 1% loss
    CalmAgain,
    /// Calm, crossings and eight failovers, on the test bed with 1% loss
    Failovers,
}

impl Comparison {
    /// The quickest first.
    pub const ALL: [Self; 3] = [Self::ShortStory, Self::CalmAgain, Self::Failovers];
}

/// How often to play each story, and at what size.
#[derive(Clone, Debug)]
pub struct Calibration {
    /// The seeds of the traffic.
    pub seeds: RangeInclusive<u64>,
    /// How often each is played on each lossy network.
    pub timings: usize,
    /// How many sites there are.
    pub sites: usize,
    /// How many customers there are, in the stories that have them.
    pub customers: usize,
    /// How many cores a coordinator has for what it reads.
    pub reading_cores: u64,
    /// How many threads to use.
    pub threads: usize,
}

impl Calibration {
    /// A Markdown table of real and simulated figures.
    pub fn compare(&self, comparison: Comparison, progress: &ProgressBar) -> Result<String> {
        let rows = match comparison {
            Comparison::ShortStory => self.short_story(progress)?,
            Comparison::CalmAgain => self.calm_again(progress)?,
            Comparison::Failovers => self.failovers(progress)?,
        };
        Ok(format!("{HEADER}\n{}", rows.join("\n")))
    }

    fn short_story(&self, progress: &ProgressBar) -> Result<Vec<String>> {
        const REAL: f64 = (0.229 + 0.266 + 0.251) / 3.0;
        let (mut cold, mut running) = (Vec::new(), Vec::new());
        for seed in self.seeds.clone() {
            let [window, duration] = [30, 85].map(|seconds| Some(Duration::from_secs(seconds)));
            let traffic = self.traffic(
                "kestrel",
                seed,
                200.0,
                scenario::Options { window, duration, ..Default::default() },
            )?;
            let round_trips = RoundTrips::Between(1..=2);
            let ways = [Options { round_trips, seed, threads: self.threads, ..Options::default() }];
            cold.extend(play(Story::new(traffic.clone()), &ways, progress)?);
            let story = traffic.fill_ticks()..traffic.ticks();
            let reports = play(Story::new(traffic).from_an_empty_window(), &ways, progress)?;
            running.extend(reports.iter().map(|it| rate(it, &it.messages_per_tick, &story)));
        }
        let less = |report: &Report| report.message_rate() - COLD_START_MESSAGES / report.seconds;
        Ok(vec![
            row("Messages, started on a full window", REAL, cold.iter().map(Report::message_rate)),
            row("The same, less 7 for each site's start", REAL, cold.iter().map(less)),
            row("Messages, running while the window fills", REAL, running),
        ])
    }

    fn traffic(&self, name: &str, seed: u64, rate: f64, options: scenario::Options) -> Result<Arc<Traffic>> {
        let (sites, customers) = (Some(self.sites), Some(self.customers));
        Scenario::load(name)?.plan(&scenario::Options { seed, sites, customers, rate: Some(rate), ..options })
    }
}

fn play(mut story: Story, ways: &[Options], progress: &ProgressBar) -> Result<Vec<Report>> {
    progress.inc_length(story.shape().ticks);
    Ok(replay_each(&mut story, ways, |ticks| progress.inc(ticks))?.reports)
}
