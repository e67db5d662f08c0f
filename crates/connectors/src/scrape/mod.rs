//! `safezone scrape`: the increases of an exporter's counters to a site, each at most once.
//!
//! It keeps no state. Its first scrape is only what the second is compared with, so a restart counts nothing twice, and
//! the site has a gap for the time between.

mod exposition;
mod increases;
mod metrics;
mod target;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use reqwest::Url;
use safezone_net::{Client, ClientArgs};
use tokio::time::{sleep_until, timeout};
use xxhash_rust::xxh3::xxh3_64;

use self::exposition::Labels;
pub use self::exposition::{Page, read};
pub use self::increases::Record;
pub use self::metrics::Metrics;
use crate::api::Answer;
use crate::api::{MAX_NAME_BYTES, MAX_READS, Notice, State, host_name};
use crate::tail::{Batch, Delivery, FAREWELL, deliver, report_gap, retire};

const SCRAPE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_PAGE_BYTES: usize = 512 << 20;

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
    pub every: u32,
    /// A label for each series, such as job=api. Give it once for each
    #[arg(long = "label", value_name = "NAME=VALUE", value_parser = safezone_net::parse_label)]
    pub labels: Vec<(String, String)>,
    /// Let a series keep its own value of `instance` or a --label. By default that is renamed to exported_NAME, as in Prometheus
    #[arg(long)]
    pub honor_labels: bool,
    /// What the site knows this scraper by, across restarts. The default is made of the host's name, the page and the metrics
    #[arg(long)]
    pub name: Option<String>,
    /// On SIGTERM, have the site stop waiting for this scraper. Use it for a server that does not come back, as under an autoscaler.
    /// For a restart, stop it with SIGUSR1
    #[arg(long)]
    pub retire_on_stop: bool,
    /// The certificate of the authority that signed the exporter's
    #[arg(long, value_name = "FILE")]
    pub exporter_ca: Option<PathBuf>,
    /// A file that holds a bearer token for the exporter
    #[arg(long, value_name = "FILE")]
    pub exporter_token_file: Option<PathBuf>,
    #[command(flatten)]
    #[expect(missing_docs, reason = "clap would print it as the command's help")]
    pub site: ClientArgs,
}

fn parse_interval(text: &str) -> anyhow::Result<u32> {
    let every_ms = u32::try_from(humantime::parse_duration(text)?.as_millis()).ok();
    every_ms.filter(|ms| (100..=300_000).contains(ms)).context("it must be from 100ms to 5m")
}

/// Scrapes until SIGTERM or SIGINT, or until the site refuses in a way that asking again cannot mend.
pub async fn run(args: &ScrapeArgs) -> anyhow::Result<()> {
    let shutdown = safezone_net::daemon_shutdown_signal();
    let stop = safezone_net::or_restart_signal(&shutdown);
    let is_leaving = || args.retire_on_stop && shutdown.is_cancelled();
    let mut scraper = Scraper::new(args)?;
    tracing::info!(source = scraper.source, site = scraper.site.url(), "scraping");
    let mut due = Instant::now();
    while stop.run_until_cancelled(sleep_until(due.into())).await.is_some() {
        // The site waits for the interval that a batch states, so a longer one begins with the batch after.
        let stated_ms = scraper.interval_ms;
        tokio::select! {
            done = scraper.step() => done?,
            () = async { stop.cancelled().await; tokio::time::sleep(FAREWELL).await } => match is_leaving() {
                true => break,
                false => return Ok(()),
            },
        }
        due = Instant::now().max(due + Duration::from_millis(stated_ms.min(scraper.interval_ms).into()));
    }
    let farewell = timeout(FAREWELL, scraper.send(State::Stopping, scraper.metrics.last_read(), Vec::new()));
    farewell.await.unwrap_or(Ok(()))?;
    if is_leaving() {
        retire(&scraper.site, &scraper.source, scraper.shipper.as_deref()).await?;
    }
    Ok(())
}

struct Scraper<'a> {
    args: &'a ScrapeArgs,
    exporter: Client,
    exporter_args: ClientArgs,
    site: Client,
    target_labels: Labels,
    metrics: Metrics,
    source: String,
    /// See [`Notice::reads`]. Its batches have it until the site has taken one.
    reads: Option<String>,
    /// See [`Notice::shipper`]. A `--name` means one scraper wherever it runs, so it has none.
    shipper: Option<String>,
    /// `--every`, or the interval that the site asks for if that is shorter.
    interval_ms: u32,
    /// The interval, or the time that the last page took if that is longer.
    every_ms: u32,
    /// Whether the exporter ends its last line, as the format requires, once it has sent a page.
    ends_lines: Option<bool>,
    batch: Batch,
    max_bytes: usize,
    /// What was wrong at the last scrape, which is not logged again.
    complaint: Option<String>,
}

impl<'a> Scraper<'a> {
    fn new(args: &'a ScrapeArgs) -> anyhow::Result<Self> {
        let ScrapeArgs { target, metrics, .. } = args;
        let address = target.host_str().zip(target.port_or_known_default());
        let (host, port) = address.context("write the exporter's page as http://HOST:PORT/metrics")?;
        let own_name = host_name();
        let instance = target::instance(host, port, &own_name);
        let source = args.name.clone().unwrap_or_else(|| {
            let digest = xxh3_64(format!("{target} {}", metrics.join(" ")).as_bytes());
            format!("{own_name} {host}:{port} {digest:x}")
        });
        ensure!(source.len() <= MAX_NAME_BYTES, "give a --name of up to {MAX_NAME_BYTES} bytes");
        let places = target::places(host, port, &own_name);
        let series = places.iter().flat_map(|place| metrics.iter().map(move |metric| (place, metric)));
        let page = (target.path(), target.query());
        let reads =
            Vec::from_iter(series.map(|it| format!("{:x}", xxh3_64(format!("{it:?} {page:?}").as_bytes()))));
        let (token_file, ca) = (args.exporter_token_file.clone(), args.exporter_ca.clone());
        let exporter_args = ClientArgs { token_file, ca, ..ClientArgs::plain(target.join("/")?) };
        Ok(Self {
            args,
            exporter: exporter_args.client().context("cannot call the exporter")?,
            exporter_args,
            site: args.site.client()?,
            target_labels: [("instance".into(), instance)].into_iter().chain(args.labels.clone()).collect(),
            metrics: Metrics::default(),
            source,
            reads: Some(reads[..reads.len().min(MAX_READS)].join(" ")),
            shipper: target::network().filter(|_| args.name.is_none()),
            interval_ms: args.every,
            every_ms: args.every,
            ends_lines: None,
            batch: Batch {
                stream: rand::random(),
                number: 0,
                lines: Vec::new().into(),
                chosen_earlier: None,
            },
            max_bytes: usize::MAX,
            complaint: None,
        })
    }

    async fn step(&mut self) -> anyhow::Result<()> {
        let began = Instant::now();
        let mut page = match self.fetch().await {
            Ok(page) => page,
            Err(error) => {
                self.complain(Some(format!("{error:#}")));
                return self.send(State::Down, self.metrics.last_read(), Vec::new()).await;
            }
        };
        let now = Instant::now();
        self.every_ms = self.interval_ms.max(u32::try_from((now - began).min(SCRAPE_TIMEOUT).as_millis())?);
        let lacking = exposition::lacking(&page, &self.args.metrics);
        let lacking = (!lacking.is_empty()).then(|| format!("the page has no {}", lacking.join(" or ")));
        let unreadable = exposition::unreadable(&page)
            .map(|series| format!("the series {series:?} is negative, infinite or no number"));
        self.complain(unreadable.or(lacking));
        let with_target =
            |(labels, reading)| (target::label(labels, &self.target_labels, self.args.honor_labels), reading);
        page.metrics.values_mut().for_each(|it| *it = it.drain().map(with_target).collect());
        // The site judges a batch by its age, so what has gathered for longer goes in a batch of its own.
        let mut batches = BTreeMap::from([(self.metrics.last_read(), Vec::new())]);
        let is_unsure = self.metrics.update(now, page, |since, record| {
            let lines = batches.entry(since).or_default();
            serde_json::to_writer(&mut *lines, &record).expect("a record is a map with strings for keys");
            lines.push(b'\n');
        });
        let state = if self.metrics.are_all_seen(now) { State::Up } else { State::Down };
        for (since, lines) in batches.into_iter().rev() {
            self.send(state, since, lines).await?;
        }
        if is_unsure {
            report_gap(&self.site, Duration::from_millis(self.every_ms.into())).await?;
        }
        Ok(())
    }

    async fn fetch(&mut self) -> anyhow::Result<Page> {
        let target = &self.args.target;
        let path =
            format!("{}{}", target.path(), target.query().map_or(String::new(), |it| format!("?{it}")));
        self.exporter_args.renew_token(&mut self.exporter);
        let request = self.exporter.get(&path).header("Accept", "text/plain;version=0.0.4");
        let response = request.timeout(SCRAPE_TIMEOUT).send().await?.error_for_status()?;
        let page = safezone_net::read_within(response, MAX_PAGE_BYTES).await?;
        let text = String::from_utf8_lossy(&page);
        // A number that is cut short would pass for a reset, and the next page would count the whole past.
        match (self.ends_lines, text.trim_end_matches([' ', '\t']).ends_with('\n')) {
            _ if text.is_empty() => {}
            (Some(true), false) => bail!("the page is cut short"),
            (Some(false), true) => (self.ends_lines, self.metrics) = (Some(true), Metrics::default()),
            (_, is_ended) => self.ends_lines = Some(is_ended),
        }
        exposition::read(&text, &self.args.metrics)
    }

    async fn send(&mut self, state: State, since: Option<Instant>, lines: Vec<u8>) -> anyhow::Result<()> {
        (self.batch.number, self.batch.lines) = (self.batch.number.wrapping_add(1), lines.into());
        // Each attempt states the age that the batch has by then.
        let path = fmt::from_fn(|f| {
            let age_ms = since.map(|since| u64::try_from(since.elapsed().as_millis()).unwrap_or(u64::MAX));
            let notice = Notice {
                source: self.source.clone(),
                every_ms: self.every_ms,
                state,
                age_ms,
                since_ms: None,
                reads: self.reads.clone(),
                shipper: self.shipper.clone(),
            };
            write!(
                f,
                "/v1/records?weight_field=__weight__&{}",
                serde_urlencoded::to_string(notice).or(Err(fmt::Error))?
            )
        });
        match deliver(&self.site, &path, &self.batch, &mut self.max_bytes).await? {
            Delivery::Done(answers) => {
                self.reads.take_if(|_| !answers.is_empty());
                if let Some(longest_ms) = answers.iter().find_map(|it| it.longest_interval_ms) {
                    let interval_ms = self.args.every.min(longest_ms);
                    let is_wanted = answers.iter().any(|it| it.counts_lines);
                    self.metrics.naming_interval =
                        is_wanted.then(|| Duration::from_millis((longest_ms - interval_ms).into()));
                    if std::mem::replace(&mut self.interval_ms, interval_ms) != interval_ms {
                        tracing::info!(
                            interval_ms,
                            "the rules' shortest window sets how often the page is read"
                        );
                    }
                }
                if let Some(answer) = answers.iter().find(|it| it.rejected + it.late + it.unreadable > 0) {
                    let first = answer.errors.first().map(|problem| &*problem.reason);
                    let Answer { rejected, late, unreadable, .. } = answer;
                    tracing::warn!(
                        rejected,
                        late,
                        unreadable,
                        first,
                        "the site could not use every increase"
                    );
                }
            }
            // Only a clone of this process has its key, and these increases may be among the clone's.
            Delivery::Overtaken => self.batch.stream = rand::random(),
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
