//! A rule's `explain_by`.

use anyhow::Result;
use safezone_lab::cluster::{Node, Spec, wait_until};
use serde_json::{Value, json};

use super::{CONFIG, lines, records};
use crate::harness::BINARY;
use crate::pages::chain::PATIENCE;
use crate::small_fleet::{SmallFleet, let_alertmanager_settle};

async fn start() -> Result<SmallFleet> {
    SmallFleet::start(Spec::new(BINARY, format!("{CONFIG}\nexplain_by = ['origin', 'status']"), 1), &[]).await
}

/// The customer and the explanation of each page in Alertmanager that has one.
async fn explained(fleet: &SmallFleet) -> Option<Vec<(Value, String)>> {
    let of = |alert: &Value| {
        Some((alert["labels"]["customer"].clone(), alert["annotations"]["explanation"].as_str()?.to_owned()))
    };
    Some(fleet.alerts().await?.iter().filter_map(of).collect())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_open_page_gains_its_top_rows_and_keeps_them_and_nobody_is_notified_again() -> Result<()> {
    let mut fleet = start().await?;
    fleet.send(0, lines(&records(5000, 1, 10))).await?;
    let first = async || explained(&fleet).await?.pop();
    let (customer, words) = wait_until("the page is explained", PATIENCE, first).await?;
    assert!(customer == "acme" && words.starts_with(r#"origin="east" status="504": "#), "{words}");
    assert!(words.contains(" records, whose value is 1; without them it is "), "{words}");
    assert!(!words.contains("200"), "a healthy row is named: {words}");

    let_alertmanager_settle().await;
    assert_eq!([fleet.count("/on-call"), fleet.count("/webhook")], [1, 1]);
    let epoch_of = |alerts: Vec<Value>| {
        alerts
            .into_iter()
            .find(|it| it["labels"]["rule"] == "errors" && it["labels"]["customer"] == "acme")
            .map(|it| it["updatedAt"].clone())
    };
    let before = fleet.alerts().await.and_then(epoch_of);
    fleet.cluster.restart(Node::Coordinator(0)).await?;
    let is_restated =
        async || fleet.alerts().await.and_then(epoch_of).filter(|it| Some(it) != before.as_ref());
    wait_until("the new leader restates the page", PATIENCE, is_restated).await?;
    assert_eq!(explained(&fleet).await, Some(vec![(customer, words)]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_storm_asks_only_for_its_worst() -> Result<()> {
    let fleet = start().await?;
    let failures = |nth| {
        format!("{}\n", json!({"customer": format!("{nth:03}"), "origin": "east", "status": 502})).repeat(nth)
    };
    fleet.send(0, String::from_iter((1..=200).map(failures))).await?;
    let has_ten = async || explained(&fleet).await.filter(|pages| pages.len() >= 10);
    wait_until("ten pages are explained", PATIENCE, has_ten).await?;
    let_alertmanager_settle().await;
    let mut customers = Vec::from_iter(
        explained(&fleet).await.unwrap().iter().map(|(it, _)| it.as_str().unwrap().to_owned()),
    );
    customers.sort();
    assert_eq!(customers, Vec::from_iter((191..=200).map(|nth| nth.to_string())));
    Ok(())
}
