//! Pages for as long as this coordinator leads.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::join_all;
use prometheus_client::registry::Registry;
use reqwest::{Certificate, Url, redirect};
use safezone_net::now;
use safezone_protocol::coordinator::STEP_MS;
use safezone_protocol::{Epoch, Term};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::destination::{Destination, Metrics};
use crate::fence::Fence;
use crate::webhook::{Secret, Webhook, fingerprint};
use crate::{Ledger, Source, alertmanager};

const STEP: Duration = Duration::from_millis(STEP_MS);
const STORE_RETRY: Duration = Duration::from_millis(50);

/// A spell without a leader that is longer than any failover, and in which the store may have been put back.
const OUTAGE: Duration = Duration::from_secs(2);

/// Where pages go. Every coordinator must be given the same.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Pages")]
pub struct NotifyArgs {
    /// An Alertmanager to send alerts to. Give each replica, not a load balancer
    #[arg(long, value_name = "URL")]
    pub alertmanager: Vec<Url>,
    /// A receiver to post each page to
    #[arg(long, value_name = "URL")]
    pub webhook: Vec<Url>,
    /// A file with the secret that signs webhooks. Needed for any receiver beyond loopback
    #[arg(long, value_name = "FILE")]
    pub webhook_secret_file: Option<PathBuf>,
    /// An authority to trust for Alertmanagers and webhooks, besides the public ones
    #[arg(long, value_name = "FILE")]
    pub pages_ca: Option<PathBuf>,
}

/// Sends pages. Each destination has a loop of its own, so a dead one holds up no other.
pub struct Notifier {
    alertmanagers: Vec<Destination>,
    webhooks: Vec<Webhook>,
    url: String,
}

impl Notifier {
    /// A notifier whose pages link to the coordinator at `url`.
    pub fn new(args: &NotifyArgs, url: &str, registry: &mut Registry) -> anyhow::Result<Self> {
        for url in args.alertmanager.iter().chain(&args.webhook) {
            ensure!(["http", "https"].contains(&url.scheme()), "{url} must begin with http:// or https://");
        }
        let secret = args.webhook_secret_file.as_deref().map(read_secret).transpose()?;
        ensure!(
            secret.is_some() || args.webhook.iter().all(is_loopback),
            "a --webhook beyond loopback must be signed: pass --webhook-secret-file"
        );
        let (http, metrics) = (client(args)?, Metrics::register(registry));
        let alertmanager = |url: &Url| {
            let mut url = url.clone();
            url.set_path(&format!("{}/api/v2/alerts", url.path().trim_end_matches('/')));
            Destination::new("alertmanager", url, &http, &metrics)
        };
        let webhook = |url: &Url| Webhook {
            receiver: fingerprint(url.as_str()),
            destination: Destination::new("webhook", url.clone(), &http, &metrics),
            secret: secret.clone(),
        };
        Ok(Self {
            alertmanagers: args.alertmanager.iter().map(alertmanager).collect(),
            webhooks: args.webhook.iter().map(webhook).collect(),
            url: url.trim_end_matches('/').to_owned(),
        })
    }

    /// Runs until it is dropped, or returns at once if there is nowhere to page.
    pub async fn run(self, source: Arc<impl Source>) {
        if self.alertmanagers.is_empty() && self.webhooks.is_empty() {
            return;
        }
        let mut last_led: Option<Instant> = None;
        loop {
            let Some(term) = source.leading() else {
                if source.is_following() {
                    last_led = Some(Instant::now());
                }
                sleep(STEP).await;
                continue;
            };
            let after_outage = last_led.is_none_or(|at| at.elapsed() > OUTAGE);
            let fence = Fence::new(source.clone(), term);
            tokio::select! {
                biased;
                () = async { while source.leading() == Some(term) { sleep(STEP).await } } => {}
                () = self.lead(&*source, term, after_outage, &fence) => {}
            }
            last_led = Some(Instant::now());
            self.webhooks.iter().for_each(|webhook| _ = webhook.destination.undelivered.set(0));
        }
    }

    async fn lead(&self, source: &impl Source, term: Term, after_outage: bool, fence: &Fence) {
        let mut loaded = load(source).await;
        if after_outage {
            loaded.doubt_before(Epoch::start_of(term));
        }
        catch_up(&mut loaded, source);
        loaded.set_receivers(self.webhooks.iter().map(|webhook| webhook.receiver.as_str()));
        let (ledger, saved) = (watch::Sender::new(loaded), watch::Sender::new(Ledger::default()));
        let inform = |to| alertmanager::keep_informed(to, ledger.subscribe(), &self.url, fence);
        tokio::join!(
            keep_following(&ledger, source),
            keep_saving(ledger.subscribe(), &saved, source, term),
            join_all(self.alertmanagers.iter().map(inform)),
            join_all(self.webhooks.iter().map(|to| to.keep_delivering(
                &ledger,
                saved.subscribe(),
                &self.url,
                fence
            ))),
        );
    }
}

fn catch_up(ledger: &mut Ledger, source: &impl Source) -> bool {
    ledger.catch_up(now().unix_ms, &source.news(ledger.epoch()), |change| source.explain(change))
}

async fn keep_following(ledger: &watch::Sender<Ledger>, source: &impl Source) {
    loop {
        sleep(STEP).await;
        ledger.send_if_modified(|ledger| catch_up(ledger, source));
    }
}

async fn load(source: &impl Source) -> Ledger {
    loop {
        match source.load().await {
            Ok(None) => return Ledger::default(),
            Ok(Some(bytes)) => {
                return serde_json::from_slice(&bytes).unwrap_or_else(|error| {
                    tracing::error!(%error, "cannot read the saved alerts; rebuilding them from the history");
                    Ledger::default()
                });
            }
            Err(error) => tracing::debug!(%error, "cannot load the alerts yet"),
        }
        sleep(STORE_RETRY).await;
    }
}

async fn keep_saving(
    mut ledger: watch::Receiver<Ledger>,
    saved: &watch::Sender<Ledger>,
    source: &impl Source,
    term: Term,
) {
    ledger.mark_changed();
    while ledger.changed().await.is_ok() {
        let snapshot = ledger.borrow_and_update().clone();
        let bytes = serde_json::to_vec(&snapshot).expect("a ledger is plain data");
        while let Err(error) = source.save(term, bytes.clone()).await {
            tracing::debug!(%error, "cannot save the alerts yet");
            sleep(STORE_RETRY).await;
        }
        saved.send_replace(snapshot);
    }
}

fn client(args: &NotifyArgs) -> anyhow::Result<reqwest::Client> {
    // A redirect would turn the POST into a GET, whose success would pass for a delivery.
    let mut http = reqwest::Client::builder().redirect(redirect::Policy::none()).no_proxy();
    if let Some(path) = &args.pages_ca {
        let pem =
            std::fs::read(path).with_context(|| format!("cannot read --pages-ca {}", path.display()))?;
        http = http.add_root_certificate(Certificate::from_pem(&pem)?);
    }
    Ok(http.build()?)
}

fn read_secret(path: &Path) -> anyhow::Result<Secret> {
    let secret =
        std::fs::read_to_string(path).map_err(anyhow::Error::from).and_then(|text| Secret::parse(&text));
    secret.with_context(|| format!("cannot use --webhook-secret-file {}", path.display()))
}

fn is_loopback(url: &Url) -> bool {
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    host == "localhost" || host.parse().is_ok_and(|ip: std::net::IpAddr| ip.is_loopback())
}
