//! Epochs outlive the disks that they were stored on. The checker fails any run in which one goes back.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use safezone_coordinator::json::State;
use safezone_lab::bench::{Fault, Signal, Trial};
use safezone_lab::clock;
use safezone_lab::cluster::{Cluster, Node, Role, wait_until};
use safezone_lab::promises::FaultKind;

use crate::harness::{judge, lasting_crossings, lone, on_etcd, sight, start, state};

const PATIENCE: Duration = Duration::from_secs(60);

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

/// A node's disk as a crash would leave it now.
fn snapshot(cluster: &Cluster, node: Node) -> PathBuf {
    cluster[node].pause();
    let snapshot = copy_disk(cluster, node);
    cluster[node].resume();
    snapshot
}

fn copy_disk(cluster: &Cluster, node: Node) -> PathBuf {
    let data = &cluster[node].entry.data;
    let old = data.with_extension("old");
    copy(data, &old);
    old
}

/// Kills the nodes, and starts them on these disks, or on empty ones.
async fn swap_disks(trial: &mut Trial, disks: &[(Node, Option<PathBuf>)]) {
    let from_ms = clock::unix_ms();
    disks.iter().for_each(|(node, _)| trial.cluster.wipe(*node).unwrap());
    for (node, disk) in disks {
        disk.iter().for_each(|disk| copy(disk, &trial.cluster[*node].entry.data));
        trial.cluster.spawn(*node).unwrap();
    }
    for (node, _) in disks {
        trial.cluster.answering(*node).await.unwrap();
    }
    trial.note_fault(FaultKind::StoreRolledBack, from_ms..clock::unix_ms());
}

/// Sees an alert and its recovery with their cuts, and gives the last epoch.
async fn one_alert(trial: &Trial, after: u64) -> u64 {
    let alert = sight(trial, "a new alert", |status| status.status == State::Firing && status.epoch > after);
    let alert = alert.await.status.epoch;
    let recovery = state(trial, State::Safe).await.status.epoch;
    assert!(recovery > alert);
    trial.fetch_cuts().await.unwrap();
    recovery
}

#[tokio::test]
async fn epochs_rise_though_a_lone_coordinator_returns_on_an_old_disk_and_then_an_empty_one() {
    let traffic = lasting_crossings(3);
    let mut trial = start(lone(&traffic), &traffic).await;
    let coordinator = Node::Coordinator(0);
    let old = snapshot(&trial.cluster, coordinator);
    let mut epoch = one_alert(&trial, 0).await;
    for disk in [Some(old), None] {
        swap_disks(&mut trial, &[(coordinator, disk)]).await;
        epoch = one_alert(&trial, epoch).await;
    }
    judge(trial).await;
}

#[tokio::test]
async fn epochs_rise_though_all_of_etcd_returns_on_old_disks_and_then_empty_ones() {
    let traffic = lasting_crossings(3);
    let mut trial = start(on_etcd(lone(&traffic)), &traffic).await;
    let members = trial.cluster.nodes(Role::Etcd);
    // The disks are of one moment. Otherwise two members could outvote what the third has applied, and it would never be healthy.
    let from_ms = clock::unix_ms();
    members.iter().for_each(|&member| trial.cluster[member].pause());
    let old = Vec::from_iter(members.iter().map(|&member| (member, Some(copy_disk(&trial.cluster, member)))));
    members.iter().for_each(|&member| trial.cluster[member].resume());
    trial.note_fault(FaultKind::StoreDown, from_ms..clock::unix_ms());
    let empty: Vec<_> = members.iter().map(|&member| (member, None)).collect();
    let mut epoch = one_alert(&trial, 0).await;
    for disks in [old, empty] {
        swap_disks(&mut trial, &disks).await;
        // This replica knows only what the store still holds, while the leader's read lease is for later changes.
        let standby = (trial.cluster.leader().await.unwrap() + 2) % 3;
        let from_ms = clock::unix_ms();
        trial.restart(Node::Coordinator(standby)).await.unwrap();
        trial.note_fault(FaultKind::CoordinatorLost(standby), from_ms..clock::unix_ms());
        epoch = one_alert(&trial, epoch).await;
    }
    trial.cluster.ready().await.unwrap();
    judge(trial).await;
}

/// One old disk is enough to lose acknowledged commits, if the only member that still has them is dead.
#[tokio::test]
async fn epochs_rise_though_a_member_on_an_old_disk_outvotes_what_was_committed() {
    let traffic = lasting_crossings(3);
    let mut trial = start(on_etcd(lone(&traffic)), &traffic).await;
    let etcd_leader = trial.cluster.etcd_leader().await.unwrap();
    let [knowing, forgetful, lagging] = [0, 1, 2].map(|place| Node::Etcd((etcd_leader + place) % 3));
    let old = snapshot(&trial.cluster, forgetful);
    trial.cluster[lagging].kill();
    let epoch = one_alert(&trial, 0).await;

    let from_ms = clock::unix_ms();
    trial.cluster[knowing].kill();
    trial.cluster[forgetful].kill();
    trial.cluster.spawn(lagging).unwrap();
    let active = trial.inject(Fault::Leader(Signal::Kill)).await.unwrap();
    swap_disks(&mut trial, &[(forgetful, Some(old))]).await;
    trial.note_fault(FaultKind::StoreRolledBack, from_ms..clock::unix_ms());
    trial.heal(active).await.unwrap();
    one_alert(&trial, epoch).await;
    judge(trial).await;
}

/// Repeats an `etcdctl member` command until etcd finds it safe.
async fn member(cluster: &Cluster, through: Node, arguments: &[&str]) -> String {
    let run = async || {
        let mut etcdctl = Command::new("etcdctl");
        let output = etcdctl.args(["--endpoints", cluster.url(through), "member"]).args(arguments).output();
        let output = output.expect("etcdctl is installed");
        output.status.success().then(|| String::from_utf8(output.stdout).unwrap())
    };
    wait_until(&format!("etcdctl member {arguments:?} succeeds"), PATIENCE, run).await.unwrap()
}

/// The id and the peer URL of the member with this name.
async fn look_up(cluster: &Cluster, through: Node, name: &str) -> Option<(String, String)> {
    let list = member(cluster, through, &["list"]).await;
    let mut rows = list.lines().map(|line| line.split(", ").collect::<Vec<_>>());
    rows.find(|row| row[2] == name).map(|row| (row[0].into(), row[3].into()))
}

/// Follows docs/guides/replicas.md.
#[tokio::test]
async fn an_etcd_member_is_replaced_as_a_learner_with_every_promise_kept() {
    let traffic = lasting_crossings(3);
    let mut trial = start(on_etcd(lone(&traffic)), &traffic).await;
    let (lost, healthy) = (Node::Etcd(0), Node::Etcd(1));
    let cluster = &mut trial.cluster;
    let (id, peer_url) = look_up(cluster, healthy, "etcd-0").await.unwrap();
    cluster.wipe(lost).unwrap();

    member(cluster, healthy, &["remove", &id]).await;
    member(cluster, healthy, &["add", "etcd-0", "--learner", "--peer-urls", &peer_url]).await;
    cluster[lost].entry.argv.push("--initial-cluster-state=existing".into());
    cluster.spawn(lost).unwrap();
    let joined =
        wait_until("the learner joins", PATIENCE, async || look_up(cluster, healthy, "etcd-0").await);
    let (id, _) = joined.await.unwrap();
    member(cluster, healthy, &["promote", &id]).await;

    // Nothing can be committed now without the newcomer's vote.
    cluster[healthy].kill();
    let epoch = state(&trial, State::Safe).await.status.epoch;
    one_alert(&trial, epoch).await;
    judge(trial).await;
}

/// Nothing changes, so the leader's next write of its own accord is up to 10 s away.
#[tokio::test]
async fn a_calm_leader_restores_an_emptied_store_within_3_s() {
    let cluster = Cluster::start(on_etcd(lone(&lasting_crossings(2)))).await.unwrap();
    let etcdctl = |arguments: &[&str]| {
        let mut etcdctl = Command::new("etcdctl");
        let output = etcdctl.args(["--endpoints", cluster.url(Node::Etcd(0))]).args(arguments).output();
        String::from_utf8(output.unwrap().stdout).unwrap()
    };
    // Each round begins just after the last one's writes.
    for _ in 0..3 {
        tokio::time::sleep(Duration::from_secs(2)).await;
        assert_eq!(
            etcdctl(&["del", "--prefix", "safezone/"]).trim().parse::<u32>().map(|keys| keys > 0),
            Ok(true)
        );
        let since = std::time::Instant::now();
        while etcdctl(&["get", "safezone/head"]).is_empty() {
            assert!(since.elapsed() < Duration::from_secs(3), "the store is still empty");
        }
    }
}

#[tokio::test]
async fn a_mistake_in_config_stops_only_a_node_that_has_no_other_rules() {
    let traffic = lasting_crossings(1);
    for spec in [lone(&traffic), on_etcd(lone(&traffic))] {
        let mut cluster = Cluster::start(spec).await.unwrap();
        let (nodes, config) = ([Node::Coordinator(0), Node::Site(0)], cluster.dir().join("safezone.toml"));
        let saved = cluster[Node::Site(0)].entry.data.join("rules.toml");
        wait_until("the site has saved its rules", PATIENCE, async || saved.exists().then_some(()))
            .await
            .unwrap();
        let stored = cluster.get(nodes[0], "/v1/config").await.unwrap()["source"].clone();

        std::fs::write(config, "windwo = '1m'").unwrap();
        for node in nodes {
            cluster.restart(node).await.unwrap();
        }
        cluster.ready().await.unwrap();
        assert_eq!(cluster.get(nodes[0], "/v1/config").await.unwrap()["source"], stored);

        let has_own_store = cluster.nodes(Role::Etcd).is_empty();
        for node in nodes.into_iter().filter(|node| has_own_store || *node == Node::Site(0)) {
            cluster.wipe(node).unwrap();
            assert!(cluster.restart(node).await.is_err());
            assert!(cluster[node].log_tail().contains("windwo"), "{}", cluster[node].log_tail());
        }
    }
}
