//! The flags that say where pages go, and the checks on them.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use reqwest::{Url, redirect};
use safezone_net::{trusting_also, trusting_the_usual};

use crate::fingerprint::fingerprint;
use crate::links::Links;
use crate::paging::Capacity;
use crate::webhook::Secret;

/// The most pages in a request, for a receiver that takes batches.
const BATCH_MAX: usize = 500;

/// Where pages go. Every coordinator must be given the same.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Pages")]
pub struct NotifyArgs {
    // Paging is off until this or `--webhook` names a receiver, since there is no address to assume. Without it a
    // change reaches only those who poll or stream. That gain was not measured. Give one of the two wherever on-call
    // relies on the fleet. journal/pages.md has the design, and how long a page takes.
    /// An Alertmanager to send alerts to. Give each replica, not a load balancer
    #[arg(long, value_name = "URL")]
    pub alertmanager: Vec<Url>,
    /// A receiver to post each page to
    #[arg(long, value_name = "URL")]
    pub webhook: Vec<Url>,
    // Batches are off by default, since the receiver must read another body. They make a storm's pages arrive many times
    // sooner. Use them wherever thousands of groups can cross at once. journal/delivery.md has the figures.
    /// The same, for a receiver that takes up to 500 pages in a request, as {"pages": [...]}
    #[arg(long, value_name = "URL")]
    pub batch_webhook: Vec<Url>,
    // It is 1 by default, since only its operator knows whether a receiver works on several requests at once. One that takes
    // 0.2 s over a page gets 5 a second for each. Raise it to the receiver's number of workers. See journal/pager-cells.md.
    /// How many requests each webhook can work on at once
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=256))]
    pub webhook_concurrency: u16,
    // Signing is off by default. It lets a receiver tell our pages from forged ones, which is a gain that was not
    // measured. It is off because the receiver must be given the secret too. A webhook beyond loopback is refused
    // without it; turn it on for one on loopback if the machine has other users. No journal entry covers it.
    /// A file with the secret that signs webhooks. Needed for any receiver beyond loopback
    #[arg(long, value_name = "FILE")]
    pub webhook_secret_file: Option<PathBuf>,
    /// Certificates to trust for Alertmanagers and webhooks, besides the machine's and the public authorities. A receiver's own will do. It is read again for each connection
    #[arg(long, value_name = "FILE")]
    pub pages_ca: Option<PathBuf>,
    /// Where people reach the dashboard, for the links in pages. By default it is a standby's URL
    #[arg(long, value_name = "URL")]
    pub external_url: Option<Url>,
    /// Where people reach Alertmanager, for the links that silence an alert. By default it is the first --alertmanager
    #[arg(long, value_name = "URL")]
    pub alertmanager_external_url: Option<Url>,
    /// Tells this fleet's alerts from those of others that share its Alertmanager, as the label
    /// `safezone_fleet`. By default it is a digest of the coordinators' URLs
    #[arg(long, value_name = "NAME", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    pub fleet_name: Option<String>,
    /// How long a site may be missing, beyond its lease, before that is an alert
    #[arg(long, value_name = "DURATION", default_value_t = NotifyArgs::default().site_missing_after)]
    pub site_missing_after: humantime::Duration,
    /// How long a site may go without a record before that is an alert
    #[arg(long, value_name = "DURATION", default_value_t = NotifyArgs::default().input_stopped_after)]
    pub input_stopped_after: humantime::Duration,
}

impl Default for NotifyArgs {
    fn default() -> Self {
        Self {
            alertmanager: Vec::new(),
            webhook: Vec::new(),
            batch_webhook: Vec::new(),
            webhook_concurrency: 1,
            webhook_secret_file: None,
            pages_ca: None,
            external_url: None,
            alertmanager_external_url: None,
            fleet_name: None,
            site_missing_after: Duration::from_secs(5).into(),
            input_stopped_after: Duration::from_secs(30).into(),
        }
    }
}

impl NotifyArgs {
    /// Whether there is anywhere to page.
    pub fn has_receivers(&self) -> bool {
        !self.alertmanager.is_empty() || self.webhooks().next().is_some()
    }

    pub(crate) fn webhooks(&self) -> impl Iterator<Item = &Url> {
        let all = || self.webhook.iter().chain(&self.batch_webhook);
        // One that is given twice is still one receiver.
        all().enumerate().filter(move |(nth, url)| !all().take(*nth).any(|it| it == *url)).map(|it| it.1)
    }

    pub(crate) fn capacity_of(&self, webhook: &Url) -> Capacity {
        Capacity {
            batch: if self.batch_webhook.contains(webhook) { BATCH_MAX } else { 1 },
            concurrency: self.webhook_concurrency.into(),
        }
    }

    /// The value of the label `safezone_fleet`. `fleet` is what [`crate::Source::fleet`] gives.
    pub(crate) fn fleet_label(&self, fleet: &str) -> String {
        self.fleet_name.clone().unwrap_or_else(|| fingerprint(fleet))
    }

    /// The links to these coordinators, unless the flags name another place.
    pub(crate) fn links(&self, coordinators: Vec<String>) -> Links {
        let external =
            self.external_url.as_ref().map(|url| vec![url.as_str().trim_end_matches('/').to_owned()]);
        let alertmanager = self.alertmanager_external_url.as_ref().or(self.alertmanager.first()).cloned();
        Links { coordinators: external.unwrap_or(coordinators), alertmanager }
    }

    /// The secret that signs webhooks, if they need one or have one.
    pub(crate) fn secret(&self) -> anyhow::Result<Option<Secret>> {
        let secret = self.webhook_secret_file.as_deref().map(read_secret).transpose()?;
        ensure!(
            secret.is_some() || self.webhooks().all(is_loopback),
            "a --webhook beyond loopback must be signed: pass --webhook-secret-file"
        );
        Ok(secret)
    }

    /// The client that reaches the destinations.
    pub(crate) fn client(&self) -> anyhow::Result<reqwest::Client> {
        for url in self.alertmanager.iter().chain(self.webhooks()) {
            ensure!(["http", "https"].contains(&url.scheme()), "{url} must begin with http:// or https://");
        }
        ensure!(
            !self.webhook.iter().any(|url| self.batch_webhook.contains(url)),
            "one URL is given both as --webhook and as --batch-webhook: choose one"
        );
        let tls = match &self.pages_ca {
            Some(path) => {
                trusting_also(path).with_context(|| format!("cannot read --pages-ca {}", path.display()))?
            }
            None => trusting_the_usual(),
        };
        // A redirect would turn the POST into a GET, whose success would pass for a delivery.
        let http = reqwest::Client::builder().redirect(redirect::Policy::none()).no_proxy();
        Ok(http.use_preconfigured_tls(tls).build()?)
    }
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
