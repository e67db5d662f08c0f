//! How soon a webhook has every page of a storm, on real processes with a store near or far.

use std::collections::HashMap;
use std::fmt;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::ensure;
use axum::{Json, Router};
use serde::Serialize;
use serde_json::Value;
use tokio::net::TcpListener;

use crate::cluster::{Cluster, Node, Spec, wait_until};
use crate::{clock, lock};

const CONFIG: &str = "[fields]
status = { type = 'number' }
customer = { type = 'string' }
[[rule]]
name = 'errors'
value = 'mean(status >= 500)'
by = ['customer']
above = 0.05
";

const SITES: usize = 4;
const PATIENCE: Duration = Duration::from_secs(300);

/// The flags of `safezone-lab bench-pages`.
#[derive(Clone, Debug, clap::Args)]
pub struct PagesPlan {
    /// How many customers fail together
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..=10_000))]
    pub pages: u32,
    /// The round trip between any two of the three coordinators, each with its member of etcd
    #[arg(long, value_parser = humantime::parse_duration, default_value = "0ms")]
    pub coordinators_apart: Duration,
    /// How long the receiver takes over each page
    #[arg(long, value_parser = humantime::parse_duration, default_value = "0ms")]
    pub receiver_takes: Duration,
}

/// The figures of one storm. Times run from when its records were sent.
#[derive(Clone, Debug, Serialize)]
#[expect(missing_docs, reason = "the names say it, and `Display` says it again")]
pub struct PagesReport {
    pub pages: u32,
    pub first_page_ms: u64,
    pub last_page_ms: u64,
}

/// Runs a plan with this `safezone` program. Fails unless each customer is paged exactly once.
pub async fn run_pages(binary: PathBuf, plan: &PagesPlan) -> anyhow::Result<PagesReport> {
    let arrivals = Arc::new(Mutex::new(Vec::new()));
    let (listener, noted, takes) =
        (TcpListener::bind("127.0.0.1:0").await?, arrivals.clone(), plan.receiver_takes);
    let webhook = format!("http://{}", listener.local_addr()?);
    let receive = async move |Json(page): Json<Value>| {
        if page["alert"]["kind"] == "crossing" {
            lock(&noted).push((page["alert"]["labels"]["customer"].to_string(), clock::unix_ms()));
        }
        if !takes.is_zero() {
            tokio::time::sleep(takes).await;
        }
    };
    tokio::spawn(axum::serve(listener, Router::new().fallback(receive)).into_future());
    let cluster = Cluster::start(Spec {
        coordinators: 3,
        round_trips: [20, 200].map(Duration::from_millis).into(),
        coordinator_round_trip: plan.coordinators_apart,
        coordinator_flags: vec!["--webhook".into(), webhook],
        ..Spec::new(binary, CONFIG, SITES)
    })
    .await?;

    send(&cluster, plan, 200).await?;
    let sent_tick = safezone_protocol::Tick::at(clock::unix_ms()).0;
    let is_calm = async || {
        let status = cluster.get(Node::Coordinator(0), "/v1/rules/errors").await?;
        (status["status"] == "SAFE" && status["checked_through_tick"].as_u64()? > sent_tick).then_some(())
    };
    wait_until("the customers are SAFE", PATIENCE, is_calm).await?;
    // Coordinators that have just started are still settling, and a failure comes at any point of a beat.
    tokio::time::sleep(Duration::from_millis(rand::random_range(5000..7000))).await;
    let began_ms = clock::unix_ms();
    send(&cluster, plan, 502).await?;
    let has_all = async || Some(lock(&arrivals).clone()).filter(|all| all.len() >= plan.pages as usize);
    let arrivals = wait_until("the webhook has every page", PATIENCE, has_all).await?;
    cluster.stop().await;

    let customers: HashMap<_, _> = arrivals.iter().cloned().collect();
    ensure!(
        customers.len() == arrivals.len(),
        "{} pages came for {} customers",
        arrivals.len(),
        customers.len()
    );
    let [first_page_ms, last_page_ms] =
        [0, arrivals.len() - 1].map(|nth| arrivals[nth].1.saturating_sub(began_ms));
    Ok(PagesReport { pages: plan.pages, first_page_ms, last_page_ms })
}

/// Gives each site one request of each customer.
async fn send(cluster: &Cluster, plan: &PagesPlan, status: u32) -> anyhow::Result<()> {
    let lines: String =
        (0..plan.pages).map(|nth| format!("{{\"status\":{status},\"customer\":\"c{nth}\"}}\n")).collect();
    let post = async |site| {
        let request = cluster.http().post(format!("{}/v1/records", cluster.url(Node::Site(site))));
        request
            .header("content-type", "application/x-ndjson")
            .body(lines.clone())
            .send()
            .await?
            .error_for_status()
    };
    futures::future::try_join_all((0..SITES).map(post)).await?;
    Ok(())
}

impl fmt::Display for PagesReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { pages, first_page_ms, last_page_ms } = self;
        write!(
            f,
            "The webhook had the first of {pages} pages {first_page_ms} ms after the failure, and the last after {last_page_ms} ms."
        )
    }
}
