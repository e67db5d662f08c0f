//! Three coordinators that are far apart, each beside its member of etcd.

use std::time::Duration;

use safezone_coordinator::json::State;
use safezone_lab::bench::{Fault, Signal, Trial};
use safezone_lab::clock::unix_ms;
use safezone_lab::cluster::{Cluster, Node, Role, Spec, wait_until};
use safezone_lab::load::Format;
use safezone_lab::promises::{Applied, DEADLINE_MS};
use safezone_protocol::Epoch;

use crate::harness::{
    RULE, any_coordinator, crossing_ms, crossing_traffic, judge, lasting_crossings, replicated, safezone,
    start, state,
};
use crate::pages::chain::{PATIENCE, start_receiver};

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
async fn at_70_ms_apart_the_default_setting_warns_and_answers_rightly_until_it_is_corrected() {
    let (traffic, (receiver, received)) = (lasting_crossings(4), start_receiver().await.unwrap());
    let rules = |apart| format!("coordinators_apart = '{apart}'\n{}", traffic.rules().source());
    let mut spec = Spec {
        coordinator_round_trip: Duration::from_millis(70),
        config: rules("10ms"),
        ..replicated(&traffic)
    };
    spec.coordinator_flags.extend(["--webhook".into(), receiver]);
    let cluster = Cluster::start(spec).await.unwrap();
    let mut trial = Trial::over(cluster, traffic.clone(), Format::Ndjson, &[&rules("80ms")]).unwrap();
    let first = state(&trial, State::Safe).await;
    trial.run_until(crossing_ms(&trial, &traffic, 1) + DEADLINE_MS).await.unwrap();
    state(&trial, State::Firing).await;

    let cluster = &trial.cluster;
    let ask = async |node| {
        for _ in 0..20 {
            let answer = cluster.get(node, "/v1/rules").await.expect("every request is answered");
            assert!(answer["too_far_apart"].as_str().unwrap().contains("`coordinators_apart` is 10ms"));
        }
    };
    futures::future::join_all((0..3).map(Node::Coordinator).map(ask)).await;
    let ticket = async |status: &str| {
        let is_it = |page: &serde_json::Value| {
            page["alert"]["labels"]["alertname"] == "SafezoneCoordinatorsTooFarApart"
                && page["state"] == status
        };
        received.lock().unwrap().iter().any(|(_, page)| is_it(page)).then_some(())
    };
    wait_until("a ticket is raised", PATIENCE, async || ticket("firing").await).await.unwrap();
    trial.run_until(crossing_ms(&trial, &traffic, 2) + DEADLINE_MS).await.unwrap();
    let cluster = &trial.cluster;
    let file = cluster.dir().join("corrected.toml");
    std::fs::write(&file, rules("80ms")).unwrap();
    let asked_ms = unix_ms();
    let printed = safezone(&["rules", "apply", file.to_str().unwrap(), "--url", &any_coordinator(cluster)]);
    let settled_ms = unix_ms();
    assert!(printed.contains("coordinators_apart: 10ms -> 80ms"), "{printed}");
    wait_until("the ticket is resolved", PATIENCE, async || ticket("resolved").await).await.unwrap();
    let last = cluster.get(Node::Coordinator(0), &format!("/v1/rules/{RULE}")).await.unwrap();
    assert_eq!(Epoch(last["epoch"].as_u64().unwrap()).term(), Epoch(first.status.epoch).term());
    trial.note_config(Applied { version: 2, asked_ms, settled_ms });
    judge(trial).await;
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
