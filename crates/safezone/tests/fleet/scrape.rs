//! A real Prometheus and a fleet read the same exporters, under a rule file and its import.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::fs;
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::Result;
use axum::http::StatusCode;
use safezone_lab::cluster::{Cluster, Node, Spec, wait_until};
use serde_json::Value;

use crate::harness::{BINARY, safezone};

const PATIENCE: Duration = Duration::from_secs(40);
const CUSTOMERS: [&str; 4] = ["calm", "failing", "slow", "tiny"];

const ALERTS: &str = r#"
groups:
- name: edge
  interval: 500ms
  rules:
  - alert: Errors
    expr: |
      sum by (customer) (rate(requests_total{status=~"5.."}[6s])) / sum by (customer) (rate(requests_total[6s])) > 0.05
      and sum by (customer) (increase(requests_total[6s])) >= 100
    for: 1s
  - alert: Slow
    expr: histogram_quantile(0.9, sum by (customer, le) (rate(request_seconds_bucket[6s]))) > 2
  - alert: Surge
    expr: sum(rate(requests_total{job="edge"}[6s])) > 1000
  - alert: Down
    expr: up == 0
"#;

/// Each customer has 100 requests a second, but `tiny` 2, all of which fail.
struct Exporter {
    read: Instant,
    is_troubled: bool,
    is_down: bool,
    refusals: u32,
    /// For each customer: the requests that were served and that failed, and those that were fast and slow.
    counts: BTreeMap<&'static str, [f64; 4]>,
}

impl Exporter {
    fn count(&mut self) {
        let seconds = std::mem::replace(&mut self.read, Instant::now()).elapsed().as_secs_f64();
        for customer in CUSTOMERS {
            let share = |name| if self.is_troubled && customer == name { 0.5 } else { 0.0 };
            let (rate, failed) = if customer == "tiny" { (2.0, 1.0) } else { (100.0, share("failing")) };
            let rates = [1.0 - failed, failed, 1.0 - share("slow"), share("slow")].map(|it| it * rate);
            let counts = self.counts.entry(customer).or_default();
            counts.iter_mut().zip(rates).for_each(|(count, rate)| *count += rate * seconds);
        }
    }

    fn page(&mut self) -> Result<String, StatusCode> {
        self.count();
        let mut page = String::new();
        for (customer, counts) in &self.counts {
            let [served, failed, fast, slow] = counts.map(f64::floor);
            let series = [
                ("requests_total", ",status=\"200\"", served),
                ("requests_total", ",status=\"502\"", failed),
                ("request_seconds_bucket", ",le=\"1\"", fast),
                ("request_seconds_bucket", ",le=\"5\"", fast + slow),
                ("request_seconds_bucket", ",le=\"+Inf\"", fast + slow),
                ("request_seconds_count", "", fast + slow),
            ];
            // A series appears with its first request.
            for (name, label, value) in series.into_iter().filter(|(.., value)| *value >= 1.0) {
                writeln!(page, "{name}{{customer=\"{customer}\"{label}}} {value}").unwrap();
            }
        }
        self.refusals += u32::from(self.is_down);
        if self.is_down { Err(StatusCode::BAD_GATEWAY) } else { Ok(page) }
    }
}

/// Starts one in the cluster's folder, and gives its URL.
pub fn start_prometheus(cluster: &mut Cluster, config: &str) -> Result<String> {
    fs::write(cluster.dir().join("prometheus.yml"), config)?;
    let address = cluster.free_address()?;
    let mut prometheus = Command::new("prometheus");
    prometheus.args([
        "--config.file=prometheus.yml",
        "--storage.tsdb.path=tsdb",
        &format!("--web.listen-address={address}"),
    ]);
    cluster.group().spawn(prometheus.current_dir(cluster.dir()).stderr(Stdio::null()))?;
    Ok(format!("http://{address}"))
}

struct Rig {
    cluster: Cluster,
    exporters: Vec<(String, Arc<Mutex<Exporter>>)>,
    scrapers: Vec<Child>,
    prometheus: String,
}

impl Rig {
    async fn start() -> Result<Self> {
        let file = tempfile::NamedTempFile::new()?;
        fs::write(&file, ALERTS)?;
        let config = safezone(&["rules", "import", "prometheus", file.path().to_str().unwrap()]);
        assert!(config.contains("# skipped Down: it reads `up` as a gauge"), "{config}");
        let mut cluster = Cluster::start(Spec::new(BINARY, config, 2)).await?;
        let mut exporters = Vec::new();
        for _ in 0..2 {
            // What they counted before anybody read them must not pass for a surge.
            let counts = BTreeMap::from(CUSTOMERS.map(|customer| (customer, [1e6, 0.0, 1e6, 0.0])));
            let exporter =
                Exporter { read: Instant::now(), is_troubled: false, is_down: false, refusals: 0, counts };
            let (exporter, listener) =
                (Arc::new(Mutex::new(exporter)), tokio::net::TcpListener::bind("127.0.0.1:0").await?);
            exporters.push((listener.local_addr()?.to_string(), exporter.clone()));
            let page = axum::routing::get(async move || exporter.lock().unwrap().page());
            tokio::spawn(axum::serve(listener, axum::Router::new().route("/metrics", page)).into_future());
        }
        let targets = Vec::from_iter(exporters.iter().map(|(address, _)| address));
        let job = format!(
            "{{ job_name: edge, scrape_interval: 1s, static_configs: [{{ targets: {targets:?} }}] }}"
        );
        fs::write(cluster.dir().join("alerts.yml"), ALERTS)?;
        let prometheus =
            start_prometheus(&mut cluster, &format!("rule_files: [alerts.yml]\nscrape_configs: [{job}]"))?;
        let mut rig = Self { cluster, exporters, scrapers: Vec::new(), prometheus };
        rig.scrapers = vec![rig.scrape(0)?, rig.scrape(1)?];
        Ok(rig)
    }

    fn scrape(&self, site: usize) -> Result<Child> {
        let mut command = Command::new(BINARY);
        command.args([
            "scrape",
            &format!("http://{}/metrics", self.exporters[site].0),
            "--label",
            "job=edge",
        ]);
        command.args(["--metric", "requests_total", "--metric", "request_seconds", "--url"]);
        self.cluster.group().spawn(command.arg(self.cluster.url(Node::Site(site))).stderr(Stdio::null()))
    }

    fn change(&self, site: usize, change: impl FnOnce(&mut Exporter)) {
        let mut exporter = self.exporters[site].1.lock().unwrap();
        exporter.count();
        change(&mut exporter);
    }

    async fn get(&self, base: &str, path: &str) -> Option<Value> {
        self.cluster.http().get(format!("{base}{path}")).send().await.ok()?.json().await.ok()
    }

    async fn ours(&self, path: &str) -> Option<Value> {
        self.get(self.cluster.url(Node::Coordinator(0)), path).await
    }

    async fn incidents(&self, query: &str) -> Option<Vec<String>> {
        let incidents = self.ours(&format!("/v1/incidents{query}")).await?;
        let incidents = incidents["incidents"].as_array()?.iter();
        Some(incidents.map(|it| series(&it["rule"], &it["group"])).collect())
    }

    /// Waits until just these fire in both.
    async fn until_firing(&self, expected: &[&str]) -> Result<()> {
        let expected = BTreeSet::from_iter(expected.iter().map(|it| it.to_string()));
        let agree = async || {
            let alerts = self.get(&self.prometheus, "/api/v1/alerts").await?;
            let firing = alerts["data"]["alerts"].as_array()?.iter().filter(|it| it["state"] == "firing");
            let theirs =
                BTreeSet::from_iter(firing.map(|it| series(&it["labels"]["alertname"], &it["labels"])));
            let ours = BTreeSet::from_iter(self.incidents("?state=open").await?);
            (ours == expected && theirs == expected).then_some(())
        };
        wait_until(&format!("{expected:?} fire in both"), PATIENCE, agree).await
    }

    async fn until_surge_is(&self, key: &str, expected: &str) -> Result<()> {
        let holds = async || (self.ours("/v1/rules/Surge").await?[key] == expected).then_some(());
        wait_until(&format!("{key} is {expected}"), PATIENCE, holds).await
    }

    /// Waits until a site has taken so many more batches.
    async fn scrapes(&self, site: usize, more: u64) -> Result<()> {
        let position = async || self.ours("/v1/sites").await?["sites"][site]["position"].as_u64();
        let first = wait_until("the site is listed", PATIENCE, position).await?;
        wait_until("it is scraped", PATIENCE, async || (position().await? >= first + more).then_some(()))
            .await
    }
}

fn series(rule: &Value, labels: &Value) -> String {
    format!("{} {}", rule.as_str().unwrap(), labels["customer"].as_str().unwrap_or_default())
}

#[tokio::test(flavor = "multi_thread")]
async fn prometheus_and_the_fleet_fire_for_the_same_series_through_resets_and_restarts() -> Result<()> {
    let mut rig = Rig::start().await?;
    rig.scrapes(0, 3).await?;
    rig.change(0, |exporter| exporter.is_troubled = true);
    rig.until_firing(&["Errors failing", "Slow slow"]).await?;

    rig.change(0, |exporter| exporter.counts.clear());
    rig.scrapers[1].kill()?;
    rig.scrapers[1] = rig.scrape(1)?;
    rig.scrapes(1, 7).await?;
    rig.until_firing(&["Errors failing", "Slow slow"]).await?;

    rig.change(0, |exporter| exporter.is_troubled = false);
    rig.until_firing(&[]).await?;
    let all = rig.incidents("").await.unwrap();
    assert_eq!(all.len(), 2, "each paged once, and nothing else did: {all:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_exporter_or_a_scraper_that_is_down_is_never_calm_and_resolves_no_page() -> Result<()> {
    let mut rig = Rig::start().await?;
    rig.change(0, |exporter| exporter.is_troubled = true);
    rig.until_firing(&["Errors failing", "Slow slow"]).await?;

    rig.change(0, |exporter| exporter.is_down = true);
    rig.until_surge_is("reason_code", "source_down").await?;
    let refusals = || rig.exporters[0].1.lock().unwrap().refusals;
    let enough = refusals() + 15;
    wait_until("it is asked again and again", PATIENCE, async || (refusals() >= enough).then_some(()))
        .await?;
    assert_eq!(rig.incidents("?state=open").await.unwrap().len(), 2);

    rig.change(0, |exporter| (exporter.is_down, exporter.is_troubled) = (false, false));
    rig.until_firing(&[]).await?;
    rig.until_surge_is("status", "SAFE").await?;
    assert_eq!(rig.incidents("").await.unwrap().len(), 2, "the backlog is no surge");

    rig.scrapers[1].kill()?;
    rig.until_surge_is("reason_code", "source_down").await
}

const LOG_AND_SERIES: &str = r#"
window = "10m"
fields = { __name__ = { type = "string", default = "-" }, status.type = "number" }
rule = [
    { name = "lines", value = "count()", above = 1e9 },
    { name = "errors", value = "mean(status >= 500)", above = 0.5 },
    { name = "series", value = "count()", where = "__name__ == 'requests_total'", above = 1e9 },
]
"#;

/// It is once the log's lines have counted, unless the series pass for lines that lack their field.
async fn until_errors_are_safe(cluster: &Cluster) -> Result<Value> {
    let is_safe = async || {
        cluster.get(Node::Coordinator(0), "/v1/rules/errors").await.filter(|it| it["status"] == "SAFE")
    };
    wait_until("the rule of errors is SAFE", PATIENCE, is_safe).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sites_log_and_its_scraped_counters_each_count_for_their_own_rules_also_after_a_restart()
-> Result<()> {
    const SITE: Node = Node::Site(0);
    let mut cluster = Cluster::start(Spec::new(BINARY, LOG_AND_SERIES, 1)).await?;
    let series = "{\"__name__\": \"requests_total\"}\n".repeat(40);
    let batches =
        [("source=log", "{\"status\": 200}\n".repeat(7)), ("source=exporter&metric=requests_total", series)];
    for (source, body) in batches {
        let url = format!("{}/v1/records?{source}&every_ms=300000&from_age_ms=100", cluster.url(SITE));
        cluster.http().post(url).body(body).send().await?.error_for_status()?;
        until_errors_are_safe(&cluster).await?;
    }
    for is_restarted in [false, true] {
        if is_restarted {
            cluster.restart(SITE).await?;
        }
        let counts = async || {
            let sums = cluster
                .http()
                .get(format!("{}/v1/sums", cluster.url(SITE)))
                .send()
                .await
                .ok()?
                .text()
                .await
                .ok()?;
            let of = |rule: &str| {
                sums.lines().find(|it| it.contains(rule))?.rsplit(' ').next()?.parse::<u64>().ok()
            };
            of("rule=\"lines\"").zip(of("rule=\"series\"").filter(|it| *it > 0))
        };
        assert_eq!(wait_until("the series count", PATIENCE, counts).await?, (7, 40));
        until_errors_are_safe(&cluster).await?;
    }
    Ok(())
}
