//! Many named sources at one site: which may be dead, their tickets, and the list that the coordinators keep.

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use safezone_lab::cluster::{Cluster, Node, Spec, wait_until};
use serde_json::{Value, json};
use tokio::sync::watch;

use crate::harness::{BINARY, on_etcd};
use crate::pages::chain::PATIENCE;
use crate::shown::until;
use crate::small_fleet::SmallFleet;

const SITE: Node = Node::Site(0);
const RULE: &str = "/v1/rules/r";
pub const CONFIG: &str =
    "window = '5s'\nlease = '2s'\nrule = [{ name = 'r', value = 'rate()', above = 1e6 }]";

/// The servers whose numbers are in the range each cover the last second, until the sender is dropped.
pub fn serve(cluster: &Cluster, servers: Range<u32>) -> watch::Sender<Range<u32>> {
    let (sender, alive) = watch::channel(servers);
    let (http, url) = (cluster.http().clone(), cluster.url(SITE).to_owned());
    tokio::spawn(async move {
        let mut last = tokio::time::Instant::now();
        while alive.has_changed().is_ok() {
            tokio::time::sleep(Duration::from_millis(500)).await;
            let age_ms = std::mem::replace(&mut last, tokio::time::Instant::now()).elapsed().as_millis();
            let servers = alive.borrow().clone();
            let send = |n| {
                let url = format!("{url}/v1/records?source=web-{n}&every_ms=2500&from_age_ms={age_ms}");
                http.post(url).body("{}\n".repeat(10)).send()
            };
            futures::future::join_all(servers.map(send)).await;
        }
    });
    sender
}

fn named(list: &Value, state: &str) -> Vec<String> {
    let sources = list["sources"].as_array().into_iter().flatten().filter(|it| it["state"] == state);
    sources.map(|it| it["name"].as_str().unwrap().to_owned()).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_dead_server_of_thirty_has_a_ticket_and_leaves_the_rules_safe_and_half_of_them_do_not()
-> Result<()> {
    let fleet = SmallFleet::start(Spec::new(BINARY, CONFIG, 1), &[]).await?;
    let alive = serve(&fleet.cluster, 0..30);
    fleet.until("/v1/sources", |list| named(list, "up").len() == 30).await?;
    let before = fleet.until(RULE, |status| status["status"] == "SAFE").await?;

    alive.send_replace(1..30);
    assert_eq!(fleet.notifications("/tickets", 1).await?, ["firing SafezoneSourceLagging site-0"]);
    assert_eq!(fleet.received("/tickets")[0]["commonLabels"]["source"], "web-0");
    let list = fleet.until("/v1/sources?site=site-0", |_| true).await?;
    assert_eq!(list["sources"][0], json!({"site": "site-0", "name": "web-0", "state": "lagging"}));
    assert_eq!(fleet.until(RULE, |_| true).await?["epoch"], before["epoch"], "the status has changed");

    alive.send_replace(15..30);
    fleet.until(RULE, |status| status["reason_code"] == "source_down").await?;
    let dead =
        named(&fleet.until("/v1/sources", |list| named(list, "lagging").len() == 15).await?, "lagging");
    assert_eq!(fleet.command(&["sources", "list"]).matches("keeps rules from being SAFE").count(), 15);

    fleet.command(
        &[&["sources", "retire", "site-0"], &Vec::from_iter(dead.iter().map(String::as_str))[..]].concat(),
    );
    assert_eq!(named(&fleet.until("/v1/sources", |_| true).await?, "lagging"), [""; 0]);
    fleet.until(RULE, |status| status["status"] == "SAFE").await?;
    let is_ticket = |alert: &Value| alert["labels"]["alertname"] == "SafezoneSourceLagging";
    let are_closed = async || fleet.alerts().await.filter(|alerts| !alerts.iter().any(is_ticket));
    wait_until("their tickets have closed", PATIENCE, are_closed).await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_site_on_an_empty_disk_still_waits_for_a_dead_source_also_under_another_leader() -> Result<()> {
    let mut cluster = Cluster::start(on_etcd(Spec::new(BINARY, CONFIG, 1))).await?;
    let alive = serve(&cluster, 0..3);
    until(&cluster, "/v1/sources", "/sources/2/state", "up").await?;
    alive.send_replace(2..3);
    until(&cluster, "/v1/sources", "/sources/1/awaited", true).await?;

    cluster[SITE].kill();
    let retire = |name: &str| {
        let request = cluster.http().post(format!("{}/v1/sources/retire", cluster.url(Node::Coordinator(1))));
        request.json(&json!({"site": "site-0", "names": [name]})).send()
    };
    assert_eq!([retire("web-7").await?.status(), retire("web-1").await?.status()], [404, 200]);
    std::fs::remove_dir_all(&cluster[SITE].entry.data)?;
    let leader = cluster.leader().await?;
    cluster.restart(Node::Coordinator(leader)).await?;
    cluster.restart(SITE).await?;

    let expected = json!({"web-0": "down", "web-2": "up"});
    let is_listed = async || cluster.get(SITE, "/v1/sources").await.filter(|it| *it == expected);
    wait_until("the site has been given its list", PATIENCE, is_listed).await?;
    until(&cluster, RULE, "/reason_code", "source_down").await?;
    alive.send_replace(0..3);
    until(&cluster, RULE, "/status", "SAFE").await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_retirement_is_listed_among_the_edits_and_its_repeat_retires_nothing() -> Result<()> {
    let mut cluster = Cluster::start(Spec::new(BINARY, CONFIG, 1)).await?;
    let alive = serve(&cluster, 0..2);
    let retire = async |cluster: &Cluster| {
        let request = cluster.http().post(format!("{}/v1/sources/retire", cluster.url(Node::Coordinator(0))));
        let request =
            request.header("idempotency-key", "once").json(&json!({"site": "site-0", "names": ["web-0"]}));
        request.send().await?.error_for_status()
    };
    for is_repeat in [false, true] {
        alive.send_replace(0..2);
        until(&cluster, "/v1/sources", "/sources/1/state", "up").await?;
        alive.send_replace(1..2);
        until(&cluster, "/v1/sources", "/sources/0/awaited", true).await?;
        retire(&cluster).await?;
        let first = if is_repeat { "web-0" } else { "web-1" };
        assert_eq!(
            cluster.get(Node::Coordinator(0), "/v1/sources").await.unwrap()["sources"][0]["name"],
            first
        );
        if !is_repeat {
            until(&cluster, RULE, "/status", "SAFE").await?;
            retire(&cluster).await?;
            cluster.restart(Node::Coordinator(0)).await?;
        }
    }
    let edits = cluster.get(Node::Coordinator(0), "/v1/edits").await.unwrap();
    assert_eq!(
        Vec::from_iter(edits.as_array().unwrap().iter().map(|it| &it["summary"])),
        [r#"retired the source "web-0" of site-0"#]
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_keyed_rule_is_not_safe_until_some_site_has_the_past_that_it_compares_with() -> Result<()> {
    let config = "fields.c.type = 'string'\nfields.x.type = 'number'\n[[rule]]\nname = 'r'\nby = ['c']\n\
                  value = 'mean(x)[5s] - mean(x)[5s] offset 10s'\nbelow = -0.15";
    let cluster = Cluster::start(Spec::new(BINARY, config, 2)).await?;
    let send = async || {
        let post = cluster.http().post(format!("{}/v1/records", cluster.url(SITE)));
        post.body(r#"{"c": "a", "x": 1}"#).send().await?.json::<Value>().await
    };
    until(&cluster, RULE, "/reason_code", "short_log").await?;
    let first = send().await?["tick"].as_u64();
    let is_safe = async || {
        send().await.ok()?;
        cluster.get(Node::Coordinator(0), RULE).await.filter(|it| it["status"] == "SAFE")
    };
    let safe = wait_until("the first site has the past", PATIENCE, is_safe).await?;
    assert!(safe["changed_at_unix_ms"].as_u64() >= first.map(|tick| tick * 100 + 10_000), "{safe}");
    Ok(())
}
