//! `safezone scrape`: the increases of an exporter's counters to a site, each at most once.
//!
//! An increase covers the time between two readings. With `--state`, a reading is saved before any of it is sent, so a
//! restart sends the same batches under the same numbers, and goes on from there. Without, a restart leaves a hole.

mod backlog;
mod endings;
mod exposition;
mod increases;
mod sample;
mod target;
#[cfg(test)]
mod tests;

use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use promql_parser::parser::VectorSelector;
use reqwest::Url;
use safezone_net::files;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, sleep_until};
use xxhash_rust::xxh3::xxh3_64;

pub use self::backlog::{Backlog, Cutting};
use self::endings::Endings;
pub use self::exposition::{Page, read};
pub use self::increases::Counters;
use self::sample::Labels;
use self::target::Exporter;
use crate::clock::{BATCH_MS, Clock, Pace};
use crate::deliver::{Answer, Batch, Delivery, Flaws};
use crate::shipper::{FAREWELL, Health, Notice, Shipper, SourceArgs, host_name};

/// What a state begins with.
const FORMAT: &[u8] = b"safezone scrape 1\n";
/// A page that takes this much longer than the one before may have been made at any moment of that time, and is asked for again.
const HELD_UP_MS: u64 = 1_500;

/// The flags of `safezone scrape`.
#[derive(Clone, Debug, clap::Args)]
pub struct ScrapeArgs {
    /// The exporter's page, such as http://127.0.0.1:9113/metrics
    #[arg(value_name = "EXPORTER_URL")]
    pub target: Url,
    /// A counter, histogram or summary to read. Give it once for each
    #[arg(long = "metric", value_name = "NAME", required = true)]
    pub metrics: Vec<String>,
    /// How often to read the page. It is read more often if the rules' shortest window needs that, up to once a second
    #[arg(long, value_name = "DURATION", default_value = "1s", value_parser = parse_interval)]
    pub every: u64,
    /// A label for each series, such as job=api. Give it once for each
    #[arg(long = "label", value_name = "NAME=VALUE", value_parser = safezone_net::parse_label)]
    pub labels: Vec<(String, String)>,
    /// Let a series keep its own value of `instance` or a --label. By default that is renamed to exported_NAME, as in Prometheus
    #[arg(long)]
    pub honor_labels: bool,
    /// The series by which the exporter says that it is well, such as nginx_up. A page on which it is absent or 0 is not read.
    /// By default, a page is not read if it lacks a metric while a gauge such as nginx_up is 0
    #[arg(long, value_name = "SELECTOR", value_parser = exposition::selector)]
    pub up: Vec<VectorSelector>,
    /// A file in which to keep the last reading, so that a restart loses nothing
    #[arg(long, value_name = "FILE")]
    pub state: Option<PathBuf>,
    /// The certificate of the authority that signed the exporter's
    #[arg(long, value_name = "FILE")]
    pub exporter_ca: Option<PathBuf>,
    /// A file that holds a bearer token for the exporter
    #[arg(long, value_name = "FILE")]
    pub exporter_token_file: Option<PathBuf>,
    #[command(flatten)]
    source: SourceArgs,
}

fn parse_interval(text: &str) -> anyhow::Result<u64> {
    let every_ms = u64::try_from(humantime::parse_duration(text)?.as_millis()).ok();
    every_ms.filter(|ms| (100..=300_000).contains(ms)).context("it must be from 100ms to 5m")
}

/// Scrapes until SIGTERM or SIGINT, or until the site refuses in a way that asking again cannot mend.
pub async fn run(args: &ScrapeArgs) -> anyhow::Result<()> {
    let shutdown = safezone_net::daemon_shutdown_signal();
    let stop = safezone_net::or_restart_signal(&shutdown);
    let mut scraper = Scraper::new(args)?;
    tokio::select! {
        done = async {
            scraper.resume().await?;
            let mut due = Instant::now();
            while stop.run_until_cancelled(sleep_until(due.into())).await.is_some() {
                // The site waits for the interval that a batch states, so a longer one begins with the batch after.
                let stated_ms = scraper.interval_ms;
                scraper.step().await?;
                due = Instant::now().max(due + Duration::from_millis(stated_ms.min(scraper.interval_ms)));
            }
            anyhow::Ok(())
        } => done?,
        () = async { stop.cancelled().await; sleep(FAREWELL).await } => {}
    }
    let is_leaving = args.source.retire_on_stop && shutdown.is_cancelled();
    scraper.shipper.say(Notice::at(scraper.shipper.clock.now_ms(), Health::Stopping { is_leaving })).await;
    Ok(())
}

/// What `--state` keeps.
#[derive(Default, Serialize, Deserialize)]
struct State {
    clock: Clock,
    /// Stands for the page and for the labels that its series get. Another page's counters say nothing of this one's.
    target: u64,
    counters: Counters,
    endings: Endings,
    /// The last reading's, whose batches have the numbers after `number` in `stream`.
    backlog: Option<Backlog>,
    stream: u64,
    number: u32,
    /// The id of the process that saved it.
    process: Option<u64>,
    /// A state may end before this. The rest is then read from zeros.
    cutting: Cutting,
}

impl State {
    fn load(path: &Path) -> anyhow::Result<(Option<Self>, File)> {
        let lock = files::lock(&path.with_added_extension("lock"))?;
        let decode =
            |bytes: Vec<u8>| postcard::from_bytes(&[bytes.strip_prefix(FORMAT)?, &[0; 2]].concat()).ok();
        let state = files::read_if_present(path)?.map(decode);
        let state =
            state.map(|it| it.context("it is damaged, or is not `scrape`'s; remove it to start afresh"));
        Ok((state.transpose()?, lock))
    }
}

struct Scraper<'a> {
    args: &'a ScrapeArgs,
    exporter: Exporter,
    shipper: Shipper,
    state: State,
    _lock: Option<File>,
    target_labels: Labels,
    /// `--every`, or the interval that the site asks for if that is shorter.
    interval_ms: u64,
    /// How long the last page took to come.
    took_ms: u64,
    flaws: Flaws,
    pace: Pace,
    /// What was wrong at the last scrape, which is not logged again.
    complaint: Option<String>,
}

impl<'a> Scraper<'a> {
    fn new(args: &'a ScrapeArgs) -> anyhow::Result<Self> {
        let ScrapeArgs { target: url, metrics, .. } = args;
        let address = url.host_str().zip(url.port_or_known_default());
        let (host, port) = address.context("write the exporter's page as http://HOST:PORT/metrics")?;
        ensure!(metrics.len() <= 128, "give at most 128 metrics; run a second `scrape` for more");
        let instance = ("instance".into(), target::instance(host, port, &host_name()));
        let target_labels = Labels::from_iter([instance].into_iter().chain(args.labels.clone()));
        let target =
            xxh3_64(serde_json::to_string(&(url.as_str(), &target_labels, args.honor_labels))?.as_bytes());
        let load =
            |path| State::load(path).with_context(|| format!("cannot keep --state {}", path.display()));
        let (saved, _lock) = args.state.as_deref().map(load).transpose()?.unzip();
        let fresh = || State { target, ..State::default() };
        let state = saved.flatten().filter(|saved| saved.target == target).unwrap_or_else(fresh);
        // A query may hold a secret, and a name is shown to on-call.
        let query = url.query().map_or(String::new(), |it| format!("?{:x}", xxh3_64(it.as_bytes())));
        let reads = format!("{host}:{port}{}{query}", url.path());
        let mut shipper = Shipper::new(&args.source, &reads, state.clock.renewed())?;
        // Sites have stored the default name of 0.2.0.
        let digest = xxh3_64(format!("{url} {}", metrics.join(" ")).as_bytes());
        shipper.replaces = Some(format!("{} {host}:{port} {digest:x}", host_name()));
        shipper.metrics = metrics.iter().map(|metric| exposition::family(metric).into()).collect();
        shipper.every_ms = args.every;
        let exporter = Exporter::new(args)?;
        let (interval_ms, flaws, complaint) = (args.every, Flaws::default(), None);
        Ok(Self {
            args,
            exporter,
            shipper,
            state,
            _lock,
            target_labels,
            interval_ms,
            took_ms: 0,
            flaws,
            pace: Pace::default(),
            complaint,
        })
    }

    /// Sends the saved backlog. The counters of an old copy of the state are not compared with, so its absence is a hole.
    async fn resume(&mut self) -> anyhow::Result<()> {
        let State { backlog, number, process, counters, cutting, .. } = &mut self.state;
        let last_batch =
            backlog.iter().flat_map(|it| it.batches(*cutting)).fold(*number, |it, _| it.wrapping_add(1));
        if let Some(outrun) = self.shipper.resume(*process, last_batch).await {
            (*backlog, *number, *counters) = (None, outrun.last_batch, Counters::default());
        }
        self.send(true).await?;
        // A saved stream may be in a copy of the state too.
        self.state.stream = rand::random();
        Ok(())
    }

    async fn step(&mut self) -> anyhow::Result<()> {
        let began_ms = self.shipper.clock.now_ms();
        let page = self.fetch().await;
        let now_ms = self.shipper.clock.now_ms();
        let mut page = match page {
            Ok(page) => page,
            Err(error) => {
                self.complain(Some(format!("{error:#}")));
                self.shipper.say(Notice::at(now_ms, Health::Down)).await;
                return Ok(());
            }
        };
        let usual_ms = std::mem::replace(&mut self.took_ms, now_ms - began_ms);
        if self.took_ms > usual_ms + HELD_UP_MS {
            return Ok(());
        }
        let counters = &mut self.state.counters;
        let read_ms = counters.read_ms().unwrap_or(now_ms);
        let was_away = began_ms.saturating_sub(read_ms) > self.shipper.every_ms + BATCH_MS;
        self.shipper.every_ms = self.interval_ms.max(self.took_ms);
        let flaw = page.flaw.take();
        // A reset that is seen at once loses no more than it does in Prometheus, and is no hole.
        let is_partial = was_away && counters.has_lost(&page);
        let backlog = Backlog { is_partial, ..counters.update(now_ms, page) };
        self.complain(flaw);
        (self.state.backlog, self.state.clock) = (Some(backlog), self.shipper.clock.renewed());
        (self.state.process, self.state.cutting) =
            (Some(self.shipper.id), Cutting::new(self.pace.least_batch_ms()));
        if let Some(path) = &self.args.state {
            let bytes = postcard::to_extend(&self.state, FORMAT.to_vec())?;
            files::replace(path, &bytes)
                .with_context(|| format!("cannot keep --state {}", path.display()))?;
        }
        self.send(false).await
    }

    /// A page that is whole, from an exporter that is well. Its series have the target's labels.
    async fn fetch(&mut self) -> anyhow::Result<Page> {
        let text = self.exporter.fetch().await?;
        let ScrapeArgs { up, metrics, honor_labels, .. } = self.args;
        if let Some(up) = up.iter().find(|up| !exposition::is_up(&text, up)) {
            bail!("the exporter is down, since {up} is absent or 0");
        }
        let mut page = exposition::read(&text, metrics)?;
        if let Some(gauge) = up.is_empty().then(|| exposition::failure(&text, &page)).flatten() {
            bail!(
                "the exporter is down, since {gauge} is 0 and a metric has no series; if another series tells that, name it with --up"
            );
        }
        let with_target =
            |(labels, reading)| (target::label(labels, &self.target_labels, *honor_labels), reading);
        page.metrics.values_mut().for_each(|it| *it = it.drain().map(with_target).collect());
        self.state.endings.check(&text, &page, &mut self.state.counters)?;
        Ok(page)
    }

    /// Sends the backlog, which is a saved one if `is_resumed`.
    async fn send(&mut self, is_resumed: bool) -> anyhow::Result<()> {
        let Some(backlog) = self.state.backlog.take() else { return Ok(()) };
        let stream = self.state.stream;
        let mut from_ms = if backlog.is_partial { backlog.to_ms } else { backlog.from_ms };
        for (to_ms, lines) in backlog.batches(self.state.cutting) {
            self.state.number = self.state.number.wrapping_add(1);
            let chosen_earlier_ms = is_resumed.then_some(backlog.to_ms);
            let batch = Batch { stream, number: self.state.number, lines: lines.into(), chosen_earlier_ms };
            let notice = Notice { from_ms: from_ms.min(to_ms), ..Notice::at(to_ms, Health::Up) };
            from_ms = from_ms.max(to_ms);
            let began = Instant::now();
            let delivery = self.shipper.deliver("weight_field=__weight__", &batch, notice).await?;
            self.pace.note(began.elapsed(), batch.lines.len());
            match delivery {
                Delivery::Taken(answers) => {
                    if let Some(answer @ Answer { longest_interval_ms: Some(longest_ms), .. }) =
                        answers.last()
                    {
                        self.interval_ms = self.args.every.min(*longest_ms);
                        let Counters { naming_interval_ms, series_fields, .. } = &mut self.state.counters;
                        *naming_interval_ms = answer.counts_lines.then_some(longest_ms - self.interval_ms);
                        series_fields.clone_from(&answer.series_fields);
                    }
                    self.flaws.note(answers);
                }
                // Only a clone of this process has its stream. In a saved one, an earlier run has come further.
                Delivery::Overtaken if !is_resumed => (self.state.stream, self.shipper.id) = rand::random(),
                Delivery::Overtaken | Delivery::Skipped => {}
            }
        }
        Ok(())
    }

    fn complain(&mut self, complaint: Option<String>) {
        match &complaint {
            _ if complaint == self.complaint => {}
            Some(error) => tracing::warn!(error, "cannot read every metric; will keep trying"),
            None => tracing::info!("reading every metric again"),
        }
        self.complaint = complaint;
    }
}
