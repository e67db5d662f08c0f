//! What on-call looks for on the dashboard in a storm.

use std::time::{Duration, Instant};

use anyhow::Result;
use safezone_lab::cluster::{Cluster, Node, Spec, wait_until};
use serde_json::{Value, json};

use super::browser::{Browser, PATIENCE};
use super::{COORDINATOR, fed_once, post};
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

/// The sites state floors for a long storm's keys, and these hold while good records bring the values down.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_worst_of_a_long_storm_are_shown_with_their_present_values_and_a_small_one_asks_no_site()
-> Result<()> {
    let mut cluster = Cluster::start(fed_once(CONFIG, 2)).await?;
    let browser = Browser::start(&mut cluster).await;
    let records = |customer: &str, failures: usize, others: usize| {
        let line = |status| format!("{}\n", json!({"status": status, "customer": customer}));
        line(502).repeat(failures) + &line(200).repeat(others)
    };
    let shops = |failures, others| {
        String::from_iter((0..300).map(|nth| records(&format!("shop-{nth}"), failures, others)))
    };
    // A list that is searched shows what the leader has by itself.
    let lag = async |query: &str| {
        let list = cluster.get(COORDINATOR, &format!("/v1/rules/errors/groups/worst?{query}")).await?;
        let lag =
            |it: &Value| it["checked_through_tick"].as_u64()?.checked_sub(it["latest"]["tick"].as_u64()?);
        list["groups"].as_array()?.iter().map(|it| lag(it).unwrap_or(0)).min()
    };

    post(&cluster, 0, records("steady", 50, 50)).await;
    let began = Instant::now();
    let has_lasted = async || lag("limit=50").await.filter(|_| began.elapsed() > Duration::from_secs(6));
    wait_until("one customer has fired for a while", PATIENCE, has_lasted).await?;
    let metrics =
        cluster.http().get(format!("{}/metrics", cluster.url(COORDINATOR))).send().await?.text().await?;
    assert!(metrics.contains("\nsafezone_lookups_total 0"), "the sites were asked");

    post(&cluster, 1, shops(80, 20)).await;
    let mut each = 100;
    let are_on_floors = async || {
        post(&cluster, 1, shops(4, 1)).await;
        each += 5;
        tokio::time::sleep(Duration::from_millis(500)).await;
        lag("search=shop").await.filter(|ticks| *ticks > 40)
    };
    wait_until("the leader has no new values", PATIENCE, are_on_floors).await?;
    post(&cluster, 1, shops(0, each)).await;
    browser.open(&format!("{}/#/rules/errors", cluster.url(COORDINATOR))).await;
    browser.sees(".groups li", "steady").await;
    let values =
        "[...new Set([...document.querySelectorAll('.groups .value')].map(it => it.innerText.slice(0, 6)))]";
    let are_new = async || (browser.evaluate(values).await == json!(["0.5000", "0.4000"])).then_some(());
    wait_until("every row has its new value", PATIENCE, are_new).await
}
