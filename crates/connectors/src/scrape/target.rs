//! Fetching an exporter's page as Prometheus does, and the labels that Prometheus would give its series.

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

pub struct Exporter {
    target: Url,
    args: ClientArgs,
    client: Client,
}

impl Exporter {
    pub fn new(
        ScrapeArgs { target, exporter_token_file, exporter_ca, .. }: &ScrapeArgs,
    ) -> anyhow::Result<Self> {
        let (token_file, ca) = (exporter_token_file.clone(), exporter_ca.clone());
        let args = ClientArgs { token_file, ca, ..ClientArgs::plain(target.join("/")?) };
        Ok(Self { target: target.clone(), client: args.client().context("cannot call the exporter")?, args })
    }

    /// It follows redirects itself, since `reqwest` would show the token to another server that redirects within itself.
    pub async fn fetch(&mut self) -> anyhow::Result<String> {
        self.args.renew_token(&mut self.client);
        let (mut url, began) = (self.target.clone(), Instant::now());
        for _ in 0..=MAX_REDIRECTS {
            let path = format!("{}{}", url.path(), url.query().map_or(String::new(), |it| format!("?{it}")));
            let other = self.client.at_advertised(url.join("/")?.as_str(), None)?;
            let client = if url.origin() == self.target.origin() { &self.client } else { &other };
            let request = client.get(&path).timeout(TIMEOUT.saturating_sub(began.elapsed()));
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
