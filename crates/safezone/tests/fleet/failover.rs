//! Three coordinators, whose leader is lost at the worst times.

use safezone_coordinator::json::State;
use safezone_lab::bench::{Blow, Harm};
use safezone_lab::promises::DEADLINE_MS;

use crate::harness::{audit, crossing_ms, crossing_traffic, judge, replicated, start, state};

/// Does each harm at one crossing, this many ms after it, and holds it until the alert is overdue.
async fn alerts_come_in_time_despite(harms: &[(Harm, i64)]) {
    let traffic = crossing_traffic(8);
    let mut trial = start(replicated(&traffic), &traffic).await;
    let mut alerts = Vec::new();
    for (nth, &(harm, after_ms)) in harms.iter().enumerate() {
        let crossing_ms = crossing_ms(&trial, &traffic, nth);
        trial.run_until(crossing_ms.saturating_add_signed(after_ms)).await.unwrap();
        let wound = trial.hurt(harm).await.unwrap();
        alerts.push(state(&trial, State::Firing).await.status.epoch);
        trial.run_until(crossing_ms + DEADLINE_MS + 500).await.unwrap();
        trial.mend(wound).await.unwrap();
    }
    trial.cluster.ready().await.unwrap();

    let (report, cluster) = judge(trial).await;
    assert_eq!(report.verdict.alert_delays_ms.len(), harms.len(), "{report}");
    alerts.into_iter().for_each(|epoch| audit(&cluster, epoch));
}

#[tokio::test]
async fn a_killed_leader_delays_no_alert_past_3_s_even_with_etcds_leader() {
    alerts_come_in_time_despite(&[(Harm::Leader(Blow::Kill), -100), (Harm::BothLeaders(Blow::Kill), 200)])
        .await;
}

#[tokio::test]
async fn a_paused_leader_delays_no_alert_past_3_s_even_with_etcds_leader() {
    alerts_come_in_time_despite(&[(Harm::Leader(Blow::Pause), -100), (Harm::BothLeaders(Blow::Pause), 200)])
        .await;
}

#[tokio::test]
async fn a_leader_that_is_cut_off_from_the_sites_alone_hides_no_crossing() {
    alerts_come_in_time_despite(&[(Harm::LeaderCutFromSites, -1000), (Harm::LeaderCutFromSites, 0)]).await;
}

#[tokio::test]
async fn a_leader_that_is_cut_off_from_everything_hides_no_crossing() {
    alerts_come_in_time_despite(&[(Harm::LeaderIsolated, -1000), (Harm::LeaderIsolated, 0)]).await;
}
