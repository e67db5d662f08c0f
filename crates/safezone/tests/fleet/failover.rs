//! Three coordinators, whose leader is lost at the worst times.

use safezone_coordinator::json::State;
use safezone_lab::bench::{Fault, Signal};
use safezone_lab::promises::DEADLINE_MS;

use crate::harness::{audit, crossing_ms, crossing_traffic, judge, replicated, start, state};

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
