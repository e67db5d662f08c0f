//! A renamed site stays the same site.

use anyhow::Result;
use safezone_lab::cluster::{Cluster, Node, Spec, wait_until};
use serde_json::Value;

use crate::harness::{BINARY, any_coordinator, safezone};
use crate::pages::chain::PATIENCE;
use crate::shown::until;
use crate::source_lists::{CONFIG, serve};

const COORDINATOR: Node = Node::Coordinator(0);
const SITE: Node = Node::Site(0);

fn command(cluster: &Cluster, arguments: &[&str]) -> String {
    safezone(&[arguments, &["--url", &any_coordinator(cluster)]].concat())
}

pub async fn restart_as(cluster: &mut Cluster, node: Node, name: &str) -> Result<()> {
    let argv = &mut cluster[node].entry.argv;
    let at = argv.iter().position(|it| it == "--name").unwrap();
    argv[at + 1] = name.into();
    cluster.restart(node).await
}

async fn members(cluster: &Cluster) -> Vec<Value> {
    let list =
        wait_until("the sites are listed", PATIENCE, async || cluster.get(COORDINATOR, "/v1/sites").await);
    list.await.unwrap()["sites"].as_array().unwrap().iter().map(|it| it["name"].clone()).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replacement_under_a_new_name_waits_for_the_dead_source_of_the_old_one() -> Result<()> {
    let mut cluster = Cluster::start(Spec::new(BINARY, CONFIG, 1)).await?;
    let alive = serve(&cluster, 0..3);
    until(&cluster, "/v1/sources", "/sources/2/state", "up").await?;
    alive.send_replace(2..3);
    until(&cluster, "/v1/sources", "/sources/1/awaited", true).await?;
    cluster[SITE].kill();
    std::fs::remove_dir_all(&cluster[SITE].entry.data)?;

    command(&cluster, &["sources", "retire", "site-0", "web-1"]);
    command(&cluster, &["sites", "rename", "site-0", "oslo"]);
    cluster.restart(COORDINATOR).await?;
    restart_as(&mut cluster, SITE, "oslo").await?;
    let expected = serde_json::json!({"web-0": "down", "web-2": "up"});
    let is_listed = async || cluster.get(SITE, "/v1/sources").await.filter(|it| *it == expected);
    wait_until("the site has been given its list", PATIENCE, is_listed).await?;
    until(&cluster, "/v1/rules/r", "/reason_code", "source_down").await?;
    until(&cluster, "/v1/sites/oslo", "/edits/1/sites/0", "site-0").await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_site_that_still_runs_under_its_old_name_is_not_admitted_as_a_new_one() -> Result<()> {
    let spec = Spec { coordinator_flags: vec!["--admit-sites".into()], ..Spec::new(BINARY, CONFIG, 1) };
    let mut cluster = Cluster::start(spec).await?;
    until(&cluster, "/v1/rules/r", "/status", "SAFE").await?;
    command(&cluster, &["sites", "rename", "site-0", "oslo"]);
    let readiness =
        async || cluster.http().get(format!("{}/readyz", cluster.url(SITE))).send().await?.text().await;
    let is_told = async || readiness().await.ok().filter(|it| it.contains("has been renamed to oslo"));
    wait_until("the site is told its new name", PATIENCE, is_told).await?;
    until(&cluster, "/v1/rules/r", "/missing_sites/0", "oslo").await?;
    restart_as(&mut cluster, SITE, "oslo").await?;
    until(&cluster, "/v1/rules/r", "/status", "SAFE").await?;
    assert_eq!(members(&cluster).await, ["oslo"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_at_the_start_of_a_new_store_retires_an_old_name_that_the_flags_still_have() -> Result<()> {
    let mut cluster = Cluster::start(Spec::new(BINARY, CONFIG, 3)).await?;
    command(&cluster, &["sites", "rename", "site-0", "oslo"]);
    restart_as(&mut cluster, SITE, "oslo").await?;
    until(&cluster, "/v1/sites/oslo", "/present", true).await?;
    let saved = cluster.dir().join("saved").display().to_string();
    command(&cluster, &["store", "save", &saved]);

    cluster[COORDINATOR].kill();
    std::fs::remove_file(cluster[COORDINATOR].entry.data.join("store.redb"))?;
    cluster.spawn(COORDINATOR)?;
    assert_eq!(members(&cluster).await[0], "site-0");
    command(&cluster, &["store", "restore", &saved]);
    assert_eq!(members(&cluster).await, ["site-1", "site-2", "oslo"]);
    until(&cluster, "/v1/rules/r", "/status", "SAFE").await.map(drop)
}
