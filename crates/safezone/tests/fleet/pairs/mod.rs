//! A site of two processes.

mod changes;
mod disks;
mod files;
mod front;
mod rig;
mod sets;

use std::process::Command;

use safezone_lab::cluster::{Cluster, Party, wait_until};

use self::rig::{COORDINATOR, MEMBERS, PATIENCE, Rig, spec};
use crate::harness::{BINARY, safezone};

/// Waits until the first site is known to have lost input, and gives that up. The rule `total` must not be SAFE before.
pub async fn accept_loss(cluster: &Cluster) {
    let accept = async || {
        let mut command = Command::new(BINARY);
        command.args(["sites", "accept-loss", "site-0", "--url", cluster.url(COORDINATOR)]);
        assert_ne!(cluster.get(COORDINATOR, "/v1/rules/total").await?["status"], "SAFE");
        command.output().unwrap().status.success().then_some(())
    };
    wait_until("a loss can be accepted", PATIENCE, accept).await.unwrap();
}

#[tokio::test]
async fn either_member_may_be_killed_paused_stopped_or_lose_its_disk() {
    let mut rig = Rig::start(spec()).await;
    for nth in [0, 1] {
        let members = rig.whole().await;
        let (victim, backup) = (members[nth], rig.back_up(members[nth]).await);
        rig.whole().await;
        rig.put_back(victim, &backup);
        rig.cluster.restart(victim).await.unwrap();

        let members = rig.whole().await;
        rig.cluster.wipe(members[nth]).unwrap();
        rig.down_to(members[1 - nth]).await;
        rig.cluster.restart(members[nth]).await.unwrap();

        let members = rig.whole().await;
        rig.cluster[members[nth]].pause();
        rig.down_to(members[1 - nth]).await;
        rig.cluster[members[nth]].resume();

        let members = rig.whole().await;
        rig.cluster[members[nth]].terminate();
        let ended = wait_until("it ends", PATIENCE, async || rig.cluster[members[nth]].reap()).await.unwrap();
        assert!(ended.success());
        rig.down_to(members[1 - nth]).await;
        rig.cluster.restart(members[nth]).await.unwrap();
    }
    rig.whole().await;
    rig.assert_counted_once_at(&MEMBERS).await;
    rig.assert_never_uncertain().await;
}

#[tokio::test]
async fn a_cut_between_the_members_or_behind_the_active_one_hides_no_crossing() {
    let mut rig = Rig::start(spec()).await;
    rig.whole().await;
    rig.cluster.network().partition(|from, to| matches!((from, to), (Party::Member(_), Party::Member(_))));
    // Both ask for the lead, and either may get it.
    rig.until("one is alone", "/v1/sites/site-0", |site| {
        site["members"][0]["in_sync"] != site["members"][1]["in_sync"]
    })
    .await;
    rig.flows().await;
    rig.cluster.network().heal();

    let [active, standby] = rig.whole().await;
    rig.cluster.network().partition(|from, to| {
        [(from, to), (to, from)].contains(&(Party::Member(active), Party::Coordinator(0)))
    });
    let request = rig.cluster.http().post(format!("{}/v1/records", rig.cluster.url(active)));
    request.body(r#"{"bad": 1}"#).send().await.unwrap().error_for_status().unwrap();
    let epoch = rig.status("bad", "FIRING").await["epoch"].to_string();
    rig.cluster.network().heal();

    assert_eq!(rig.whole().await, [standby, active]);
    for member in ["a", "b"] {
        let url = |site: &serde_json::Value| {
            site["members"].as_array().unwrap().iter().all(|it| it["url"].is_string())
        };
        rig.until("both have said where they are", "/v1/sites/site-0", url).await;
        safezone(&["audit", &epoch, "--member", member, "--url", rig.cluster.url(COORDINATOR)]);
    }
    rig.assert_counted_once_at(&MEMBERS).await;
    rig.assert_never_uncertain().await;
}

#[tokio::test]
async fn without_coordinators_two_members_go_on_and_one_alone_does_not() {
    let mut rig = Rig::start(spec()).await;
    let [active, standby] = rig.whole().await;
    rig.kill_coordinators();
    rig.flows().await;
    MEMBERS.into_iter().for_each(|member| rig.cluster[member].kill());
    rig.cluster.restart(active).await.unwrap();
    rig.refuses(active, "neither a partner that is in sync nor a leader").await;
    rig.cluster.restart(standby).await.unwrap();
    rig.flows().await;

    rig.cluster[standby].kill();
    rig.refuses(active, "neither a partner that is in sync nor a leader").await;
    rig.cluster.restart(COORDINATOR).await.unwrap();
    rig.down_to(active).await;
    rig.kill_coordinators();
    rig.cluster.restart(active).await.unwrap();
    rig.flows().await;
    rig.assert_counted_once_at(&[active]).await;
}

#[tokio::test]
async fn a_member_that_is_behind_goes_on_only_once_its_loss_is_accepted() {
    let mut rig = Rig::start(spec()).await;
    let [active, standby] = rig.whole().await;
    rig.cluster[standby].kill();
    rig.down_to(active).await;
    rig.cluster[active].kill();
    rig.cluster.restart(standby).await.unwrap();
    rig.refuses(standby, "safezone sites accept-loss").await;
    let site = rig.until("it is missing", "/v1/sites/site-0", |site| site["present"] == false).await;

    safezone(&["sites", "accept-loss", "site-0", "--url", rig.cluster.url(COORDINATOR)]);
    rig.down_to(standby).await;
    rig.status("total", "SAFE").await;
    rig.until("its log has a new id", "/v1/sites/site-0", |now| now["log"] != site["log"]).await;

    rig.cluster.restart(active).await.unwrap();
    assert_eq!(rig.whole().await, [standby, active]);
    assert!(rig.cluster[active].entry.data.join("log.set-aside").read_dir().unwrap().count() > 0);
}
