//! What a query costs. Both take the program to measure from `SAFEZONE`:
//!
//! `SAFEZONE=$PWD/target/release/safezone cargo test --test fleet query::measure -- --ignored --nocapture --test-threads 1`

use std::time::{Duration, Instant};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use rand::SeedableRng;
use rand::rngs::StdRng;
use safezone_lab::cluster::{Cluster, Node, Spec};
use serde_json::json;

use super::oracle::{self, FIELDS, Record};
use super::{ERRORS, query, send, until_missing};
use crate::explain::measure::traffic;

fn spec(sites: usize) -> Result<Spec> {
    Ok(Spec::new(std::env::var("SAFEZONE")?, format!("rule = [{ERRORS}]\n{FIELDS}"), sites))
}

async fn time_each_question(cluster: &Cluster, sites: usize) -> Result<()> {
    until_missing(cluster, &[]).await?;
    let questions = [
        json!({"value": "mean(status >= 500)", "where": "customer == 'customer-77'"}),
        json!({"value": "sum(status >= 500)", "by": ["customer"]}),
        json!({"value": "mean(status >= 500)", "by": ["customer"], "min_records": 1000}),
        json!({"value": "mean(ms)", "where": "customer == 'customer-77'"}),
        json!({"value": "sum(kib)", "by": ["customer"]}),
    ];
    for question in questions {
        println!("{question}");
        for _ in 0..5 {
            let (before, began) = (traffic(cluster).await?, Instant::now());
            let answer = query(cluster, 0, &question).await?;
            let (took, after) = (began.elapsed(), traffic(cluster).await?);
            let [messages, bytes] = [0, 1].map(|nth| (after[nth] - before[nth]) / sites as f64);
            let [answered, logs, proved] = ["sites", "logs_read", "proved_rows"].map(|name| &answer[name]);
            println!(
                "  {took:.2?}, {messages:.1} messages and {bytes:.0} bytes a site; {answered} sites, {logs} logs, {proved} rows proved"
            );
            // The budget fills again, and the next call comes at another point of a beat.
            tokio::time::sleep(took * 2 + Duration::from_millis(130 + 2 * sites as u64)).await;
        }
    }
    Ok(())
}

/// Ten minutes at 150,000 records a second, in batches of 1,500. Half of each batch goes round a million customers.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement"]
async fn one_site_with_a_full_window() -> Result<()> {
    let cluster = Cluster::start(spec(1)?).await?;
    let mut records = oracle::records(&mut StdRng::seed_from_u64(1), 2_000_000, 1, 1e6);
    records
        .iter_mut()
        .step_by(2)
        .zip(1..)
        .for_each(|(record, nth)| record.customer = Some(format!("customer-{nth}")));
    let bodies =
        Vec::from_iter(records.chunks(1500).map(|batch| String::from_iter(batch.iter().map(Record::line))));
    let url = format!("{}/v1/records", cluster.url(Node::Site(0)));
    let post = async |body: &String| {
        cluster.http().post(&url).body(body.clone()).send().await?.error_for_status().map(drop)
    };
    stream::iter(bodies.iter().cycle().take(60_000))
        .map(post)
        .buffer_unordered(16)
        .try_collect::<()>()
        .await?;
    time_each_question(&cluster, 1).await
}

/// 800 processes, 20 to 200 ms away, with 5,000 records each and a million customers among them.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement"]
async fn eight_hundred_sites() -> Result<()> {
    let round_trips = (0..10).map(|nth| Duration::from_millis(20 + 20 * nth)).collect();
    let cluster = Cluster::start(Spec { round_trips, ..spec(800)? }).await?;
    send(&cluster, &oracle::records(&mut StdRng::seed_from_u64(1), 4_000_000, 800, 1e6)).await?;
    time_each_question(&cluster, 800).await
}
