//! Distinct counts, on real processes.

use std::ops::Range;

use anyhow::Result;
use safezone_lab::cluster::{Cluster, Node, Role, Spec, wait_until};
use safezone_rules::RuleSet;
use safezone_rules::distinct::Secret;
use serde_json::{Value, json};

use crate::harness::{BINARY, any_coordinator, audit, client, on_etcd, safezone};
use crate::pages::chain::PATIENCE;

const CONFIG: &str = "lease = '3s'
rule = [
    { name = 'clients', value = 'distinct(client)', by = ['customer'], above = 100 },
    { name = 'paths', value = 'distinct(path)', above = 40000 },
]
[fields]
customer = { type = 'string' }
client = { type = 'string' }
path = { type = 'string', required = false }";

async fn send(cluster: &Cluster, site: usize, records: impl Iterator<Item = Value>) -> Result<()> {
    let request = cluster.http().post(format!("{}/v1/records", cluster.url(Node::Site(site))));
    request.body(String::from_iter(records.map(|it| format!("{it}\n")))).send().await?.error_for_status()?;
    Ok(())
}

fn visits(customer: &str, clients: Range<u32>) -> impl Iterator<Item = Value> {
    clients.map(move |nth| json!({ "customer": customer, "client": std::net::Ipv4Addr::from(nth) }))
}

fn paths(numbers: Range<u32>) -> impl Iterator<Item = Value> {
    numbers.map(|nth| json!({ "customer": "crawled", "client": "crawler", "path": format!("/{nth}") }))
}

async fn until(cluster: &Cluster, path: &str, wanted: impl Fn(&Value) -> bool) -> Result<Value> {
    let client = client(&cluster.urls(Role::Coordinator));
    wait_until(&format!("{path} is as wanted"), PATIENCE, async || {
        client.get(path).await.ok().filter(&wanted)
    })
    .await
}

/// The customers that are FIRING, once they are so many.
async fn firing(cluster: &Cluster, count: usize) -> Result<Vec<Value>> {
    let are_so_many = |all: &Value| {
        all["groups"]
            .as_array()
            .is_some_and(|it| it.len() == count && it.iter().all(|it| it["status"] == "FIRING"))
    };
    Ok(serde_json::from_value(
        until(cluster, "/v1/rules/clients/groups", are_so_many).await?["groups"].take(),
    )?)
}

fn query(cluster: &Cluster, arguments: &[&str]) -> Result<Value> {
    let url = any_coordinator(cluster);
    let answer: Value =
        serde_json::from_str(&safezone(&[&["query", "--json", "--url", &url], arguments].concat()))?;
    assert!(answer["proved"] == true && answer["sites"] == 3, "{answer}");
    Ok(answer)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_thin_botnet_fires_with_its_exact_count_and_a_crowd_at_every_site_never_does() -> Result<()> {
    let mut cluster = Cluster::start(on_etcd(Spec::new(BINARY, CONFIG.to_owned(), 3))).await?;
    for (site, first) in [0, 34, 68].into_iter().enumerate() {
        send(&cluster, site, visits("crowd", 0..100).chain(visits("attacked", first..first + 35))).await?;
    }
    let attacked = firing(&cluster, 1).await?.remove(0);
    assert_eq!((&attacked["group"]["customer"], &attacked["value"]), (&json!("attacked"), &json!(103.0)));
    audit(&cluster, attacked["epoch"].as_u64().unwrap());

    // The first is answered from the rule's sets, and the second from the logs.
    for (window, logs_read) in [("10m", 0), ("4m", 3)] {
        let answer = query(&cluster, &["distinct(client)", "--by", "customer", "--window", window])?;
        let values =
            Vec::from_iter(answer["rows"].as_array().unwrap().iter().map(|row| row["value"].as_f64()));
        assert_eq!((values, &answer["logs_read"]), (vec![Some(103.0), Some(100.0)], &json!(logs_read)));
    }

    cluster.restart(Node::Site(1)).await?;
    let leader = cluster.leader().await?;
    cluster[Node::Coordinator(leader)].kill();
    send(&cluster, 1, visits("crowd", 50..101)).await?;
    let crowd = firing(&cluster, 2).await?.into_iter().find(|it| it["group"]["customer"] == "crowd").unwrap();
    assert_eq!(crowd["value"], 101.0);
    audit(&cluster, crowd["epoch"].as_u64().unwrap());
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_count_of_over_16384_is_the_same_estimate_in_a_status_an_audit_and_a_query() -> Result<()> {
    let cluster = Cluster::start(Spec::new(BINARY, CONFIG.to_owned(), 3)).await?;
    for site in 0..3 {
        send(&cluster, site, paths(0..30_000)).await?;
    }
    let value = || {
        Ok::<_, anyhow::Error>(query(&cluster, &["distinct(path)"])?["rows"][0]["value"].as_f64().unwrap())
    };
    until(&cluster, "/v1/rules/paths", |it| it["status"] == "SAFE").await?;
    assert!((value()? - 30_000.0).abs() < 900.0);

    send(&cluster, 0, paths(30_000..50_000)).await?;
    let status = until(&cluster, "/v1/rules/paths", |it| it["status"] == "FIRING").await?;
    assert!(status["value"] == value()? && (value()? - 50_000.0).abs() < 1500.0, "{status}");
    audit(&cluster, status["epoch"].as_u64().unwrap());
    Ok(())
}

/// The running version's secret, and its file as an operator gets it.
async fn secret_and_file(cluster: &Cluster) -> Result<(Option<Secret>, String)> {
    let running = until(cluster, "/v1/config", |it| it["store_behind"] != true).await?;
    let stored = until(cluster, &format!("/v1/config/{}", running["version"]), |_| true).await?;
    let secret = RuleSet::parse(stored["source"].as_str().unwrap())?.secret();
    Ok((secret, running["source"].as_str().unwrap().to_owned()))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_fleet_draws_its_own_secret_and_keeps_it_and_counts_right_under_another_if_its_store_is_lost()
-> Result<()> {
    let first = CONFIG.replace("distinct(client)", "count()").replace("distinct(path)", "count()");
    let mut cluster = Cluster::start(Spec::new(BINARY, first, 3)).await?;
    assert_eq!(secret_and_file(&cluster).await?.0, None);
    client(&cluster.urls(Role::Coordinator)).apply(CONFIG, false).await?;
    let (secret, file) = secret_and_file(&cluster).await?;
    assert!(secret.is_some_and(|it| it != Secret::default()) && file == CONFIG);
    assert!(client(&cluster.urls(Role::Coordinator)).apply(CONFIG, false).await?.already_running);

    let team =
        "fields.client.type = 'string'\nrule = [{ name = 'all', value = 'distinct(client)', above = 9 }]";
    cluster.restart(Node::Coordinator(0)).await?;
    client(&cluster.urls(Role::Coordinator)).apply_to(Some("team"), team, Some(2)).await?;
    let (kept, file) = secret_and_file(&cluster).await?;
    assert!(kept == secret && file.ends_with(team));
    for (site, first) in [0, 34, 68].into_iter().enumerate() {
        send(&cluster, site, visits("crowd", 0..100).chain(visits("attacked", first..first + 35))).await?;
    }

    cluster[Node::Coordinator(0)].kill();
    cluster.wipe(Node::Coordinator(0))?;
    cluster.restart(Node::Coordinator(0)).await?;
    until(&cluster, "/v1/config", |it| it["store_behind"] == true).await?;
    client(&cluster.urls(Role::Coordinator)).apply(&file, false).await?;
    assert_ne!(secret_and_file(&cluster).await?.0, secret);
    assert_eq!(firing(&cluster, 1).await?[0]["value"], 103.0);
    Ok(())
}
