//! Scenarios replayed by the backtest.

#![allow(clippy::unwrap_used, reason = "a test makes its own data")]

use std::time::Duration;

use safezone_backtest::{Change, Failover, Options, Outcome, Protocol, State, Stop, replay};
use safezone_lab::scenario::{self, Scenario, Story};
use safezone_protocol::Epoch;

fn options(protocols: &[Protocol]) -> Options {
    Options { protocols: protocols.into(), ..Options::default() }
}

fn play(scenario: &str, options: &Options) -> Outcome {
    play_for(3, scenario, options)
}

/// The story begins after a minute, in which the window fills.
fn play_for(story_minutes: u64, scenario: &str, options: &Options) -> Outcome {
    let minutes = |minutes: u64| Some(Duration::from_secs(60 * minutes));
    let size = scenario::Options {
        seed: 1,
        sites: Some(40),
        window: minutes(1),
        duration: minutes(story_minutes),
        ..Default::default()
    };
    replay(&mut Story::new(Scenario::load(scenario).unwrap().plan(&size).unwrap()), options, |_| {}).unwrap()
}

#[test]
fn every_protocol_keeps_the_promises_on_hard_traffic() {
    for scenario in ["surge", "hover-correlation", "square-wave", "drain", "sites-down-crossing", "flapping"]
    {
        for report in play(scenario, &options(&Protocol::ALL)).reports {
            assert_eq!(report.broken_promises, [""; 0], "{} on {scenario}", report.protocol);
        }
    }
}

#[test]
fn push_costs_one_message_in_each_second_and_a_half() {
    let report = &play("hover", &options(&[Protocol::Push])).reports[0];
    assert_eq!(report.messages, 40 * 120);
}

#[test]
fn the_number_of_threads_changes_nothing() {
    let on = |threads| {
        serde_json::to_string(&play("hover", &Options { threads, ..options(&Protocol::ALL) }).reports)
    };
    assert_eq!(on(1).unwrap(), on(4).unwrap());
}

#[test]
fn the_checker_catches_each_kind_of_wrong_answer() {
    let mut outcome = play("sites-down-crossing", &options(&[Protocol::Push]));
    let mut caught = |spoil: fn(&mut Vec<Change>), reason: &str| {
        let mut changes = outcome.reports[0].changes.clone();
        spoil(&mut changes);
        let broken = outcome.broken_promises(&changes);
        assert!(broken.iter().any(|why| why.contains(reason)), "{reason}: {broken:?}");
    };
    caught(
        |changes| changes[0].value = changes[0].value.map(|value| value * 1.000_001),
        "but the inputs at tick",
    );
    caught(|changes| changes[0].status = State::Firing, "other side of the limit");
    caught(|changes| changes[0].status = State::Uncertain, "UncertainOnlyWithCause");
    caught(|changes| changes[0].left_out = vec![39], "leaves out site-39");
    caught(|changes| changes[2].at_ms += 3_000, "PartialInTime");
    caught(|changes| changes[1].epoch = changes[0].epoch, "EpochsRise");
    caught(|changes| changes.truncate(1), "UncertainPastLease");
}

/// A leader lasts a second or two at this loss, and about one in seven stores a finding. So a minute can pass without one,
/// and it is their rate that is judged. See journal/heavy-loss.md.
#[test]
fn a_fleet_outlives_the_links_that_heavy_loss_ends_and_its_lateness_is_counted() {
    let late_findings = [1, 2, 3, 4, 5, 6].map(|seed| {
        let options = Options { coordinators: 3, seed, ..Options::default() }.losing("30%".parse().unwrap());
        let report = &play_for(6, "waves", &options).reports[0];
        let of_most_sites =
            report.changes.iter().filter(|it| it.cut_tick.is_some() && it.left_out.len() < 20);
        let times_ms = Vec::from_iter(of_most_sites.map(|change| change.at_ms));
        assert!(times_ms.last() > Some(&300_000), "seed {seed} has findings only at {times_ms:?}");
        assert!(!report.late_under_loss.is_empty(), "seed {seed}");
        let broken = &report.broken_promises;
        assert!(broken.iter().all(|why| !why.contains("Cut")), "seed {seed}: {broken:?}");
        times_ms.iter().filter(|at_ms| **at_ms > 200_000).count()
    });
    let one_in_20_s = late_findings.len() * (420 - 200) / 20;
    assert!(late_findings.iter().sum::<usize>() >= one_in_20_s, "{late_findings:?}");
}

#[test]
fn a_standby_takes_over_from_a_leader_that_is_killed_or_paused() {
    let failover =
        |at_ms, stop| Failover { at_ms, stop, until_ms: at_ms + 5000, store_timeout_ms: Some(500) };
    let stops = [Stop::Kill, Stop::Pause, Stop::Kill, Stop::Kill];
    let failovers = (2..).zip(stops).map(|(nth, stop)| failover(nth * 40_000, stop)).collect();
    let report = &play("waves", &Options { coordinators: 3, failovers, ..Options::default() }).reports[0];
    assert_eq!(report.broken_promises, [""; 0]);
    assert_eq!(report.changes.chunk_by(|a, b| Epoch(a.epoch).term() == Epoch(b.epoch).term()).count(), 5);
}
