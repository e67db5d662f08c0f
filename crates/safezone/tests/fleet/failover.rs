//! Three coordinators, whose leader is lost at the worst times.

use std::time::{Duration, Instant};

use safezone_coordinator::json::State;
use safezone_lab::bench::{Fault, Signal};
use safezone_lab::cluster::{Cluster, Node};
use safezone_lab::promises::DEADLINE_MS;

use crate::harness::{RULE, audit, crossing_ms, crossing_traffic, judge, replicated, start, state};

/// Does each fault at one crossing, this many ms after it, and holds it until the alert is overdue.
async fn alerts_come_in_time_despite(injected: &[(Fault, i64)]) {
    let traffic = crossing_traffic(8);
    let mut trial = start(replicated(&traffic), &traffic).await;
    let mut alerts = Vec::new();
    for (nth, &(fault, after_ms)) in injected.iter().enumerate() {
        let crossing_ms = crossing_ms(&trial, &traffic, nth);
        trial.run_until(crossing_ms.saturating_add_signed(after_ms)).await.unwrap();
        let active = trial.inject(fault).await.unwrap();
        alerts.push(state(&trial, State::Firing).await.status.epoch);
        trial.run_until(crossing_ms + DEADLINE_MS + 500).await.unwrap();
        trial.heal(active).await.unwrap();
    }
    trial.cluster.ready().await.unwrap();

    let (report, cluster) = judge(trial).await;
    assert_eq!(report.verdict.alert_delays_ms.len(), injected.len(), "{report}");
    alerts.into_iter().for_each(|epoch| audit(&cluster, epoch));
}

#[tokio::test]
async fn a_killed_leader_delays_no_alert_past_3_s_even_with_etcds_leader() {
    alerts_come_in_time_despite(&[
        (Fault::Leader(Signal::Kill), -100),
        (Fault::BothLeaders(Signal::Kill), 200),
    ])
    .await;
}

#[tokio::test]
async fn a_paused_leader_delays_no_alert_past_3_s_even_with_etcds_leader() {
    alerts_come_in_time_despite(&[
        (Fault::Leader(Signal::Pause), -100),
        (Fault::BothLeaders(Signal::Pause), 200),
    ])
    .await;
}

#[tokio::test]
async fn a_leader_that_is_cut_off_from_the_sites_alone_hides_no_crossing() {
    alerts_come_in_time_despite(&[(Fault::LeaderCutFromSites, -1000), (Fault::LeaderCutFromSites, 0)]).await;
}

#[tokio::test]
async fn a_leader_that_is_cut_off_from_everything_hides_no_crossing() {
    alerts_come_in_time_despite(&[(Fault::LeaderIsolated, -1000), (Fault::LeaderIsolated, 0)]).await;
}

#[tokio::test]
async fn the_last_coordinator_answers_503_and_statuses_are_back_within_3_s_of_a_second() {
    let mut cluster = Cluster::start(replicated(&crossing_traffic(2))).await.unwrap();
    let path = format!("/v1/rules/{RULE}");
    // The one that is left is the leader at first, and then a standby.
    for places in [0, 1] {
        let leader = cluster.leader().await.unwrap();
        let [last, second, third] = [0, 1, 2].map(|place| Node::Coordinator((leader + places + place) % 3));
        let before = cluster.get(last, &path).await.unwrap();
        [second, third].into_iter().for_each(|node| cluster[node].kill());
        tokio::time::sleep(Duration::from_secs(1)).await;
        let since = Instant::now();
        while since.elapsed() < Duration::from_millis(DEADLINE_MS) {
            let answer = cluster.http().get(format!("{}{path}", cluster.url(last))).send().await.unwrap();
            assert_eq!(answer.status(), 503);
        }

        cluster.spawn(second).unwrap();
        let since = Instant::now();
        let after = loop {
            assert!(since.elapsed() < Duration::from_millis(DEADLINE_MS), "no status yet");
            if let Some(status) = cluster.get(last, &path).await {
                break status;
            }
        };
        assert!(after["epoch"].as_u64() > before["epoch"].as_u64(), "{before} and then {after}");
        cluster.spawn(third).unwrap();
        cluster.ready().await.unwrap();
    }
}
