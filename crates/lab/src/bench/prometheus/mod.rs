//! A real Prometheus beside the product. It scrapes the same sites' sums, and evaluates the same rules.
//!
//! `journal/prometheus-rival.md` explains its settings.

mod comparison;
mod pager;
mod promql;

use std::collections::BTreeMap;
use std::fs;
use std::net::{SocketAddr, TcpListener};
use std::ops::Range;
use std::process::{Child, Command};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, ensure};
use safezone_protocol::AlertId;
use safezone_rules::RuleSet;
use serde_json::{Value, json};
use tokio::task::JoinSet;

pub use self::comparison::{Comparison, Side};
use self::pager::Told;
use super::meter::{Meter, Reading, Spent};
use super::sockets::Sockets;
use crate::background::Background;
use crate::cluster::{Cluster, Node, Role, Spec, wait_until};
use crate::{clock, lock};

/// It is metered as the one coordinator of a fleet of its own.
const NODE: Node = Node::Coordinator(0);
const METER_PAUSE: Duration = Duration::from_secs(3);
const PATIENCE: Duration = Duration::from_secs(120);
/// Go collects garbage when the heap has grown by this many percent. This trades memory for processor time.
const GOGC: &str = "400";
/// Go's default. With millions of series, memory is what runs out.
const KEYED_GOGC: &str = "100";

/// Values are compared for the rules without groups, and for the ten largest customers.
const SAMPLED_GROUPS: &str = r#"customer=~"|customer-.""#;

/// A running Prometheus.
pub struct Prometheus {
    child: Child,
    url: String,
    /// How often each site is to be scraped.
    scrapes_per_s: f64,
    http: reqwest::Client,
    told: Arc<Mutex<Vec<Told>>>,
    readings: Arc<Mutex<Vec<Reading>>>,
    tasks: JoinSet<anyhow::Result<()>>,
    threads: Background,
}

/// What Prometheus did in a run.
pub struct Observed {
    told: Vec<Told>,
    readings: Vec<Reading>,
    /// The values of each rule and of its sampled groups, with the Unix ms of their evaluation.
    values: BTreeMap<AlertId, Vec<(u64, f64)>>,
    /// The scrapes that it completed, over those that were due at one site.
    scrapes: f64,
}

/// Fails unless Prometheus can do the same job as this cluster.
pub fn ensure_comparable(spec: &Spec, rules: &RuleSet) -> anyhow::Result<()> {
    ensure!(
        spec.round_trips.is_empty(),
        "delays and partitions would not reach Prometheus; run without them"
    );
    promql::rule_file(rules).map(drop)
}

impl Prometheus {
    /// Starts it in the cluster's directory, and waits until it has scraped every site.
    pub async fn start(cluster: &mut Cluster, rules: &RuleSet) -> anyhow::Result<Self> {
        let (address, pager) = (cluster.free_address()?, TcpListener::bind(cluster.free_address()?)?);
        let site = |url: &String| url.trim_start_matches("http://").parse::<SocketAddr>();
        let sites = cluster.urls(Role::Site).iter().map(site).collect::<Result<Vec<_>, _>>()?;
        let dir = cluster.dir().join("prometheus");
        fs::create_dir_all(&dir).with_context(|| format!("cannot make {}", dir.display()))?;
        // JSON is YAML.
        fs::write(dir.join("rules.yml"), format!("{:#}", promql::rule_file(rules)?))?;
        fs::write(dir.join("prometheus.yml"), format!("{:#}", config(rules, &sites, pager.local_addr()?)))?;
        let log = fs::File::create(dir.with_extension("log"))?;
        let mut prometheus = Self {
            child: cluster.group().spawn(command(address, rules).current_dir(&dir).stderr(log))?,
            url: format!("http://{address}"),
            scrapes_per_s: jobs(rules).values().map(|job| 1000.0 / job.interval_ms as f64).sum(),
            http: cluster.http().clone(),
            told: Arc::default(),
            readings: Arc::default(),
            tasks: JoinSet::new(),
            // One for the pager, which the meter must not hold up.
            threads: Background::new("prometheus", 2)?,
        };
        let Self { child, told, readings, tasks, threads, .. } = &mut prometheus;
        tasks.spawn_on(pager::serve(pager, Arc::clone(told)), threads.handle());
        let ports = sites.iter().map(SocketAddr::port).collect();
        tasks.spawn_on(meter(child.id(), ports, Arc::clone(readings)), threads.handle());

        let what = format!("Prometheus has scraped every site; see {}.log", dir.display());
        wait_until(&what, PATIENCE, async || {
            let scraped = prometheus
                .number("count(max by (instance) (max_over_time(up[5m])) > 0)", clock::unix_ms())
                .await
                .ok()?;
            (scraped as usize == sites.len()).then_some(())
        })
        .await?;
        Ok(prometheus)
    }

    /// Asks what it did in a stretch that has just ended, and stops it.
    pub async fn finish(mut self, ms: Range<u64>) -> anyhow::Result<Observed> {
        if let Some(ended) = self.tasks.try_join_next() {
            ended??;
        }
        let is_metered = async || (lock(&self.readings).last()?.at_ms >= ms.end).then_some(());
        wait_until("Prometheus has been metered to the end", PATIENCE, is_metered).await?;
        let span = format!("[{}ms]", ms.end - ms.start);
        let scrapes = self.number(&format!("sum(sum_over_time(up{span}))"), ms.end).await?;
        let scrapes = scrapes / self.scrapes_per_s / super::cost::seconds(&ms);
        let series = self.query(&format!("{}{{{SAMPLED_GROUPS}}}{span}", promql::VALUE), ms.end).await?;
        let values = series.as_array().into_iter().flatten().filter_map(|series| {
            let samples = series["values"].as_array()?.iter().filter_map(sample).collect();
            Some((pager::alert_id(serde_json::from_value(series["metric"].clone()).ok()?)?, samples))
        });
        let (told, readings) = (lock(&self.told).clone(), lock(&self.readings).clone());
        Ok(Observed { told, readings, values: values.collect(), scrapes })
    }

    async fn number(&self, query: &str, at_ms: u64) -> anyhow::Result<f64> {
        let result = self.query(query, at_ms).await?;
        Ok(sample(&result[0]["value"]).with_context(|| format!("Prometheus has no {query}"))?.1)
    }

    async fn query(&self, query: &str, at_ms: u64) -> anyhow::Result<Value> {
        let time = (at_ms as f64 / 1000.0).to_string();
        let request = self.http.get(format!("{}/api/v1/query", self.url)).timeout(PATIENCE);
        let answer = request.query(&[("query", query), ("time", &time)]).send().await;
        let answer = answer.and_then(reqwest::Response::error_for_status);
        let mut answer: Value =
            answer.with_context(|| format!("cannot ask Prometheus for {query}"))?.json().await?;
        Ok(answer["data"]["result"].take())
    }
}

impl Drop for Prometheus {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// One scrape of every site.
struct Job {
    interval_ms: u64,
    /// The labels that decide a series' shard, if it is of a keyed rule.
    keys: Option<Vec<String>>,
}

/// The scrapes, by their paths. Each keyed rule has one of its own, and the others share one.
fn jobs(rules: &RuleSet) -> BTreeMap<String, Job> {
    let job = |rule: &safezone_rules::Rule| {
        let path = if rule.is_keyed() { format!("/v1/sums/{}", rule.name) } else { "/v1/sums".into() };
        let keys = rule.is_keyed().then(|| rule.by_names.clone());
        (path, Job { interval_ms: promql::interval_ms(rule, rules.lease_ms()), keys })
    };
    rules.rules().iter().map(job).collect()
}

fn config(rules: &RuleSet, sites: &[SocketAddr], pager: SocketAddr) -> Value {
    let job = |(path, Job { interval_ms, keys }): (String, Job)| {
        // Prometheus relabels a series only when it first meets it.
        let shard = |keys| json!({ "action": "hashmod", "source_labels": keys, "modulus": promql::SHARDS, "target_label": promql::SHARD });
        let interval = format!("{interval_ms}ms");
        json!({
            "job_name": path,
            "metrics_path": path,
            "scrape_interval": interval,
            "scrape_timeout": interval,
            "static_configs": [{ "targets": sites }],
            "metric_relabel_configs": keys.into_iter().map(shard).collect::<Vec<_>>(),
        })
    };
    json!({
        "global": { "evaluation_interval": "1s" },
        "rule_files": ["rules.yml"],
        "alerting": { "alertmanagers": [{ "static_configs": [{ "targets": [pager] }] }] },
        "scrape_configs": jobs(rules).into_iter().map(job).collect::<Vec<_>>(),
    })
}

fn command(address: SocketAddr, rules: &RuleSet) -> Command {
    let mut command = Command::new("prometheus");
    command.env("GOGC", if rules.rules().iter().any(|rule| rule.is_keyed()) { KEYED_GOGC } else { GOGC });
    command.args(["--config.file=prometheus.yml", "--storage.tsdb.path=data"]);
    command.arg(format!("--web.listen-address={address}")).arg("--no-storage.tsdb.wal-compression");
    // A silent site counts for as long as it does in the product, and no group waits for another.
    // A scrape that takes seconds is stamped with its start, so rare ones need longer.
    let rarest_ms =
        rules.rules().iter().map(|rule| promql::interval_ms(rule, rules.lease_ms())).max().unwrap_or(0);
    command.arg(format!("--query.lookback-delta={}ms", rules.lease_ms().max(2 * rarest_ms)));
    command.arg(format!("--query.max-concurrency={}", rules.rules().len() * promql::SHARDS + 1));
    command
}

/// Reads `[seconds, "value"]`.
fn sample(pair: &Value) -> Option<(u64, f64)> {
    Some(((pair[0].as_f64()? * 1000.0) as u64, pair[1].as_str()?.parse().ok()?))
}

async fn meter(pid: u32, ports: Vec<u16>, readings: Arc<Mutex<Vec<Reading>>>) -> anyhow::Result<()> {
    let (mut meter, mut sockets) = (Meter::default(), Sockets::default());
    loop {
        let mut fresh = meter.processes(&[(NODE, pid)]);
        let scraped =
            sockets.read(&ports).remove(&pid).map(|(packets, bytes)| Spent::Kernel { packets, bytes });
        fresh.extend(scraped.map(|spent| Reading { at_ms: clock::unix_ms(), node: NODE, spent }));
        lock(&readings).extend(fresh);
        tokio::time::sleep(METER_PAUSE).await;
    }
}
