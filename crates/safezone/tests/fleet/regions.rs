//! Three coordinators that are far apart, each beside its member of etcd.

use std::time::Duration;

use safezone_coordinator::json::State;
use safezone_lab::bench::{Fault, Signal};
use safezone_lab::cluster::{Role, Spec};
use safezone_lab::promises::DEADLINE_MS;

use crate::harness::{
    RULE, crossing_ms, crossing_traffic, judge, lasting_crossings, replicated, start, state,
};

#[tokio::test]
async fn every_replica_answers_when_they_are_150_ms_apart_and_says_that_the_3_s_are_at_risk() {
    let traffic = crossing_traffic(4);
    let spec = Spec { coordinator_round_trip: Duration::from_millis(150), ..replicated(&traffic) };
    let mut trial = start(spec, &traffic).await;
    trial.run_until(crossing_ms(&trial, &traffic, 1)).await.unwrap();
    let http = trial.cluster.http();
    let ask = async |url: String| {
        for _ in 0..20 {
            let answer = http.get(format!("{url}/v1/rules/{RULE}")).send().await.unwrap();
            assert!(answer.status().is_success(), "{url}: {}", answer.text().await.unwrap());
        }
        let metrics = http.get(format!("{url}/metrics")).send().await.unwrap().text().await.unwrap();
        let worst = metrics.lines().find_map(|line| line.strip_prefix("safezone_worst_case_alert_seconds "));
        assert!(worst.unwrap().parse::<f64>().unwrap() > 3.0, "{metrics}");
    };
    futures::future::join_all(trial.cluster.urls(Role::Coordinator).into_iter().map(ask)).await;
}

#[tokio::test]
async fn both_leaders_freezing_delays_no_alert_past_3_s_when_they_are_70_ms_apart() {
    let traffic = lasting_crossings(4);
    let spec = Spec { coordinator_round_trip: Duration::from_millis(70), ..replicated(&traffic) };
    let mut trial = start(spec, &traffic).await;
    for (nth, after_ms) in [(1, 100), (2, 400)] {
        let crossing_ms = crossing_ms(&trial, &traffic, nth);
        trial.run_until(crossing_ms + after_ms).await.unwrap();
        let active = trial.inject(Fault::BothLeaders(Signal::Pause)).await.unwrap();
        state(&trial, State::Firing).await;
        trial.run_until(crossing_ms + DEADLINE_MS + 500).await.unwrap();
        trial.heal(active).await.unwrap();
    }
    judge(trial).await;
}
