//! What on-call looks for on the dashboard in a storm.

use anyhow::Result;
use safezone_lab::cluster::{Node, Spec};
use serde_json::json;

use super::browser::Browser;
use crate::harness::BINARY;
use crate::small_fleet::SmallFleet;

const CONFIG: &str = "fields = { status.type = 'number', customer.type = 'string' }
rule = [{ name = 'errors', value = 'mean(status >= 500)', by = ['customer'], above = 0.05 }]";

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_storm_is_listed_worst_first_and_a_group_says_that_it_is_silenced() -> Result<()> {
    let mut fleet = SmallFleet::start(Spec::new(BINARY, CONFIG, 1), &[]).await?;
    let failures =
        |(customer, count)| format!("{}\n", json!({"status": 502, "customer": customer})).repeat(count);
    fleet.send(0, [("a", 1), ("b \"&", 30), ("c", 20)].map(failures).concat()).await?;
    let listed = fleet.until("/v1/rules/errors/groups?limit=2", |list| list["total"] == 3).await?;
    assert_eq!([0, 1].map(|nth| &listed["groups"][nth]["group"]["customer"]), ["b \"&", "c"]);

    let browser = Browser::start(&mut fleet.cluster).await;
    browser.open(&format!("{}/#/rules/errors", fleet.cluster.url(Node::Coordinator(0)))).await;
    browser.click(".groups a").await;
    browser.sees("h1", "FIRING\nb \"&").await;
    assert!(!browser.text("body").await.contains("Silenced"));
    fleet.silence("customer", "b \"&").await?;
    browser.sees(".notice", "Silenced in Alertmanager").await;
    let other = fleet.until("/v1/rules/errors/group/silence?customer=c", |_| true).await?;
    assert_eq!(other["silenced"], false);
    assert_eq!(browser.errors().await, Vec::<String>::new());
    Ok(())
}
