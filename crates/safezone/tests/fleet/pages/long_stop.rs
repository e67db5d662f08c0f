//! A resolution that waits for a webhook while the whole fleet is stopped.

use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use axum::http::StatusCode;
use axum::{Json, Router};
use safezone_lab::cluster::{Cluster, Node, Spec, wait_until};
use serde_json::{Value, json};

use super::chain::PATIENCE;
use crate::harness::BINARY;

const CONFIG: &str =
    "fields = { x.type = 'number' }\nrule = [{ name = 'high', value = 'sum(x)', above = 0 }]";
const NODES: [Node; 2] = [Node::Site(0), Node::Coordinator(0)];

async fn add(cluster: &Cluster, x: i32) -> Result<()> {
    let post = cluster.http().post(format!("{}/v1/records", cluster.url(Node::Site(0))));
    post.json(&json!([{"x": x}])).send().await?.error_for_status()?;
    Ok(())
}

/// Each page's state, and whether it was taken.
type Requests = Arc<Mutex<Vec<(bool, bool)>>>;

async fn hears(requests: &Requests, what: &str, request: (bool, bool)) -> Result<()> {
    wait_until(what, PATIENCE, async || requests.lock().unwrap().contains(&request).then_some(())).await
}

/// A fleet whose coordinator was killed while its webhook refused a resolution. The flag says whether the webhook is up.
async fn stop_with_a_resolution_waiting() -> Result<(Cluster, Requests, Arc<AtomicBool>)> {
    let (requests, is_up) = (Requests::default(), Arc::new(AtomicBool::new(true)));
    let (heard, takes) = (requests.clone(), is_up.clone());
    let take = async move |Json(page): Json<Value>| {
        let takes = takes.load(SeqCst);
        if page["alert"]["kind"] == "crossing" {
            heard.lock().unwrap().push((page["state"] == "firing", takes));
        }
        if takes { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE }
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let mut cluster = Cluster::lay_out(Spec::new(BINARY, CONFIG, 1))?;
    cluster[Node::Coordinator(0)].entry.flag("--webhook", format!("http://{}", listener.local_addr()?));
    tokio::spawn(axum::serve(listener, Router::new().fallback(take)).into_future());
    cluster.launch().await?;

    add(&cluster, 1).await?;
    let bookmark = cluster[Node::Site(0)].entry.data.join("bookmark.json");
    wait_until("the site has a bookmark", PATIENCE, async || bookmark.exists().then_some(())).await?;
    hears(&requests, "it pages", (true, true)).await?;
    is_up.store(false, SeqCst);
    add(&cluster, -1).await?;
    hears(&requests, "the resolution fails", (false, false)).await?;
    cluster[Node::Coordinator(0)].kill();
    Ok((cluster, requests, is_up))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_resolution_outlasts_a_long_stop_although_its_alert_fires_again_meanwhile() -> Result<()> {
    let (mut cluster, requests, is_up) = stop_with_a_resolution_waiting().await?;
    add(&cluster, 1).await?;
    // A shorter stop passes for a restart whatever the site says.
    tokio::time::sleep(Duration::from_millis(10_500)).await;

    requests.lock().unwrap().clear();
    is_up.store(true, SeqCst);
    for node in NODES {
        cluster.restart(node).await?;
    }
    hears(&requests, "it pages again", (true, true)).await?;
    assert_eq!(requests.lock().unwrap()[0], (false, true), "the end of the first incident was never paged");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_from_before_a_rollback_resolves_no_later_incident() -> Result<()> {
    let (mut cluster, requests, is_up) = stop_with_a_resolution_waiting().await?;
    let coordinator = Node::Coordinator(0);
    let data = cluster[coordinator].entry.data.clone();
    let backup = data.with_extension("backup");
    assert!(Command::new("cp").arg("-a").args([&data, &backup]).status()?.success());

    // This version has no bookmarks, so the site sees what it would see of an earlier release.
    cluster[coordinator].entry.argv.push("--max-wire-version=5".into());
    requests.lock().unwrap().clear();
    is_up.store(true, SeqCst);
    cluster.restart(coordinator).await?;
    hears(&requests, "the resolution is taken", (false, true)).await?;
    requests.lock().unwrap().clear();
    add(&cluster, 1).await?;
    hears(&requests, "the later incident pages", (true, true)).await?;

    cluster.wipe(coordinator)?;
    std::fs::rename(&backup, &data)?;
    cluster[coordinator].entry.argv.pop();
    // If the site is slow to link, a younger backup passes for a restart.
    tokio::time::sleep(Duration::from_millis(10_500)).await;
    requests.lock().unwrap().clear();
    cluster.restart(coordinator).await?;
    hears(&requests, "the restored store pages", (true, true)).await?;
    assert!(!requests.lock().unwrap().contains(&(false, true)), "the later incident was resolved");
    Ok(())
}
