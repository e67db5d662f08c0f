//! What a query that reads a full log takes, and what a stream of them does to the site. Run them as those of [`super::measure`].

use std::collections::BTreeMap;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use safezone_lab::cluster::{Cluster, Node, Spec};
use serde_json::{Value, json};
use tokio::time::sleep;

use super::oracle::FIELDS;
use super::{post, until_missing};

/// So many different records are sent again and again.
const DRAWN_RECORDS: usize = 3_000_000;

/// Each rule fires for 3 s after one record with its status.
const PROBED_STATUSES: std::ops::Range<u32> = 580..596;

/// A site's input. A few customers have most of the records, but `evenly` of them are spread over all alike.
struct Shape {
    records: usize,
    batch: usize,
    customers: u32,
    evenly: f64,
    name: fn(u32) -> String,
}

const SHORT: fn(u32) -> String = |nth| format!("customer-{nth}");
const LONG: fn(u32) -> String =
    |nth| format!("{:032x}", u128::from(nth).wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835));
const MILLION: Shape =
    Shape { records: 90_000_000, batch: 1500, customers: 1_250_000, evenly: 0.5, name: SHORT };

struct Loaded {
    cluster: Cluster,
    bodies: Vec<String>,
    /// Each customer's `kib`.
    totals: BTreeMap<String, u64>,
}

impl Shape {
    #[expect(clippy::cast_possible_truncation, reason = "a rank is rounded down")]
    async fn load(&self) -> Result<Loaded> {
        let rule = |status| {
            format!(
                "{{ name = 'probe-{status}', value = 'sum(status == {status})', window = '3s', above = 0.5 }}"
            )
        };
        let config = format!("rule = [{}]\n{FIELDS}", Vec::from_iter(PROBED_STATUSES.map(rule)).join(", "));
        let cluster = Cluster::start(Spec::new(std::env::var("SAFEZONE")?, config, 1)).await?;
        let (mut rng, drawn) = (StdRng::from_os_rng(), self.records.min(DRAWN_RECORDS));
        let mut totals = vec![0; self.customers as usize + 1];
        let mut line = |_| {
            let rank = f64::from(self.customers).powf(rng.random()) as u32;
            let customer =
                if rng.random_bool(self.evenly) { rng.random_range(1..=self.customers) } else { rank };
            let (name, kib, ms) = ((self.name)(customer), rng.random_range(1..200), rng.random_range(0..300));
            totals[customer as usize] += kib * (self.records / drawn) as u64;
            format!(
                "{{\"customer\":\"{name}\",\"origin\":\"east\",\"status\":200,\"ms\":{ms},\"kib\":{kib}}}\n"
            )
        };
        let bodies = Vec::from_iter(
            (0..drawn / self.batch).map(|_| String::from_iter((0..self.batch).map(&mut line))),
        );
        let posts = bodies.iter().cycle().take(self.records / self.batch).map(|body| ingest(&cluster, body));
        stream::iter(posts).buffer_unordered(16).try_collect::<()>().await?;
        until_missing(&cluster, &[]).await?;
        let totals = (0..).zip(totals).filter(|(_, kib)| *kib > 0).map(|(nth, kib)| ((self.name)(nth), kib));
        Ok(Loaded { cluster, bodies, totals: totals.collect() })
    }
}

async fn ingest(cluster: &Cluster, body: &str) -> Result<()> {
    let request = cluster.http().post(format!("{}/v1/records", cluster.url(Node::Site(0))));
    Ok(request.body(body.to_owned()).send().await?.error_for_status().map(drop)?)
}

fn confine_the_site_to(cluster: &Cluster, cores: &str) -> Result<()> {
    let pid = cluster[Node::Site(0)].entry.pid.to_string();
    ensure!(Command::new("taskset").args(["-a", "-p", "-c", cores, &pid]).output()?.status.success());
    Ok(())
}

impl Loaded {
    /// The seconds that one call takes, and a mark unless its rows are the true ones.
    async fn time(&self, is_by_command: bool, customer: Option<&str>) -> Result<String> {
        let (filter, began) = (customer.map(|name| format!("customer == '{name}'")), Instant::now());
        let answer: Value = if is_by_command {
            let mut command = Command::new(std::env::var("SAFEZONE")?);
            command.args(["query", "sum(kib)", "--by", "customer", "--json", "--url"]);
            command
                .arg(self.cluster.url(Node::Coordinator(0)))
                .args(filter.map(|it| format!("--where={it}")));
            serde_json::from_slice(&command.output()?.stdout).unwrap_or_default()
        } else {
            let body = json!({"value": "sum(kib)", "by": ["customer"], "where": filter});
            post(&self.cluster, 0, "/v1/query", &body).await?.json().await?
        };
        let took = began.elapsed().as_secs_f64();
        let mut best =
            Vec::from_iter(self.totals.iter().filter(|it| customer.is_none_or(|name| name == it.0)));
        best.sort_by_key(|(name, kib)| (std::cmp::Reverse(**kib), *name));
        let row = |row: &Value| (row["values"]["customer"].clone(), row["value"].as_f64());
        let is_true = answer["rows"].as_array().is_some_and(|rows| {
            rows.iter().map(row).eq(best.iter().take(10).map(|(name, kib)| (json!(name), Some(**kib as f64))))
        });
        Ok(format!(
            "{took:.2}{}",
            if is_true && answer["proved"] == true { "" } else { " (NOT THE TRUE ROWS)" }
        ))
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement"]
async fn the_top_of_a_log() -> Result<()> {
    let shapes = [
        Shape { records: 30_000, customers: 5000, ..MILLION },
        Shape { batch: 5000, customers: 3000, evenly: 0.0, ..MILLION },
        Shape { records: 30_000_000, batch: 400, customers: 3_000_000, evenly: 0.3, name: LONG },
        MILLION,
    ];
    for shape in shapes {
        let site = shape.load().await?;
        let one = site.time(false, Some(&(shape.name)(7))).await?;
        let (api, command) = (site.time(false, None).await?, site.time(true, None).await?);
        confine_the_site_to(&site.cluster, "0-3")?;
        let (records, customers, confined) =
            (shape.records, site.totals.len(), site.time(false, None).await?);
        println!(
            "{records} records of {customers}: API {api}, command {command}, four cores {confined}, one customer {one}"
        );
    }
    Ok(())
}

/// The site has four cores and a full window, and takes 150,000 records a second. A token's budget allows scans without a pause
/// for 20 s, so this is as heavy as any number of tokens can make it.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement"]
async fn acknowledgements_and_alerts_under_a_stream_of_scans() -> Result<()> {
    let Loaded { cluster, bodies, .. } = &MILLION.load().await?;
    confine_the_site_to(cluster, "0-3")?;
    for askers in [0, 3] {
        let end = Instant::now() + Duration::from_secs(18);
        let acknowledge = async |(nth, body): (u32, &String)| {
            sleep(nth * Duration::from_millis(10)).await;
            let began = Instant::now();
            ingest(cluster, body).await.map(|()| began.elapsed())
        };
        let (acks, alerts, scans) = futures::try_join!(
            try_join_all((0..1800).zip(bodies).map(acknowledge)),
            try_join_all(PROBED_STATUSES.map(|status| time_alerts(cluster, status, end))),
            try_join_all((0..askers).map(|_| time_scans(cluster, end))),
        )?;
        let [acks, alerts, scans] = [acks, alerts.concat(), scans.concat()].map(spread);
        println!("{askers} askers: acknowledgements {acks}; alerts {alerts}; queries {scans}");
    }
    Ok(())
}

/// From sending a record until its rule is served as FIRING.
async fn time_alerts(cluster: &Cluster, status: u32, end: Instant) -> Result<Vec<Duration>> {
    let until = async |wanted: &str| {
        let path = format!("/v1/rules/probe-{status}");
        while cluster.get(Node::Coordinator(0), &path).await.is_none_or(|it| it["status"] != wanted) {
            sleep(Duration::from_millis(10)).await;
        }
    };
    let mut delays = Vec::new();
    while Instant::now() < end {
        until("SAFE").await;
        sleep(Duration::from_millis(rand::random_range(0..1000))).await;
        let began = Instant::now();
        ingest(cluster, &json!({"origin": "east", "status": status, "kib": 1}).to_string()).await?;
        tokio::time::timeout(Duration::from_secs(10), until("FIRING")).await?;
        delays.push(began.elapsed());
    }
    Ok(delays)
}

async fn time_scans(cluster: &Cluster, end: Instant) -> Result<Vec<Duration>> {
    let (body, mut times) = (json!({"value": "sum(kib)", "by": ["customer"], "top": 1000}), Vec::new());
    while Instant::now() < end {
        let began = Instant::now();
        match post(cluster, 0, "/v1/query", &body).await?.status().is_success() {
            true => times.push(began.elapsed()),
            false => sleep(Duration::from_millis(100)).await,
        }
    }
    Ok(times)
}

fn spread(mut times: Vec<Duration>) -> String {
    times.sort();
    let at = |percent: usize| {
        times.get(times.len().saturating_sub(1) * percent / 100).copied().unwrap_or_default()
    };
    format!("{}: median {:.1?}, p99 {:.1?}, worst {:.1?}", times.len(), at(50), at(99), at(100))
}
