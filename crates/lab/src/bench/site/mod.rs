//! What one site costs: processor time, memory, log bytes, and the time to acknowledge and to restart.
//!
//! The site is a real process, linked to a coordinator. Its window is checked against the acknowledgements,
//! at the end of the load and again after a `kill -9`.

mod customers;
mod load;
mod pair;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fmt, fs};

use anyhow::{Context, ensure};
use safezone_protocol::TICK_MS;
use serde::Serialize;

use self::load::{Pool, Sent};
use self::pair::PairReport;
use super::meter::{cpu_ms, peak_rss_kib};
use super::report::percentile;
use crate::clock;
use crate::cluster::{Cluster, Node, Spec, wait_until};
use crate::load::Format;
use crate::scenario::{Options, Scenario};

const SITE: Node = Node::Site(0);
const MIB: f64 = (1 << 20) as f64;

/// The flags of `safezone-lab bench-site`.
#[derive(Clone, Debug, clap::Args)]
pub struct SitePlan {
    /// Gives the rules and the records: kestrel has 2 rules, many-rules 64, and customers some that are grouped by customer
    pub scenario: String,
    /// How many customers the load `customers` has
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    pub customers: u32,
    /// How many rules it has
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(3..=20))]
    pub rules: u32,
    /// How many batches may be under way at once
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u32).range(1..))]
    pub connections: u32,
    /// Records a second
    #[arg(long, default_value_t = 150_000)]
    pub rate: u32,
    /// Records in a batch
    #[arg(long, default_value_t = 1500, value_parser = clap::value_parser!(u32).range(1..))]
    pub batch: u32,
    /// How batches are written
    #[arg(long, value_enum, default_value_t)]
    pub format: Format,
    /// How long the load runs; 10m fills the window
    #[arg(long, value_parser = humantime::parse_duration, default_value = "20s")]
    pub duration: Duration,
    /// Run the site as a pair. The restart is then the standby's takeover, and the other member catches up from an empty disk
    #[arg(long)]
    pub pairs: bool,
}

/// The figures of one run.
#[derive(Clone, Debug, Serialize)]
#[expect(missing_docs, reason = "the names say it, and `Display` says it again")]
pub struct SiteReport {
    pub rules: usize,
    pub sums: usize,
    pub groups: usize,
    pub body_bytes_per_record: f64,
    pub acked_records_per_s: f64,
    pub site_cores: f64,
    pub records_per_core_s: f64,
    pub site_rss_mib_max: f64,
    pub log_bytes_per_record: f64,
    pub ack_p50_ms: f64,
    pub ack_p99_ms: f64,
    pub bare_fsync_p50_ms: f64,
    pub bare_fsync_p99_ms: f64,
    pub window_records: u64,
    pub restart_ms: u64,
    pub checkpoint_mib: f64,
    pub restart_rss_mib: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub pair: Option<PairReport>,
}

/// Runs a plan with this `safezone` program. Fails if the site's sums are ever wrong.
pub async fn run_site(binary: PathBuf, plan: &SitePlan) -> anyhow::Result<SiteReport> {
    let records_per_s = f64::from(plan.batch) * (1000 / TICK_MS) as f64;
    let options = Options { sites: Some(1), rate: Some(records_per_s), ..Options::default() };
    let pool = Arc::new(match plan.scenario.as_str() {
        "customers" => customers::pool(plan)?,
        scenario => Pool::new(&Scenario::load(scenario)?.plan(&options)?, plan.format)?,
    });
    let mut spec = Spec::new(binary, pool.rules.source(), 1);
    // Nothing is removed, so that the log's size can be divided by the records sent.
    spec.site_flags = ["--audit-retention", "1d", "--max-log-size", "1TiB"].map(String::from).into();
    spec.pairs = plan.pairs;
    let mut cluster = Cluster::start(spec).await?;
    let pid = cluster[SITE].entry.pid;
    let process = |pid| cpu_ms(pid).zip(peak_rss_kib(pid)).context("this benchmark needs /proc");

    let bar = clock::progress("playing", plan.duration.as_millis() as u64 / TICK_MS);
    let (started, (cpu_before_ms, _)) = (Instant::now(), process(pid)?);
    let (mut sent, bare_ms) = tokio::select! {
        outcome = load::run(&cluster, SITE, &pool, plan) => outcome?,
        () = clock::show(&bar, clock::unix_ms(), 0) => unreachable!("the bar moves for ever"),
    };
    let (seconds, (cpu_after_ms, rss_kib)) = (started.elapsed().as_secs_f64(), process(pid)?);
    bar.finish_and_clear();
    check_window(&cluster, &pool, &sent).await?;
    customers::check_groups(&cluster, &pool, &sent).await?;

    let log_bytes = bytes_in(&cluster[SITE].entry.data.join("log"))?;
    let measured = sent.len();
    let (restart_ms, pair) = if plan.pairs {
        let (takeover_ms, report) = pair::fail_over(&mut cluster, &pool, plan, &mut sent).await?;
        (takeover_ms, Some(report))
    } else {
        cluster[SITE].kill();
        let killed = Instant::now();
        cluster.restart(SITE).await?;
        (killed.elapsed().as_millis() as u64, None)
    };
    let window_records = check_window(&cluster, &pool, &sent).await?;
    let groups = customers::check_groups(&cluster, &pool, &sent).await?;
    sent.truncate(measured);

    let records = sent.iter().map(|sent| pool.bodies[sent.body].records).sum::<usize>() as f64;
    let cpu_s = (cpu_after_ms - cpu_before_ms) as f64 / 1000.0;
    let [ack_p50_ms, ack_p99_ms] = spread(sent.iter().map(|sent| sent.latency_ms).collect());
    let [bare_fsync_p50_ms, bare_fsync_p99_ms] = spread(bare_ms);
    Ok(SiteReport {
        rules: pool.rules.rules().len(),
        sums: pool.rules.pane_keys().len(),
        groups,
        body_bytes_per_record: sent.iter().map(|s| pool.bodies[s.body].bytes.len()).sum::<usize>() as f64
            / records,
        acked_records_per_s: records / seconds,
        site_cores: cpu_s / seconds,
        records_per_core_s: records / cpu_s,
        site_rss_mib_max: rss_kib as f64 * 1024.0 / MIB,
        log_bytes_per_record: log_bytes as f64 / records,
        ack_p50_ms,
        ack_p99_ms,
        bare_fsync_p50_ms,
        bare_fsync_p99_ms,
        window_records,
        restart_ms,
        checkpoint_mib: fs::metadata(cluster[SITE].entry.data.join("checkpoint")).map_or(0, |file| file.len())
            as f64
            / MIB,
        restart_rss_mib: process(cluster[SITE].entry.pid)?.1 as f64 * 1024.0 / MIB,
        pair,
    })
}

/// Compares every sum at a tick after the last acknowledgement. Gives the records in the longest window.
async fn check_window(cluster: &Cluster, pool: &Pool, sent: &[Sent]) -> anyhow::Result<u64> {
    let last_tick = sent.iter().map(|sent| sent.tick).max().context("no batch was sent")?;
    let (tick, found) = wait_until("the last batch is sealed", Duration::from_secs(10), async || {
        let text = cluster
            .http()
            .get(format!("{}/v1/sums", cluster.url(SITE)))
            .send()
            .await
            .ok()?
            .text()
            .await
            .ok()?;
        let values = |name| text.lines().filter(move |line| line.starts_with(name)).map(last_number);
        let tick = u64::try_from(values("safezone_window_tick").next()??).ok()?;
        (tick >= last_tick).then_some((tick, values("safezone_window_value").collect::<Option<Vec<_>>>()?))
    })
    .await?;

    let (mut expected, mut seen, mut records) = (Vec::new(), BTreeSet::new(), 0);
    for rule in pool.rules.rules() {
        let mut times = vec![0; pool.bodies.len()];
        sent.iter()
            .filter(|sent| sent.tick + rule.window_ticks > tick)
            .for_each(|sent| times[sent.body] += 1);
        let bodies = || pool.bodies.iter().zip(&times);
        records = records.max(bodies().map(|(body, &times)| body.records as u64 * times).sum());
        for &index in rule.pane_indexes.iter().filter(|&&index| seen.insert((rule.window_ticks, index))) {
            expected.push(bodies().map(|(body, &times)| body.pane[index] * i128::from(times)).sum::<i128>());
        }
    }
    ensure!(found == expected, "at tick {tick} the site's sums are {found:?}, and should be {expected:?}");
    Ok(records)
}

fn last_number(line: &str) -> Option<i128> {
    line.rsplit(' ').next()?.parse().ok()
}

fn spread(mut samples: Vec<f64>) -> [f64; 2] {
    samples.sort_by(f64::total_cmp);
    [50, 99].map(|percent| percentile(&samples, percent).unwrap_or(f64::NAN))
}

fn bytes_in(dir: &Path) -> std::io::Result<u64> {
    fs::read_dir(dir)?.map(|entry| Ok(entry?.metadata()?.len())).sum()
}

impl fmt::Display for SiteReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { rules, sums, groups, acked_records_per_s: rate, body_bytes_per_record: size, .. } = self;
        writeln!(
            f,
            "load          {rate:.0} records/s of {size:.0} bytes, for {rules} rules over {sums} sums and {groups} groups"
        )?;
        let (cores, millions) = (self.site_cores, self.records_per_core_s / 1e6);
        writeln!(f, "processor     {cores:.3} cores: {millions:.2} million records/s a core")?;
        writeln!(f, "memory        {:.1} MiB", self.site_rss_mib_max)?;
        writeln!(f, "log           {:.2} bytes a record", self.log_bytes_per_record)?;
        writeln!(f, "checkpoint    {:.1} MiB", self.checkpoint_mib)?;
        writeln!(f, "acknowledged  in {:.2} ms, p99 {:.2} ms", self.ack_p50_ms, self.ack_p99_ms)?;
        writeln!(
            f,
            "a bare fsync  in {:.2} ms, p99 {:.2} ms",
            self.bare_fsync_p50_ms, self.bare_fsync_p99_ms
        )?;
        let Self { restart_ms, restart_rss_mib, window_records, .. } = self;
        write!(
            f,
            "restart       {restart_ms} ms and {restart_rss_mib:.1} MiB, with {window_records} records in the window"
        )?;
        self.pair.iter().try_for_each(|pair| write!(f, "\n{pair}"))
    }
}
