//! A `tail` and a `scrape` that start on an older copy of their `--state`, and whose site has two addresses.

use std::io::Write;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Result;
use safezone_lab::clock;
use safezone_lab::cluster::{Cluster, Node, Spec, wait_until};

use crate::harness::BINARY;
use crate::pages::chain::PATIENCE;

const SITE: Node = Node::Site(0);
const CONFIG: &str = "rule = [{ name = 'r', value = 'count()', above = 1e9 }]";

async fn count(cluster: &Cluster) -> Option<u64> {
    let sums = cluster.http().get(format!("{}/v1/sums", cluster.url(SITE))).send().await.ok()?;
    sums.text().await.ok()?.lines().find(|line| line.contains("rule=\"r\""))?.rsplit(' ').next()?.parse().ok()
}

/// Large bursts come while the state is the latest, and single requests after it has been put back.
async fn counts_nothing_twice(is_tail: bool) -> Result<()> {
    let cluster = Cluster::start(Spec::new(BINARY, CONFIG, 1)).await?;
    let [log, state] = ["log", "state"].map(|name| cluster.dir().join(name));
    let (mut log, served) = (std::fs::File::create(log)?, Arc::new(AtomicU64::new(0)));
    let (exporter, counter) = (tokio::net::TcpListener::bind("127.0.0.1:0").await?, Arc::clone(&served));
    let page = format!("http://{}/", exporter.local_addr()?);
    let text = async move || format!("n_total {}\n", counter.load(Ordering::Relaxed));
    tokio::spawn(axum::serve(exporter, axum::Router::new().fallback(text)).into_future());
    let mut serve = |requests: u64| {
        served.fetch_add(requests, Ordering::Relaxed);
        let line = format!("{{\"time\": {}}}\n", clock::unix_ms());
        log.write_all(line.repeat(requests.try_into().unwrap()).as_bytes()).unwrap();
    };
    // The first address takes connections, and never answers.
    let paused = std::net::TcpListener::bind("127.0.0.1:0")?;
    let urls = format!("http://{},{}", paused.local_addr()?, cluster.url(SITE));
    let start = || {
        let mut command = Command::new(BINARY);
        command.args(if is_tail {
            vec!["tail", "log"]
        } else {
            vec!["scrape", &page, "--metric", "n_total"]
        });
        command.args(["--state", "state", "--url", &urls]).current_dir(cluster.dir());
        cluster.group().spawn(command.stderr(Stdio::null()))
    };
    let until_count = async |least: u64| {
        let has_come = async || count(&cluster).await.filter(|it| *it >= least);
        wait_until(&format!("{least} requests have counted"), PATIENCE, has_come).await
    };

    let mut shipper = start()?;
    let is_listed = async || cluster.get(SITE, "/v1/sources").await.filter(|it| *it != serde_json::json!({}));
    wait_until("it has begun", PATIENCE, is_listed).await?;
    serve(1_000);
    until_count(1_000).await?;
    let copy = std::fs::read(&state)?;
    for total in [2_000, 3_000] {
        serve(1_000);
        until_count(total).await?;
    }
    shipper.kill()?;
    shipper.wait()?;
    std::fs::write(&state, copy)?;
    let _shipper = start()?;
    for _ in 0..500 {
        serve(1);
        tokio::time::sleep(Duration::from_millis(100)).await;
        if let Some(count) = count(&cluster).await.filter(|it| *it > 3_010) {
            assert!(count < 3_500, "it counts {count}");
            return Ok(());
        }
    }
    anyhow::bail!("it has not gone on")
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_shipper_on_an_old_copy_of_its_state_counts_nothing_twice() -> Result<()> {
    tokio::try_join!(counts_nothing_twice(true), counts_nothing_twice(false)).map(drop)
}
