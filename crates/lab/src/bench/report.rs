//! From all that a run recorded, one verdict and its figures.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use safezone_protocol::Tick;
use serde::Serialize;

use super::cost::{Cost, Costs, seconds};
use super::member_loss::MemberLoss;
use super::meter::Reading;
use super::prometheus::{Comparison, Observed};
use super::silences::Silences;
use super::timeline::{self, Change, Spell};
use crate::cluster::Node;
use crate::load::Delivery;
use crate::promises::{self, Record, Verdict};

/// What the load got through.
#[derive(Debug, Default)]
pub struct Intake {
    /// The records acknowledged, by the tick that they were stamped with.
    pub records: BTreeMap<u64, u64>,
    /// How long each batch waited for its answer.
    pub ack_us: Vec<u32>,
    /// The attempts that failed.
    pub retries: u64,
}

impl Intake {
    /// Counts a batch.
    pub fn add(&mut self, delivery: &Delivery<'_>) {
        *self.records.entry(delivery.receipt.tick).or_default() += delivery.batch.records as u64;
        self.ack_us.push(delivery.latency.as_micros().try_into().unwrap_or(u32::MAX));
        self.retries += u64::from(delivery.retries);
    }

    fn records_per_s(&self, ms: &Range<u64>) -> f64 {
        let within = self.records.range(Tick::at(ms.start).0..Tick::at(ms.end.max(ms.start)).0);
        within.map(|(_, records)| records).sum::<u64>() as f64 / seconds(ms)
    }
}

/// All that a run recorded, on one machine or on many.
pub struct Evidence {
    /// What the promises are checked against.
    pub record: Record,
    /// What the load got through.
    pub intake: Intake,
    /// What the nodes spent.
    pub readings: Vec<Reading>,
    /// When each fault began, and what it was.
    pub injected: Vec<(u64, String)>,
    /// Named stretches to give figures for, besides the whole and the steadiest.
    pub stretches: Vec<(String, Range<u64>)>,
    /// When rules had no answer, if they were polled closely enough to tell.
    pub silences: Option<Silences>,
    /// What became of the pairs that lost a member.
    pub member_losses: Vec<MemberLoss>,
    /// What Prometheus did, if it ran.
    pub prometheus: Option<Observed>,
}

/// The outcome of a run. Its JSON is the last line of `safezone-lab bench --json`.
#[derive(Debug, Serialize)]
pub struct Report {
    /// How many sites there were.
    pub sites: usize,
    /// How many times a promise was broken.
    pub broken_promises: usize,
    /// The checker's findings, with every alert's delay.
    #[serde(flatten)]
    pub verdict: Verdict,
    /// The median of those delays.
    pub alert_delay_median_ms: Option<u64>,
    /// The worst of them.
    pub alert_delay_worst_ms: Option<u64>,
    /// The figures for the whole story.
    #[serde(flatten)]
    pub whole: Stretch,
    /// Those for parts of it. `steady` is the longest with no fault and no change of status near.
    pub stretches: BTreeMap<String, Stretch>,
    /// The most memory that a site held.
    pub site_rss_mib_max: f64,
    /// The most that a coordinator held.
    pub leader_rss_mib: f64,
    /// No step of a coordinator took longer. It is the edge of a histogram's bucket.
    pub steps_within_ms: u64,
    /// The median wait for an acknowledgement.
    pub ack_p50_ms: Option<f64>,
    /// Its 99th percentile.
    pub ack_p99_ms: Option<f64>,
    /// The batches that had to be sent again.
    pub retries: u64,
    /// When each fault began, in Unix ms, and what it was.
    pub faults: Vec<(u64, String)>,
    /// The times when a rule was UNCERTAIN.
    pub uncertain: Vec<Spell>,
    /// The times when no replica answered for one. Only the test bed and runs with upheavals measure those.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unanswered: Option<Vec<Spell>>,
    /// What became of the pairs that lost a member.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub member_losses: Vec<MemberLoss>,
    /// Every change of status, when a client first saw it.
    pub changes: Vec<Change>,
    /// The product beside Prometheus, if that ran.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub comparison: Option<Comparison>,
}

/// The figures for a stretch of time.
#[derive(Debug, Serialize)]
pub struct Stretch {
    /// When it began.
    pub from_unix_ms: u64,
    /// Over the whole fleet.
    pub acked_records_per_s: f64,
    /// By rule, the longest time in which no replica answered.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub longest_unanswered_ms: BTreeMap<String, u64>,
    /// What the nodes spent.
    #[serde(flatten)]
    pub cost: Cost,
}

impl Evidence {
    /// Checks the promises, and works out the figures.
    pub fn judge(self) -> Report {
        let Self {
            record,
            mut intake,
            readings,
            injected,
            mut stretches,
            silences,
            member_losses,
            prometheus,
        } = self;
        let mut verdict = promises::check(&record);
        verdict.broken.extend(silences.iter().flat_map(|silences| silences.broken(&record)));
        verdict.broken.sort_by_key(|broken| broken.at_ms);
        let mut delays_ms = verdict.alert_delays_ms.clone();
        delays_ms.sort_unstable();
        intake.ack_us.sort_unstable();
        let ack_ms = |percent| percentile(&intake.ack_us, percent).map(|us| f64::from(us) / 1000.0);

        let (changes, costs) = (timeline::changes(&record), Costs::new(record.sites, readings));
        stretches.extend(timeline::steadiest(&record, &changes).map(|ms| ("steady".into(), ms)));
        stretches.iter_mut().for_each(|(_, ms)| ms.end = ms.end.min(record.until_ms));
        stretches.retain(|(_, ms)| !ms.is_empty());
        let figures = |ms: &Range<u64>| Stretch {
            from_unix_ms: ms.start,
            acked_records_per_s: intake.records_per_s(ms),
            longest_unanswered_ms: silences.as_ref().map(|it| it.longest_ms(ms)).unwrap_or_default(),
            cost: costs.over(ms),
        };
        Report {
            sites: record.sites,
            broken_promises: verdict.broken.len(),
            verdict,
            alert_delay_median_ms: percentile(&delays_ms, 50),
            alert_delay_worst_ms: percentile(&delays_ms, 100),
            whole: figures(&(record.from_ms..record.until_ms)),
            stretches: stretches.iter().map(|(name, ms)| (name.clone(), figures(ms))).collect(),
            site_rss_mib_max: costs.peak_rss_mib(|node| matches!(node, Node::Site(_))),
            leader_rss_mib: costs.peak_rss_mib(|node| matches!(node, Node::Coordinator(_))),
            steps_within_ms: costs.steps_within_ms,
            ack_p50_ms: ack_ms(50),
            ack_p99_ms: ack_ms(99),
            retries: intake.retries,
            faults: injected,
            uncertain: timeline::uncertain_spells(&record, &changes),
            unanswered: silences.as_ref().map(Silences::spells),
            member_losses,
            comparison: prometheus.map(|rival| Comparison::new(&record, &changes, &costs, rival)),
            changes,
        }
    }

    /// Writes all that the checker judges by as JSON, for a second opinion.
    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        let file = File::create(path).with_context(|| format!("cannot write {}", path.display()))?;
        Ok(serde_json::to_writer(BufWriter::new(file), &self.record)?)
    }
}

impl Report {
    /// Prints it for people, and then if asked as one line of JSON.
    pub fn print(&self, json: bool) -> anyhow::Result<()> {
        let mut out = std::io::stdout().lock();
        writeln!(out, "{self}")?;
        if json {
            writeln!(out, "{}", serde_json::to_string(self)?)?;
        }
        Ok(())
    }

    /// Fails if a promise was broken, if the run was too short to check anything, or if a comparison is void.
    pub fn ensure_kept(&self) -> anyhow::Result<()> {
        if let Some(first) = self.verdict.broken.first() {
            bail!("{} promises were broken. The first was {first}", self.broken_promises);
        }
        ensure!(self.verdict.cuts_checked > 0, "no status with a cut was seen, so nothing was checked");
        self.member_losses.iter().try_for_each(MemberLoss::ensure_kept)?;
        self.comparison.as_ref().map_or(Ok(()), Comparison::ensure_agreed)
    }
}

pub(super) fn percentile<T: Copy>(sorted: &[T], percent: usize) -> Option<T> {
    sorted.get((sorted.len() * percent).div_ceil(100).checked_sub(1)?).copied()
}
