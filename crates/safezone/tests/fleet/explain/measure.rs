//! What an explanation costs. Both take the program to measure from `SAFEZONE`:
//!
//! `SAFEZONE=$PWD/target/release/safezone cargo test --test fleet explain::measure -- --ignored --nocapture --test-threads 1`

use std::time::{Duration, Instant};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use safezone_lab::cluster::{Cluster, Node, Spec};
use serde_json::json;

use super::{CONFIG, all_are_present, explain, lines, post, records};

fn spec(sites: usize) -> Result<Spec> {
    Ok(Spec::new(std::env::var("SAFEZONE")?, format!("window = '10m'\n{CONFIG}"), sites))
}

/// The messages and the bytes on the coordinator's links so far, both ways.
pub async fn traffic(cluster: &Cluster) -> Result<[f64; 2]> {
    let text = cluster
        .http()
        .get(format!("{}/metrics", cluster.url(Node::Coordinator(0))))
        .send()
        .await?
        .text()
        .await?;
    let total = |name| {
        text.lines()
            .filter(|it| it.starts_with(name))
            .filter_map(|it| it.rsplit(' ').next()?.parse::<f64>().ok())
            .sum()
    };
    Ok(["safezone_link_messages_total", "safezone_link_bytes_total"].map(total))
}

async fn time_each_question(cluster: &Cluster, sites: usize) -> Result<()> {
    all_are_present(cluster).await?;
    let acme = json!({"customer": "acme"});
    let questions = [
        json!({"group": acme, "by": ["origin", "status"]}),
        json!({"group": acme, "by": ["site.name"]}),
        json!({"by": ["path"]}),
        json!({"group": {"customer": "zenith"}, "by": ["path"]}),
    ];
    for question in questions {
        println!("{question}");
        for _ in 0..3 {
            let (before, began) = (traffic(cluster).await?, Instant::now());
            let answer = explain(cluster, 0, "errors", &question).await?;
            let (took, after) = (began.elapsed(), traffic(cluster).await?);
            let [messages, bytes] = [0, 1].map(|nth| (after[nth] - before[nth]) / sites as f64);
            let (records, proved, answered) = (answer.records, answer.proved_rows, answer.covers.sites);
            println!(
                "  {took:.2?}, {messages:.1} messages and {bytes:.0} bytes a site; {records} records, {answered} sites, {proved} rows proved"
            );
            // The budget fills again.
            tokio::time::sleep(took * 2 + Duration::from_millis(5) * u32::try_from(sites)?).await;
        }
    }
    Ok(())
}

/// Ten minutes at 150,000 records a second, in batches of 1,500, with a million paths.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement"]
async fn one_site_with_a_full_window() -> Result<()> {
    let cluster = Cluster::start(spec(1)?).await?;
    let bodies = Vec::from_iter(records(1_500_000, 1, 1_000_000).chunks(1500).map(lines));
    let posts = bodies.iter().cycle().take(60_000).map(|body| post(&cluster, 0, body.clone()));
    stream::iter(posts).buffer_unordered(16).try_collect::<()>().await?;
    time_each_question(&cluster, 1).await
}

/// 800 processes, 20 to 200 ms away, with 5,000 records each and a million paths among them.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement"]
async fn eight_hundred_sites() -> Result<()> {
    let round_trips = (0..10).map(|nth| Duration::from_millis(20 + 20 * nth)).collect();
    let cluster = Cluster::start(Spec { round_trips, ..spec(800)? }).await?;
    for (site, records) in records(4_000_000, 1, 1_000_000).chunks(5000).enumerate() {
        post(&cluster, site, lines(records)).await?;
    }
    time_each_question(&cluster, 800).await
}
