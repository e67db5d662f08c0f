//! `safezone scrape`: the increases of an exporter's counters to a site, each at most once.
//!
//! It keeps no state. Its first scrape is only what the second is compared with, so a restart counts nothing twice, and
//! the site has a [gap](crate::sources) for the time between.

mod exposition;
mod increases;
#[cfg(test)]
mod tests;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use reqwest::Url;
use safezone_net::{Client, ClientArgs};
use tokio::time::{MissedTickBehavior, interval, timeout};
use xxhash_rust::xxh3::xxh3_64;

use self::exposition::{Labels, Page};
use self::increases::Counters;
use crate::Answer;
use crate::sources::{MAX_NAME_BYTES, Notice, State};
use crate::tail::{Batch, Delivery, deliver};

const SCRAPE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_PAGE_BYTES: usize = 512 << 20;
/// How long it tries to finish its work once it is told to stop.
const FAREWELL: Duration = Duration::from_secs(2);

/// The flags of `safezone scrape`.
#[derive(Clone, Debug, clap::Args)]
pub struct ScrapeArgs {
    /// The exporter's page, such as http://127.0.0.1:9113/metrics
    #[arg(value_name = "EXPORTER_URL")]
    pub target: Url,
    /// A counter, histogram or summary to read. Give it once for each
    #[arg(long = "metric", value_name = "NAME", required = true)]
    pub metrics: Vec<String>,
    /// How often to read the page
    #[arg(long, value_name = "DURATION", default_value = "1s", value_parser = parse_interval)]
    pub every: u32,
    /// A label for each series that lacks it, such as job=api. Give it once for each
    #[arg(long = "label", value_name = "NAME=VALUE", value_parser = crate::parse_label)]
    pub labels: Vec<(String, String)>,
    /// What the site knows this scraper by, across restarts. The default is made of the host's name, the page and the metrics
    #[arg(long)]
    pub name: Option<String>,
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
    let stop = safezone_net::daemon_shutdown_signal();
    let mut scraper = Scraper::new(args)?;
    tracing::info!(source = scraper.notice.source, site = scraper.site.url(), "scraping");
    let mut due = interval(Duration::from_millis(args.every.into()));
    due.set_missed_tick_behavior(MissedTickBehavior::Skip);
    while stop.run_until_cancelled(due.tick()).await.is_some() {
        tokio::select! {
            done = scraper.step() => done?,
            () = async { stop.cancelled().await; tokio::time::sleep(FAREWELL).await } => return Ok(()),
        }
    }
    timeout(FAREWELL, scraper.send(State::Stopping, Vec::new())).await.unwrap_or(Ok(()))
}

struct Scraper<'a> {
    args: &'a ScrapeArgs,
    exporter: Client,
    site: Client,
    target_labels: Labels,
    counters: Counters,
    notice: Notice,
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
        let instance = format!("{host}:{port}");
        let source = args.name.clone().unwrap_or_else(|| {
            let digest = xxh3_64(format!("{target} {}", metrics.join(" ")).as_bytes());
            format!("{} {instance} {digest:x}", rustix::system::uname().nodename().to_string_lossy())
        });
        ensure!(source.len() <= MAX_NAME_BYTES, "give a --name of up to {MAX_NAME_BYTES} bytes");
        let (token_file, ca) = (args.exporter_token_file.clone(), args.exporter_ca.clone());
        let origin = ClientArgs::plain(target.join("/")?);
        Ok(Self {
            args,
            exporter: ClientArgs { token_file, ca, ..origin }.client().context("cannot call the exporter")?,
            site: args.site.client()?,
            target_labels: [("instance".into(), instance)].into_iter().chain(args.labels.clone()).collect(),
            counters: Counters::default(),
            notice: Notice { source, every_ms: args.every, state: State::Up, since_ms: None },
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
        let began_ms = safezone_net::now().unix_ms;
        let Page { readings, lacking } = match self.fetch().await {
            Ok(page) => page,
            Err(error) => {
                self.complain(Some(format!("{error:#}")));
                return self.send(State::Down, Vec::new()).await;
            }
        };
        self.complain((!lacking.is_empty()).then(|| format!("the page has no {}", lacking.join(" or "))));
        let with_target = |(labels, reading)| {
            (self.target_labels.clone().into_iter().chain::<Labels>(labels).collect(), reading)
        };
        let mut lines = Vec::new();
        self.counters.update(Instant::now(), readings.into_iter().map(with_target).collect(), |record| {
            serde_json::to_writer(&mut lines, &record).expect("a record is a map with strings for keys");
            lines.push(b'\n');
        });
        // One metric may have no series yet. With none at all, a name is misspelt or this is another page.
        let state = if lacking.len() < self.args.metrics.len() { State::Up } else { State::Down };
        self.send(state, lines).await?;
        self.notice.since_ms = Some(began_ms);
        Ok(())
    }

    async fn fetch(&self) -> anyhow::Result<Page> {
        let target = &self.args.target;
        let path =
            format!("{}{}", target.path(), target.query().map_or(String::new(), |it| format!("?{it}")));
        let request = self.exporter.get(&path).header("Accept", "text/plain;version=0.0.4");
        let response = request.timeout(SCRAPE_TIMEOUT).send().await?.error_for_status()?;
        let page = safezone_net::read_within(response, MAX_PAGE_BYTES).await?;
        exposition::read(&String::from_utf8_lossy(&page), &self.args.metrics)
    }

    async fn send(&mut self, state: State, lines: Vec<u8>) -> anyhow::Result<()> {
        self.notice.state = state;
        (self.batch.number, self.batch.lines) = (self.batch.number.wrapping_add(1), lines.into());
        let path =
            format!("/v1/records?weight_field=__weight__&{}", serde_urlencoded::to_string(&self.notice)?);
        match deliver(&self.site, &path, &self.batch, &mut self.max_bytes).await? {
            Delivery::Done(answers) => {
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
