//! The promises, with one coordinator.

use safezone_coordinator::json::State;
use safezone_lab::bench::{Fault, Signal};
use safezone_lab::clock;

use crate::harness::{
    crossing_ms, crossing_traffic, is_certain, judge, lasting_crossings, lone, next_cut, start, state,
    traffic,
};

#[tokio::test]
async fn an_alert_comes_within_3_s_and_its_cut_gives_the_true_value() {
    let traffic = crossing_traffic(6);
    let mut trial = start(lone(&traffic), &traffic).await;
    trial.run_until(crossing_ms(&trial, &traffic, 1) + 3500).await.unwrap();

    let (report, _) = judge(trial).await;
    assert_eq!(report.verdict.alert_delays_ms.len(), 2);
    assert_eq!(report.verdict.recovery_delays_ms.len(), 1);
    assert!(report.alert_delay_worst_ms <= Some(3000));
    assert!(report.verdict.cuts_checked >= 4);
}

#[tokio::test]
async fn killing_sites_under_load_loses_and_doubles_nothing() {
    let traffic = lasting_crossings(4);
    let mut trial = start(lone(&traffic), &traffic).await;
    for kill in 0..12 {
        // Kills fall at every phase of a tick, so some come between the write and its answer.
        trial.run_until(clock::unix_ms() + 37).await.unwrap();
        let active = trial.inject(Fault::Site(Signal::Kill, kill % 4)).await.unwrap();
        trial.heal(active).await.unwrap();
    }
    // A restart can fit between two batches. This one waits, so that some batch has to be sent again.
    let active = trial.inject(Fault::Site(Signal::Kill, 0)).await.unwrap();
    trial.run_until(clock::unix_ms() + 300).await.unwrap();
    trial.heal(active).await.unwrap();
    // This cut's window holds every kill, and the checker recomputes it from what was acknowledged.
    next_cut(&trial, "a whole cut", is_certain).await;

    let (report, _) = judge(trial).await;
    assert!(report.retries > 0);
}

#[tokio::test]
async fn a_paused_site_makes_the_status_uncertain_within_its_lease() {
    let traffic = traffic("calm", 4);
    let mut trial = start(lone(&traffic), &traffic).await;
    state(&trial, State::Safe).await;

    let active = trial.inject(Fault::Site(Signal::Pause, 2)).await.unwrap();
    let lease_end_ms = clock::unix_ms() + traffic.rules().lease_ms();
    let uncertain = state(&trial, State::Uncertain).await;
    assert_eq!(uncertain.status.missing_sites, ["site-2"]);
    assert!(uncertain.at_ms <= lease_end_ms + 200, "{} ms late", uncertain.at_ms - lease_end_ms);
    trial.run_until(lease_end_ms + 1000).await.unwrap();

    trial.heal(active).await.unwrap();
    state(&trial, State::Safe).await;
    judge(trial).await;
}

#[tokio::test]
async fn a_restarted_coordinator_goes_on_with_higher_epochs() {
    let traffic = crossing_traffic(4);
    let mut trial = start(lone(&traffic), &traffic).await;
    let before = state(&trial, State::Firing).await.status.epoch;

    let active = trial.inject(Fault::Leader(Signal::Kill)).await.unwrap();
    trial.heal(active).await.unwrap();
    assert!(state(&trial, State::Safe).await.status.epoch > before);
    assert!(state(&trial, State::Firing).await.status.epoch > before);
    judge(trial).await;
}
