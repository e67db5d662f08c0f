//! Fetching an exporter's page as Prometheus does, and the labels that Prometheus would give its series.

use std::collections::HashMap;
use std::io::Read;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use flate2::read::MultiGzDecoder;
use reqwest::{StatusCode, Url};
use safezone_net::{Client, ClientArgs};

use super::ScrapeArgs;
use super::sample::Labels;

pub const TIMEOUT: Duration = Duration::from_secs(10);
const MAX_PAGE_BYTES: usize = 512 << 20;
const MAX_REDIRECTS: usize = 10;
const OPEN_METRICS: &str = "application/openmetrics-text";
const ACCEPT: &str = "application/openmetrics-text;version=1.0.0;escaping=allow-utf-8;q=0.5,\
    application/openmetrics-text;version=0.0.1;q=0.4,text/plain;version=1.0.0;escaping=allow-utf-8;q=0.3,\
    text/plain;version=0.0.4;q=0.2,*/*;q=0.1";

pub struct Exporter<'a> {
    args: &'a ScrapeArgs,
    /// One for each server that a page has come through.
    clients: HashMap<Url, (ClientArgs, Client)>,
}

impl<'a> Exporter<'a> {
    pub fn new(args: &'a ScrapeArgs) -> anyhow::Result<Self> {
        let mut exporter = Self { args, clients: HashMap::new() };
        exporter.client(&args.target).context("cannot call the exporter")?;
        Ok(exporter)
    }

    /// The token goes only to the server that it was given for.
    fn client(&mut self, url: &Url) -> anyhow::Result<&Client> {
        let (server, is_own) = (url.join("/")?, url.origin() == self.args.target.origin());
        if !self.clients.contains_key(&server) {
            let token_file = self.args.exporter_token_file.clone().filter(|_| is_own);
            let ca = self.args.exporter_ca.clone().filter(|_| is_own || url.scheme() == "https");
            let args = ClientArgs { token_file, ca, ..ClientArgs::plain(server.clone()) };
            let is_full = self.clients.len() > MAX_REDIRECTS;
            self.clients.retain(|_, (args, _)| !is_full || args.token_file.is_some());
            self.clients.insert(server.clone(), (args.clone(), args.client()?));
        }
        let (args, client) = self.clients.get_mut(&server).expect("it has just been made");
        args.renew_token(client);
        Ok(client)
    }

    pub async fn fetch(&mut self) -> anyhow::Result<String> {
        let (mut url, began) = (self.args.target.clone(), Instant::now());
        for _ in 0..=MAX_REDIRECTS {
            let path = format!("{}{}", url.path(), url.query().map_or(String::new(), |it| format!("?{it}")));
            let request = self.client(&url)?.get(&path).timeout(TIMEOUT.saturating_sub(began.elapsed()));
            let request = request.header("Accept", ACCEPT).header("Accept-Encoding", "gzip");
            let response =
                request.header("X-Prometheus-Scrape-Timeout-Seconds", TIMEOUT.as_secs()).send().await?;
            let header =
                |name| response.headers().get(name).and_then(|it| it.to_str().ok()).unwrap_or_default();
            if response.status().is_redirection() && !header("Location").is_empty() {
                url = url.join(header("Location")).context("the exporter redirects to a bad address")?;
                continue;
            }
            ensure!(response.status() == StatusCode::OK, "the exporter answers {}", response.status());
            let is_gzip = header("Content-Encoding").eq_ignore_ascii_case("gzip");
            let has_an_end = header("Content-Type").starts_with(OPEN_METRICS);
            let mut page = safezone_net::read_within(response, MAX_PAGE_BYTES).await?;
            if is_gzip {
                let packed = std::mem::take(&mut page);
                let text =
                    MultiGzDecoder::new(&packed[..]).take(MAX_PAGE_BYTES as u64 + 1).read_to_end(&mut page);
                ensure!(
                    text.context("bad gzip")? <= MAX_PAGE_BYTES,
                    "the page is over {MAX_PAGE_BYTES} bytes"
                );
            }
            ensure!(!has_an_end || page.trim_ascii_end().ends_with(b"# EOF"), "the page is cut short");
            return Ok(String::from_utf8_lossy(&page).into_owned() + if has_an_end { "\n" } else { "" });
        }
        bail!("the exporter redirects more than {MAX_REDIRECTS} times")
    }
}

/// An exporter's `instance`. Every host has the same loopback address, so there the host's name stands for it.
pub fn instance(host: &str, port: u16, own_name: &str) -> String {
    let address = host.trim_matches(['[', ']']).parse::<IpAddr>();
    let is_own = host == "localhost" || address.is_ok_and(|it| it.is_loopback() || it.is_unspecified());
    format!("{}:{port}", if is_own { own_name } else { host })
}

/// Adds the target's labels to a series'. One that it has already gets `exported_` in front, unless it is honoured.
pub fn label(mut series: Labels, target: &Labels, honours_series: bool) -> Labels {
    for (name, value) in target {
        if honours_series && series.contains_key(name) {
            continue;
        }
        if let Some(own) = series.insert(name.clone(), value.clone()) {
            let mut exported = format!("exported_{name}");
            while series.contains_key(&exported) || target.contains_key(&exported) {
                exported.insert_str(0, "exported_");
            }
            series.insert(exported, own);
        }
    }
    series
}
