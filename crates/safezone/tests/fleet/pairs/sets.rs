//! What the store remembers of a pair: its set, and the losses that were accepted.

use std::fs;

use safezone_lab::cluster::{Cluster, Node, Spec};

use super::accept_loss;
use super::changes::use_pair_file;
use super::rig::{COORDINATOR, MEMBERS, Rig, spec};
use crate::harness::safezone;

fn run(rig: &Rig, words: &[&str]) {
    safezone(&[words, &["--url", rig.cluster.url(COORDINATOR)]].concat());
}

#[tokio::test]
async fn a_loss_that_was_accepted_long_ago_gives_no_stale_member_the_lead_after_a_restore() {
    let mut cluster = Cluster::lay_out(Spec { sites: 2, ..spec() }).unwrap();
    let [a, b] = MEMBERS;
    let (file, flags) = use_pair_file(&mut cluster, a);
    for node in [COORDINATOR, a, Node::Site(1), Node::Partner(1)] {
        cluster.restart(node).await.unwrap();
    }
    let mut rig = Rig::on(cluster).await;
    rig.until("the leader knows of batches", "/v1/sites/site-0", |it| it["position"].as_u64() > Some(0))
        .await;
    rig.cluster.wipe(a).unwrap();
    rig.cluster.restart(a).await.unwrap();
    rig.status("total", "UNCERTAIN").await;
    accept_loss(&rig.cluster).await;
    fs::write(file, flags).unwrap();
    rig.cluster.restart(b).await.unwrap();
    rig.whole().await;
    let saved = rig.cluster.dir().join("saved").display().to_string();
    run(&rig, &["store", "save", &saved]);

    rig.cluster[b].kill();
    rig.down_to(a).await;
    rig.cluster[a].kill();
    rig.cluster.wipe(COORDINATOR).unwrap();
    rig.cluster.restart(COORDINATOR).await.unwrap();
    rig.until("the store is found behind", "/v1/rules/total", |it| it["reason_code"] == "store_behind").await;
    run(&rig, &["store", "restore", &saved]);
    rig.cluster.restart(b).await.unwrap();
    accept_loss(&rig.cluster).await;
    rig.down_to(b).await;
}

#[tokio::test]
async fn a_pair_that_is_retired_and_added_again_goes_on_with_one_member_that_was_in_sync() {
    let mut rig = Rig::start(Spec { sites: 2, ..spec() }).await;
    let [_, standby] = rig.kill_both().await;
    rig.until("a coordinator leads", "/v1/sites/site-0", |_| true).await;
    run(&rig, &["sites", "retire", "site-0"]);
    run(&rig, &["sites", "add", "site-0"]);
    rig.cluster.restart(standby).await.unwrap();
    rig.down_to(standby).await;
    rig.assert_counted_once_at(&[standby]).await;
}

#[tokio::test]
async fn a_site_that_was_a_pair_on_other_disks_becomes_one_again_with_an_empty_member() {
    pair_again(true).await;
}

#[tokio::test]
async fn a_site_that_has_been_lone_on_a_new_disk_does_not_give_way_to_its_former_member() {
    pair_again(false).await;
}

async fn pair_again(is_emptied: bool) {
    let mut cluster = Cluster::lay_out(spec()).unwrap();
    let [a, b] = MEMBERS;
    let (file, flags) = use_pair_file(&mut cluster, a);
    fs::write(&file, &flags).unwrap();
    cluster.launch().await.unwrap();
    let mut rig = Rig::on(cluster).await;
    rig.whole().await;
    rig.cluster[b].kill();
    if is_emptied {
        rig.cluster.wipe(b).unwrap();
    }
    rig.down_to(a).await;
    fs::remove_file(&file).unwrap();
    rig.cluster.wipe(a).unwrap();
    rig.cluster.restart(a).await.unwrap();
    rig.until("it is a lone site", "/v1/sites/site-0", |site| site["members"].is_null()).await;

    rig.cluster.restart(b).await.unwrap();
    fs::write(&file, &flags).unwrap();
    assert_eq!(rig.whole().await, [a, b]);
}
