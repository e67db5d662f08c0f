//! A resolution that waits for a webhook while the whole fleet is stopped.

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

pub const CONFIG: &str =
    "fields = { x.type = 'number' }\nrule = [{ name = 'high', value = 'sum(x)', above = 0 }]";
const NODES: [Node; 2] = [Node::Site(0), Node::Coordinator(0)];

pub async fn add(cluster: &Cluster, x: i32) -> Result<()> {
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
