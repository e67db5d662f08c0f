//! Measures failovers: many runs, each of which loses its leader around one sudden crossing.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use anyhow::Context;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;
use safezone_backtest::percentile;
use safezone_coordinator::json::State;
use safezone_protocol::timing::{MAX_ELECTION_TIMEOUT_MS, PROMISE_MS};
use safezone_protocol::{Bounds, TICK_MS};
use safezone_rules::RuleSet;
use safezone_simnet::{Links, Loss};
use serde::Serialize;

use super::flows::{CUSTOMER, STATUS};
use super::work::MESSAGE_US;
use super::{Cue, Disk, Episode, Fault, Flow, Input, Outcome, Plan, Regions, Target, Way, draw, run};
use crate::promises::{Channel, Record, Severity, Sighting};
use crate::scenario::Options;

/// The sites fill their window before the coordinators start, and the values cross half way through the story that follows.
const FILL_MS: u64 = 11_000;
const STORY_MS: u64 = 16_000;

/// The leader is lost within this long before the crossing, or twice as long after it.
const AROUND_MS: u64 = 750;

/// A failover is over this long after it began.
const FAILOVER_MS: u64 = 6_000;

/// Sites are restarted in so many waves, this far apart, and each is away for about as long as at the test bed.
const WAVES: usize = 5;
const WAVE_MS: u64 = 8_000;
const RESTART_MS: Range<u64> = 5_500..9_000;

const FIELDS: &str = r#"
    window = "10s"
    lease = "10s"
    fields.origin = { type = "category", values = ["east", "west", "images"] }
"#;

const KEYED_RULE: &str = "customer-errors";
const FIRING: &str = "firing-";
const PLAIN_RULE: &str = "[[rule]]\nname = 'origin-concentration'\nvalue = 'entropy(origin)'\nbelow = 1.2\n";

/// What to measure.
#[derive(Clone, Debug, clap::Args)]
pub struct Failovers {
    /// How many failovers. The leader is killed, paused and cut off in turn, and in every other round etcd elects too
    #[arg(long, default_value_t = 60)]
    pub runs: u64,
    /// The first run's seed
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// How many sites
    #[arg(long, default_value_t = 800)]
    pub sites: usize,
    /// How many of them cannot be reached
    #[arg(long, default_value_t = 8)]
    pub missing: usize,
    /// How many of a hundred packets are lost, each way
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(..50))]
    pub loss: u32,
    /// The round trip between two coordinators, in milliseconds
    #[arg(long, default_value_t = 70)]
    pub apart_ms: u64,
    /// How many microseconds a site's message takes the leader
    #[arg(long, default_value_t = MESSAGE_US, value_parser = clap::value_parser!(u64).range(..1_000_000))]
    pub message_us: u64,
    /// How many cores each coordinator has
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u8).range(1..))]
    pub cores: u8,
    /// Also watch this many keys, with a rule that has no `for`
    #[arg(long, default_value_t = 0)]
    pub keys: u32,
    // Off by default, since each request is simulated, and 800 busy sites are slow. Without it no key has a debt, so turn
    // it on to measure the bytes of a takeover. See journal/mirror.md.
    /// Make the keys long-tailed and busy, with about this many records a second at each site, of which 1 in 100 fails
    #[arg(long, value_name = "RECORDS", requires = "keys")]
    pub busy: Option<u32>,
    /// How many of the keys cross
    #[arg(long, default_value_t = 1)]
    pub crossing: u32,
    /// How many more keys fire from the start, beside four times as many that have errors and stay under the limit
    #[arg(long, default_value_t = 0, requires = "busy")]
    pub firing: u32,
    /// Once the failover is over, restart so many sites every 8 s, five times
    #[arg(long, value_name = "SITES", default_value_t = 0)]
    pub restarts: usize,
    /// Strike only at the worst moment: as the leader sends the alert to the store, which then takes its longest to elect
    #[arg(long)]
    pub at_the_commit: bool,
    /// Lose no leader, for comparison
    #[arg(long, conflicts_with = "at_the_commit")]
    pub no_fault: bool,
    // See `Plan::has_no_mirror`.
    /// Give the standbys no mirror, for comparison
    #[arg(long)]
    pub no_mirror: bool,
}

/// The mean, the median, the 99th percentile and the largest of some figures.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Spread {
    mean: u64,
    median: u64,
    p99: u64,
    max: u64,
}

/// What the runs showed.
#[derive(Clone, Debug, Default, Serialize)]
pub struct FailoverReport {
    /// The seeds whose runs gave a wrong answer.
    pub wrong_seeds: Vec<u64>,
    /// Those with a change that took longer than the promise.
    late_seeds: Vec<u64>,
    changes: usize,
    late_changes: usize,
    delay_ms: Spread,
    /// Each run's longest time in which no poll was answered. Two clients ask a random replica every 80 ms.
    no_answer_ms: Spread,
    /// For each site over the whole run, with packets' headers and whatever TCP sent again.
    bytes_per_site: Spread,
    /// What leaders have sent to both standbys of each site's streams.
    mirrored_per_site: Spread,
}

struct Figures {
    seed: u64,
    is_wrong: bool,
    delays_ms: Vec<u64>,
    no_answer_ms: u64,
    bytes_per_site: u64,
    mirrored_per_site: u64,
}

impl Failovers {
    /// Plays all the runs.
    pub fn measure(&self) -> anyhow::Result<FailoverReport> {
        anyhow::ensure!(self.missing < self.sites, "--missing must be less than --sites");
        let seeds = (self.seed..self.seed + self.runs).into_par_iter();
        let runs: Vec<_> = seeds.map(|seed| self.play(seed)).collect::<Result<_, _>>()?;
        let delays_ms = Vec::from_iter(runs.iter().flat_map(|run| &run.delays_ms).copied());
        let seeds = |test: fn(&&Figures) -> bool| runs.iter().filter(test).map(|run| run.seed).collect();
        Ok(FailoverReport {
            wrong_seeds: seeds(|run| run.is_wrong),
            late_seeds: seeds(|run| run.delays_ms.iter().any(|ms| *ms > PROMISE_MS)),
            changes: delays_ms.len(),
            late_changes: delays_ms.iter().filter(|ms| **ms > PROMISE_MS).count(),
            delay_ms: Spread::of(delays_ms),
            no_answer_ms: Spread::of(runs.iter().map(|run| run.no_answer_ms)),
            bytes_per_site: Spread::of(runs.iter().map(|run| run.bytes_per_site)),
            mirrored_per_site: Spread::of(runs.iter().map(|run| run.mirrored_per_site)),
        })
    }

    fn play(&self, seed: u64) -> anyhow::Result<Figures> {
        let (plan, crossing_ms) = self.plan(seed)?;
        let Outcome { record, verdict, start_ms, site_bytes, mirrored_bytes, .. } = run(&plan);
        let span_ms = start_ms + crossing_ms - 2 * AROUND_MS..start_ms + crossing_ms + FAILOVER_MS;
        let polls = record.sightings.iter().filter(|seen| matches!(seen.channel, Channel::Poll { .. }));
        let answers_ms = polls.map(|seen| seen.at_ms).filter(|ms| span_ms.contains(ms));
        let answers_ms = Vec::from_iter([span_ms.start].into_iter().chain(answers_ms).chain([span_ms.end]));
        Ok(Figures {
            seed,
            is_wrong: verdict.broken.iter().any(|broken| broken.severity == Severity::Wrong),
            delays_ms: self.delays_ms(&record, start_ms + crossing_ms),
            no_answer_ms: answers_ms.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or(0),
            bytes_per_site: site_bytes / self.sites as u64,
            mirrored_per_site: mirrored_bytes / self.sites as u64,
        })
    }

    /// Until some client had each alert. One that none ever had counts until the end of the run.
    fn delays_ms(&self, record: &Record, crossed_ms: u64) -> Vec<u64> {
        let mut first_ms = BTreeMap::new();
        for Sighting { status, at_ms, .. } in
            record.sightings.iter().filter(|it| it.channel != Channel::Store)
        {
            let is_across =
                status.status == State::Firing || status.partial.as_ref().is_some_and(|it| it.across);
            let is_new = !status.group.values().any(|key| key.starts_with(FIRING));
            if is_across && is_new && (status.rule == KEYED_RULE) != status.group.is_empty() {
                first_ms.entry(&status.group).or_insert(*at_ms);
            }
        }
        let all_ms = first_ms.into_values().chain(std::iter::repeat(record.until_ms));
        all_ms
            .take(1 + self.crossing.min(self.keys) as usize)
            .map(|ms| ms.saturating_sub(crossed_ms))
            .collect()
    }

    /// One run, and when its values cross.
    pub fn plan(&self, seed: u64) -> anyhow::Result<(Plan, u64)> {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let part = STORY_MS as f64 / self.story_ms() as f64;
        let (at, length) = (part * rng.random_range(0.5..0.6), part * 0.1);
        let curve = [[at, 0.0], [at, 3.0], [at + length, 3.0], [at + length, 0.0]];
        let [fill, duration] = [FILL_MS, self.story_ms()].map(|ms| Some(Duration::from_millis(ms)));
        let options = Options {
            seed,
            sites: Some(self.sites),
            rate: Some(200.0),
            fill,
            duration,
            ..Options::default()
        };
        let story = format!("push = [{{ kind = 'surge', curve = {curve:?} }}]");
        let traffic = Input::new(&story, &format!("{FIELDS}{PLAIN_RULE}"), &options)?;
        let (crossings, flooded) = draw::scout(&traffic);
        let crossing_ms = crossings.first().context("the flood takes no value across")?.when_ms.start;

        let others = (0..self.sites).filter(|site| *site != flooded);
        let (missing, present) = (others.clone().take(self.missing), others.skip(self.missing));
        let outage = Fault::IsolateSites(missing.collect(), Way::Both);
        let outage = Episode { at_ms: FILL_MS, cue: None, for_ms: self.story_ms(), fault: outage };
        let mut plan = Plan {
            boot_ms: FILL_MS,
            message_us: Some(self.message_us),
            bounds: Bounds { lanes: self.cores.into(), ..Bounds::default() },
            has_no_mirror: self.no_mirror,
            regions: Regions { round_trip_ms: self.apart_ms, loss_percent: self.loss },
            links: Links { site_loss: Loss::percent(self.loss), ..Links::default() },
            episodes: Vec::from_iter((self.missing > 0).then_some(outage)),
            ..Plan::new(seed, traffic)
        };
        if !self.no_fault {
            plan.episodes.extend(self.faults(seed, crossing_ms, rng));
        }
        for (nth, site) in present.clone().take(WAVES * self.restarts).enumerate() {
            let at_ms = FILL_MS + STORY_MS + (nth / self.restarts) as u64 * WAVE_MS;
            let fault = Fault::Kill(Target::Site(site), Disk::Intact);
            plan.episodes.push(Episode { at_ms, cue: None, for_ms: rng.random_range(RESTART_MS), fault });
        }
        if self.keys > 0 {
            self.add_keys(&mut plan, crossing_ms, present.chain([flooded]).collect())?;
        }
        Ok((plan, crossing_ms))
    }

    fn story_ms(&self) -> u64 {
        STORY_MS + if self.restarts > 0 { WAVES as u64 * WAVE_MS + RESTART_MS.end } else { 0 }
    }

    fn faults(&self, seed: u64, crossing_ms: u64, rng: &mut SmallRng) -> Vec<Episode> {
        let (at_ms, cue, election_ms) = if self.at_the_commit {
            (crossing_ms - TICK_MS, Some(Cue::Commit), Some(2 * MAX_ELECTION_TIMEOUT_MS + 100))
        } else {
            let election_ms = rng.random_range(MAX_ELECTION_TIMEOUT_MS..=2 * MAX_ELECTION_TIMEOUT_MS);
            let at_ms = rng.random_range(crossing_ms - AROUND_MS..crossing_ms + 2 * AROUND_MS);
            (at_ms, None, (seed / 3 % 2 == 1).then_some(election_ms))
        };
        let loss = match seed % 3 {
            0 => Fault::PowerLoss(Target::Leader, Disk::Intact),
            1 => Fault::Pause(Target::Leader),
            _ => Fault::Isolate(Target::Leader, Way::Both),
        };
        let election = election_ms.map(|for_ms| Episode { at_ms, cue, for_ms, fault: Fault::StoreStall });
        [Episode { at_ms, cue, for_ms: Episode::FOR_GOOD_MS, fault: loss }]
            .into_iter()
            .chain(election)
            .collect()
    }

    /// Every key has a request at some site every few seconds. Those that cross get a burst of errors.
    fn add_keys(&self, plan: &mut Plan, crossing_ms: u64, present: Vec<usize>) -> anyhow::Result<()> {
        let (limit, least, window) = if self.busy.is_some() { (0.05, 1_000, "1m") } else { (0.5, 1, "10s") };
        let source = format!(
            "{}\n[fields.{CUSTOMER}]\ntype = 'string'\n[fields.{STATUS}]\ntype = 'number'\n\
             [[rule]]\nname = '{KEYED_RULE}'\nvalue = 'mean({STATUS} >= 500)'\nby = ['{CUSTOMER}']\n\
             above = {limit}\nmin_records = {least}\nwindow = '{window}'\nmax_groups = {}\n",
            plan.rules.source(),
            self.keys + 5 * self.firing
        );
        plan.rules = RuleSet::parse(&source)?.into();
        let healthy = Flow {
            seed: plan.seed as u32,
            prefix: "customer-".into(),
            name_bytes: 0,
            has_random_names: false,
            customers: 0..self.keys,
            sites: (0..self.sites).collect(),
            when_ms: 0..(FILL_MS + self.story_ms()) as i64,
            every_ms: 4_000,
            is_random: true,
            records: 1,
            status: 200,
            ..Flow::default()
        };
        let failing = Flow {
            customers: 0..self.crossing.min(self.keys),
            sites: present,
            when_ms: (crossing_ms - TICK_MS) as i64..crossing_ms as i64,
            is_random: false,
            records: 20,
            status: 503,
            ..healthy.clone()
        };
        plan.flows = match self.busy {
            None => vec![healthy, failing],
            Some(rate) => {
                let customers = self.keys.saturating_sub(self.crossing)..self.keys;
                self.long_tail(rate, &healthy)
                    .chain(self.failing_throughout(&healthy))
                    .chain([Flow { customers, records: least, ..failing }])
                    .collect()
            }
        };
        Ok(())
    }

    /// Each of these keys has 50 records a second, of which a fifth fail, or one in 25, or one in 50. A few sites have most.
    fn failing_throughout(&self, like: &Flow) -> impl Iterator<Item = Flow> {
        let weight = |site: usize| 1 + self.sites / (4 + site * 7 % self.sites);
        let sites = Vec::from_iter((0..self.sites).flat_map(|site| std::iter::repeat_n(site, weight(site))));
        let kinds =
            [(FIRING, 1, 10), ("near-", 1, 2), ("far-", 3, 1)].into_iter().filter(|_| self.firing > 0);
        kinds.flat_map(move |(prefix, times, errors)| {
            [(50 - errors, 200), (errors, 503)].map(|(records, status)| Flow {
                seed: like.seed.wrapping_add(records),
                prefix: prefix.into(),
                customers: 0..times * self.firing,
                sites: sites.clone(),
                when_ms: -60_000..like.when_ms.end,
                every_ms: 1_000,
                records,
                status,
                ..like.clone()
            })
        })
    }

    /// Zipf's law: each band of keys is twice as wide as the last, and has as many records. The window starts full.
    fn long_tail(&self, rate: u32, like: &Flow) -> impl Iterator<Item = Flow> {
        let bands = self.keys.ilog2() + 1;
        let requests = (u64::from(rate) * self.sites as u64 / 100 / u64::from(bands)).max(1);
        (0..bands).flat_map(move |band| {
            [(99, 200), (1, 503)].map(|(records, status)| Flow {
                seed: like.seed.wrapping_add(records),
                customers: (1 << band) - 1..self.keys.min((2 << band) - 1),
                when_ms: -60_000..like.when_ms.end,
                every_ms: (1_000 << band) / requests,
                records,
                status,
                ..like.clone()
            })
        })
    }
}

impl Spread {
    fn of(figures: impl IntoIterator<Item = u64>) -> Self {
        let figures = Vec::from_iter(figures);
        let [median, p99, max] = [50, 99, 100].map(|percent| percentile(&figures, percent).unwrap_or(0));
        Self { mean: figures.iter().sum::<u64>() / figures.len().max(1) as u64, median, p99, max }
    }
}

impl fmt::Display for FailoverReport {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(out, "{:<24}{:>8}{:>8}{:>8}{:>8}", "", "mean", "median", "p99", "max")?;
        for (name, Spread { mean, median, p99, max }) in [
            ("delay of a change, ms", self.delay_ms),
            ("no answer, ms", self.no_answer_ms),
            ("bytes for each site", self.bytes_per_site),
            ("… mirrored", self.mirrored_per_site),
        ] {
            writeln!(out, "{name:<24}{mean:>8}{median:>8}{p99:>8}{max:>8}")?;
        }
        writeln!(
            out,
            "{} of {} changes were late, in seeds {:?}",
            self.late_changes, self.changes, self.late_seeds
        )?;
        write!(out, "wrong answers in seeds {:?}", self.wrong_seeds)
    }
}
