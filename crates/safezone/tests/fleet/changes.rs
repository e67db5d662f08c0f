//! Changing the fleet and its rules while it runs.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use safezone_coordinator::json::{Cut, ReasonCode, RuleStatus, State};
use safezone_lab::bench::{Fault, Signal, Trial};
use safezone_lab::clock;
use safezone_lab::cluster::{Cluster, Node, Spec, wait_until};
use safezone_lab::load::Format;
use safezone_lab::promises::{Applied, DEADLINE_MS, FaultKind};

use crate::harness::{
    any_coordinator, audit, crossing_traffic, is_certain, judge, lone, next_cut, replicated, safezone, sight,
    start,
};

/// Its sums are new to the sites, so they must fill its window from their logs.
const NEW_RULE: &str = r#"
[[rule]]
name = "uneven-latency"
value = "mean(latency_ms^2) / mean(latency_ms)^2"
where = "origin == 'origin-0'"
above = 1.01
"#;

/// Runs `safezone sites …`, and gives the time during which the site was joining or leaving.
fn change_fleet(trial: &mut Trial, verb: &str, site: usize) -> Range<u64> {
    let asked_ms = clock::unix_ms();
    safezone(&["sites", verb, &format!("site-{site}"), "--url", &any_coordinator(&trial.cluster)]);
    let moving = asked_ms..clock::unix_ms() + DEADLINE_MS;
    trial.note_fault(FaultKind::Moving(site), moving.clone());
    moving
}

fn covers(cut: &Cut, site: &str) -> bool {
    cut.sites.iter().any(|inputs| inputs.site == site)
}

#[tokio::test]
async fn each_cut_covers_the_fleet_of_its_time_as_sites_are_added_and_retired() {
    let traffic = crossing_traffic(8);
    let mut trial = start(Spec { sites: 7, ..replicated(&traffic) }, &traffic).await;
    let first = next_cut(&trial, "a cut of the first fleet", is_certain).await;

    let newcomer = trial.cluster.add_site("site-7").unwrap();
    trial.restart(newcomer).await.unwrap();
    trial.feed(7).unwrap();
    let joining = change_fleet(&mut trial, "add", 7);
    trial.note_fault(FaultKind::NotInFleet(7), 0..joining.start);
    let grown = next_cut(&trial, "a cut with the new site", is_certain).await;

    let leaving = change_fleet(&mut trial, "retire", 2);
    trial.note_fault(FaultKind::NotInFleet(2), leaving.end..u64::MAX);
    trial.run_until(leaving.end).await.unwrap();
    let shrunk = next_cut(&trial, "a cut without the old site", is_certain).await;

    assert_eq!(
        [&first, &grown, &shrunk].map(|cut| (covers(cut, "site-7"), covers(cut, "site-2"))),
        [(false, true), (true, true), (true, false)]
    );
    assert!(first.fleet_version < grown.fleet_version && grown.fleet_version < shrunk.fleet_version);
    judge(trial).await;
}

#[tokio::test]
async fn two_processes_with_one_name_make_the_status_uncertain() {
    let traffic = crossing_traffic(4);
    let mut trial = start(lone(&traffic), &traffic).await;
    let (duplicate, from_ms) = (trial.cluster.add_site("site-1").unwrap(), clock::unix_ms());
    trial.restart(duplicate).await.unwrap();

    let caught = sight(&trial, "the duplicate is caught", |status| {
        status.reason_code == Some(ReasonCode::DuplicateSite)
    })
    .await;
    assert!(caught.status.reason.unwrap().contains("site-1"));
    trial.cluster[duplicate].kill();

    // Only a lease of silence shows that it is gone.
    let doubted_ms = traffic.rules().lease_ms();
    trial.note_fault(
        FaultKind::Duplicate { site: 1, lacks_from: Default::default() },
        from_ms..clock::unix_ms() + doubted_ms,
    );
    next_cut(&trial, "the status is certain again", is_certain).await;
    judge(trial).await;
}

#[tokio::test]
async fn a_rule_applied_as_the_leader_is_killed_is_true_over_its_whole_window() {
    let traffic = crossing_traffic(8);
    let config = format!("{}{NEW_RULE}", traffic.rules().source());
    let cluster = Cluster::start(replicated(&traffic)).await.unwrap();
    let (file, url) = (cluster.dir().join("new.toml"), any_coordinator(&cluster));
    std::fs::write(&file, &config).unwrap();
    let mut trial = Trial::over(cluster, Arc::clone(&traffic), Format::Ndjson, &[&config]).unwrap();
    trial.run_until(trial.time_of(0) + 11_000).await.unwrap();

    // The leader dies once it has stored the change, which is before any site can have filled the rule.
    let (leader, asked_ms) = (Node::Coordinator(trial.cluster.leader().await.unwrap()), clock::unix_ms());
    let applying =
        std::thread::spawn(move || safezone(&["rules", "apply", file.to_str().unwrap(), "--url", &url]));
    let stored = async || (trial.cluster.get(leader, "/v1/config").await?["version"] == 2).then_some(());
    wait_until("the change is stored", Duration::from_secs(30), stored).await.unwrap();
    let active = trial.inject(Fault::Leader(Signal::Kill)).await.unwrap();
    let is_judged = |status: &RuleStatus| status.rule == "uneven-latency" && is_certain(status);
    let first = trial.sight("the new rule has a value", is_judged).await.unwrap();
    assert_eq!((first.status.status, first.status.rules_version), (State::Firing, 2));
    assert!(first.at_ms < asked_ms + 5000, "the window must come from the logs, not from waiting");
    assert!(applying.join().unwrap().contains("version 2"));
    trial.note_config(Applied { version: 2, asked_ms, settled_ms: first.at_ms });

    next_cut(&trial, "the old rules go on", is_certain).await;
    trial.heal(active).await.unwrap();
    let (_, cluster) = judge(trial).await;
    audit(&cluster, first.status.epoch);
}
