//! Sites that are away, or that come back without what they acknowledged.

use std::fs;
use std::ops::RangeInclusive;
use std::process::Command;

use safezone_coordinator::json::{ReasonCode, RuleStatus, State};
use safezone_lab::bench::{ActiveFault, Fault, Signal, Trial};
use safezone_lab::clock;
use safezone_lab::cluster::Node;
use safezone_lab::promises::FaultKind;
use safezone_protocol::{TICK_MS, Tick};

use crate::harness::{
    audit, crossing_traffic, is_certain, judge, lasting_crossings, lone, next_cut, replicated, sight, start,
    state,
};

const SITE: usize = 3;
const WINDOW_MS: u64 = 10_000;

fn finds(across: bool) -> impl Fn(&RuleStatus) -> bool {
    move |status| status.partial.is_some_and(|partial| partial.across == across)
}

async fn the_rest_are_still_watched_with_one_site_paused(sites: usize) {
    let traffic = lasting_crossings(sites);
    let mut trial = start(replicated(&traffic), &traffic).await;
    let active = trial.inject(Fault::Site(Signal::Pause, SITE)).await.unwrap();
    trial.run_until(clock::unix_ms() + traffic.rules().lease_ms()).await.unwrap();

    next_cut(&trial, "the rest have recovered", finds(false)).await;
    let cut = next_cut(&trial, "the rest have crossed", finds(true)).await;
    assert!(
        cut.partial && cut.sites.len() == sites - 1 && cut.sites.iter().all(|inputs| inputs.site != "site-3")
    );
    assert_eq!(state(&trial, State::Uncertain).await.status.missing_sites, ["site-3"]);
    audit(&trial.cluster, cut.epoch);

    trial.heal(active).await.unwrap();
    next_cut(&trial, "the site is back", is_certain).await;
    let (report, _) = judge(trial).await;
    assert!(!report.verdict.partial_delays_ms.is_empty(), "{report}");
}

#[tokio::test]
async fn with_one_site_paused_the_others_cuts_go_on_and_give_a_partial_finding() {
    the_rest_are_still_watched_with_one_site_paused(8).await;
}

#[tokio::test]
#[ignore = "needs a machine that can run 800 sites"]
async fn with_one_site_of_800_paused_the_others_cuts_go_on_and_give_a_partial_finding() {
    the_rest_are_still_watched_with_one_site_paused(800).await;
}

/// Kills the site, and waits until no batch can be stamped with a tick from before.
async fn take_down(trial: &mut Trial) -> (ActiveFault, Tick) {
    let active = trial.inject(Fault::Site(Signal::Kill, SITE)).await.unwrap();
    let last_tick = Tick::at(clock::unix_ms());
    trial.run_until(last_tick.end_ms() + TICK_MS).await.unwrap();
    (active, last_tick)
}

/// Brings the site back without its input of some ticks.
async fn the_loss_is_noticed_until_it_leaves_the_window(
    mut trial: Trial,
    active: ActiveFault,
    ticks: RangeInclusive<Tick>,
) {
    let lost_ms = ticks.end().end_ms();
    trial.heal(active).await.unwrap();
    let lost = FaultKind::InputLost { site: SITE, ticks, noticeable: true };
    trial.note_fault(lost, lost_ms..clock::unix_ms() + WINDOW_MS);

    let names_the_loss = |status: &RuleStatus| status.reason_code == Some(ReasonCode::LostInput);
    sight(&trial, "the loss is noticed", |status| names_the_loss(status) && status.partial.is_some()).await;
    let whole = next_cut(&trial, "the loss has left the window", is_certain).await;
    assert!(Tick(whole.tick).end_ms() + 2 * TICK_MS >= lost_ms + WINDOW_MS);
    judge(trial).await;
}

#[tokio::test]
async fn a_wiped_site_keeps_the_status_uncertain_until_its_loss_has_left_the_window() {
    let traffic = crossing_traffic(4);
    let mut trial = start(lone(&traffic), &traffic).await;
    next_cut(&trial, "the coordinator knows of the site's input", is_certain).await;

    let (active, last_tick) = take_down(&mut trial).await;
    trial.cluster.wipe(Node::Site(SITE)).unwrap();
    the_loss_is_noticed_until_it_leaves_the_window(trial, active, Tick(0)..=last_tick).await;
}

#[tokio::test]
async fn a_loss_stays_known_when_the_store_is_wiped_too() {
    let traffic = crossing_traffic(4);
    let mut trial = start(lone(&traffic), &traffic).await;
    next_cut(&trial, "the coordinator knows of the site's input", is_certain).await;
    let (active, last_tick) = take_down(&mut trial).await;
    trial.cluster.wipe(Node::Site(SITE)).unwrap();
    trial.heal(active).await.unwrap();
    let lost = FaultKind::InputLost { site: SITE, ticks: Tick(0)..=last_tick, noticeable: true };
    trial.note_fault(lost, last_tick.end_ms()..clock::unix_ms() + WINDOW_MS);
    sight(&trial, "the loss is noticed", |status| status.reason_code == Some(ReasonCode::LostInput)).await;

    let active = trial.inject(Fault::Leader(Signal::Kill)).await.unwrap();
    trial.cluster.wipe(Node::Coordinator(0)).unwrap();
    trial.heal(active).await.unwrap();
    let whole = next_cut(&trial, "the loss has left the window", is_certain).await;
    assert!(Tick(whole.tick) + 2 >= last_tick + WINDOW_MS / TICK_MS);
    judge(trial).await;
}

#[tokio::test]
async fn a_site_back_from_an_old_disk_keeps_the_status_uncertain_until_its_loss_has_left_the_window() {
    let traffic = crossing_traffic(4);
    let mut trial = start(lone(&traffic), &traffic).await;
    let (data, backup) =
        (trial.cluster[Node::Site(SITE)].entry.data.clone(), trial.cluster.dir().join("backup"));
    let (active, backup_tick) = take_down(&mut trial).await;
    assert!(Command::new("cp").arg("-R").args([&data, &backup]).status().unwrap().success());
    trial.heal(active).await.unwrap();
    next_cut(&trial, "the coordinator knows of newer input", is_certain).await;

    let (active, last_tick) = take_down(&mut trial).await;
    trial.cluster.wipe(Node::Site(SITE)).unwrap();
    fs::rename(backup, data).unwrap();
    the_loss_is_noticed_until_it_leaves_the_window(trial, active, backup_tick + 1..=last_tick).await;
}
