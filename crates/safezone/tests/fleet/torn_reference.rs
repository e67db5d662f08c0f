//! A leader that dies in the middle of a resync.

use std::time::Duration;

use safezone_coordinator::json::State;
use safezone_lab::clock;
use safezone_lab::cluster::{Cluster, Node, Party, wait_until};
use safezone_lab::promises::{DEADLINE_MS, FaultKind};

use crate::harness::{audit, crossing_ms, judge, replicated, start, state, traffic};

/// No other message to a site is this long: a reference holds 31 sums.
const REFERENCE_BYTES: u64 = 62;

async fn bytes_received(cluster: &Cluster, site: usize) -> u64 {
    let answer =
        cluster.http().get(format!("{}/metrics", cluster.url(Node::Site(site)))).send().await.unwrap();
    let metrics = answer.text().await.unwrap();
    let series = metrics.split_once("safezone_link_bytes_total{direction=\"received\"} ").unwrap().1;
    series.lines().next().unwrap().parse().unwrap()
}

#[tokio::test]
async fn a_reference_that_reaches_only_half_of_the_sites_hides_no_crossing() {
    // After a calm spell the rule is watched by a zone, and the leader can afford a new reference.
    let traffic = traffic("step", 8);
    let mut trial = start(replicated(&traffic), &traffic).await;
    let (leader, crossing_ms) = (trial.cluster.leader().await.unwrap(), crossing_ms(&trial, &traffic, 0));

    // The flood that takes the value across makes the leader send a new reference. Only the first region can hear it.
    trial.run_until(crossing_ms - 1000).await.unwrap();
    let (cluster, torn_ms) = (&trial.cluster, clock::unix_ms());
    cluster.network().partition(|from, to| (from, to) == (Party::Coordinator(leader), Party::Region(1)));
    clock::sleep_until(torn_ms + 20).await;
    let before = [bytes_received(cluster, 0).await, bytes_received(cluster, 1).await];
    let has_it = async |site: usize| bytes_received(cluster, site).await >= before[site] + REFERENCE_BYTES;
    let arrived = async || has_it(0).await.then_some(());
    wait_until("the first region has a new reference", Duration::from_secs(3), arrived).await.unwrap();
    let is_torn = !has_it(1).await;
    trial.cluster[Node::Coordinator(leader)].kill();
    trial.note_fault(FaultKind::CoordinatorLost(leader), torn_ms..u64::MAX);
    assert!(is_torn, "the second region got the reference too");

    let alert = state(&trial, State::Firing).await;
    trial.run_until(crossing_ms + DEADLINE_MS + 500).await.unwrap();
    let (report, cluster) = judge(trial).await;
    assert_eq!(report.verdict.alert_delays_ms.len(), 1, "{report}");
    audit(&cluster, alert.status.epoch);
}
