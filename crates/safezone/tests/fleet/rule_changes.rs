//! Changing the rules of a fleet under load.

use safezone_coordinator::json::{Config, State};
use safezone_lab::bench::{Fault, Signal, Trial};
use safezone_lab::clock;
use safezone_lab::cluster::{Cluster, Node};
use safezone_lab::load::Format;
use safezone_lab::promises::Applied;

use crate::harness::{client, crossing_traffic, judge, lone, on_etcd, state};

const NEW_RULE: &str =
    "\n[[rule]]\nname = 'spread'\nvalue = 'mean(latency_ms^3) / mean(latency_ms)^3'\nabove = 0.5\n";

/// The checker recomputes the new rule's cuts over the whole window, most of which is older than the rule.
#[tokio::test]
async fn a_rule_applied_to_a_paused_leader_reaches_a_site_that_was_down() {
    let traffic = crossing_traffic(4);
    let next = format!("{}{NEW_RULE}", traffic.rules().source());
    let cluster = Cluster::start(on_etcd(lone(&traffic))).await.unwrap();
    let mut trial = Trial::over(cluster, traffic.clone(), Format::Ndjson, &[&next]).unwrap();
    trial.run_until(trial.time_of(traffic.fill_ticks())).await.unwrap();
    state(&trial, State::Firing).await;
    let standby = Node::Coordinator((trial.cluster.leader().await.unwrap() + 2) % 3);
    let client = client(&[trial.cluster.url(standby).to_owned()]);
    let site = trial.inject(Fault::Site(Signal::Kill, 3)).await.unwrap();

    // The standby forwards the call to a leader that never answers.
    let leader = trial.inject(Fault::Leader(Signal::Pause)).await.unwrap();
    let asked_ms = clock::unix_ms();
    let version = client.apply(&next, false).await.unwrap().version;
    trial.heal(leader).await.unwrap();
    trial.run_until(asked_ms + 4000).await.unwrap();

    // The next leader dies with the rule stored, and one site yet to hear of it.
    let leader = trial.inject(Fault::Leader(Signal::Kill)).await.unwrap();
    trial.heal(site).await.unwrap();
    trial.heal(leader).await.unwrap();
    let alert = trial.sight("the new rule fires", |status| status.rule == "spread" && status.value.is_some());
    let alert = alert.await.unwrap();
    assert_eq!((alert.status.status, alert.status.rules_version), (State::Firing, version));
    assert_eq!(client.get::<Config>("/v1/config").await.unwrap(), Config { version, source: next });
    trial.note_config(Applied { version, asked_ms, settled_ms: alert.at_ms });
    state(&trial, State::Safe).await;
    judge(trial).await;
}
