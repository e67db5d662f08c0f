//! A fleet moves from one wire version to the next, a node at a time, while a value keeps crossing its limit.

use std::collections::BTreeSet;

use safezone_coordinator::json::State;
use safezone_lab::bench::Trial;
use safezone_lab::clock;
use safezone_lab::cluster::{Cluster, Node, Role};
use safezone_lab::load::Format;
use safezone_lab::promises::FaultKind;

use crate::harness::{audit, crossing_ms, judge, lasting_crossings, next_cut, replicated};

const OLD_RELEASE: &str = "--max-wire-version=3";

/// The wire versions of the links that are up at these nodes.
async fn versions(cluster: &Cluster, nodes: &[Node]) -> Vec<u16> {
    let mut versions = BTreeSet::new();
    for &node in nodes {
        let scrape = cluster.http().get(format!("{}/metrics", cluster.url(node))).send().await.unwrap();
        let metrics = scrape.text().await.unwrap();
        let gauges = metrics
            .lines()
            .filter_map(|line| line.strip_prefix("safezone_links{wire_version=\"")?.split_once("\"} "));
        versions.extend(
            gauges.filter(|(_, links)| *links != "0").map(|(version, _)| version.parse::<u16>().unwrap()),
        );
    }
    versions.into_iter().collect()
}

/// Restarts a node without its cap. The checker excuses it only until it answers again.
async fn upgrade(trial: &mut Trial, node: Node) {
    let from_ms = clock::unix_ms();
    trial.cluster[node].entry.argv.retain(|argument| argument != OLD_RELEASE);
    trial.restart(node).await.unwrap();
    let fault = match node {
        Node::Site(site) => FaultKind::Impaired(site),
        Node::Coordinator(index) => FaultKind::CoordinatorLost(index),
        Node::Etcd(_) => unreachable!("etcd is not upgraded"),
    };
    trial.note_fault(fault, from_ms..clock::unix_ms());
}

#[tokio::test]
async fn a_rolling_upgrade_between_two_wire_versions_breaks_no_promise() {
    let traffic = lasting_crossings(4);
    let mut cluster = Cluster::lay_out(replicated(&traffic)).unwrap();
    let nodes = [cluster.nodes(Role::Coordinator), cluster.nodes(Role::Site)].concat();
    nodes.iter().for_each(|&node| cluster[node].entry.argv.push(OLD_RELEASE.into()));
    cluster.launch().await.unwrap();
    let mut trial = Trial::over(cluster, traffic.clone(), Format::Ndjson, &[]).unwrap();
    trial.run_until(trial.time_of(traffic.fill_ticks())).await.unwrap();
    assert_eq!(versions(&trial.cluster, &nodes).await, [3]);

    // Sites and coordinators take turns, so that old and new meet in every way: a new site with an old leader, a new
    // standby between an old site and an old leader, and a new leader with old sites. An alert is due in each state.
    let leader = trial.cluster.leader().await.unwrap();
    let coordinator = |nth| Node::Coordinator((leader + nth) % 3);
    let steps = [
        (vec![Node::Site(0)], vec![3]),
        (vec![coordinator(1), Node::Site(1)], vec![3, 6]),
        (vec![coordinator(2), coordinator(0)], vec![3, 6]),
        (vec![Node::Site(2), Node::Site(3)], vec![6]),
    ];
    let mut alerts = Vec::new();
    for (nth, (upgraded, spoken)) in steps.into_iter().enumerate() {
        // The fleet has just begun to fire. Each restart is given 3 s, so the second meets the recovery.
        let crossed_ms = crossing_ms(&trial, &traffic, nth);
        for (node, after_ms) in upgraded.into_iter().zip([2_000, 5_000]) {
            trial.run_until(crossed_ms + after_ms).await.unwrap();
            upgrade(&mut trial, node).await;
        }
        trial.run_until(crossed_ms + 9_500).await.unwrap();
        let cut = next_cut(&trial, "the next alert", |status| status.status == State::Firing).await;
        alerts.push(cut.epoch);
        assert_eq!(versions(&trial.cluster, &nodes).await, spoken, "after step {nth}");
    }
    next_cut(&trial, "the last recovery", |status| status.status == State::Safe).await;

    let (report, cluster) = judge(trial).await;
    assert!(report.verdict.alert_delays_ms.len() >= alerts.len(), "{report}");
    alerts.into_iter().for_each(|epoch| audit(&cluster, epoch));
}
