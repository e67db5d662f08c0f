//! The protocol, told as transcripts. Read the snapshots beside this file; regenerate them with
//! `INSTA_UPDATE=always cargo test -p safezone-protocol`. The rule is `entropy(origin)` below 0.8.

#![allow(clippy::cast_possible_truncation, clippy::unwrap_used, reason = "a test makes its own data")]

mod absences;
mod busy_leader;
mod deferred_replies;
mod edit_checks;
mod edit_costs;
mod edits_during_faults;
mod edits_in_a_row;
mod errands;
mod estimates;
mod families;
mod floods;
mod floors;
mod forks;
mod generations;
mod gone_fields;
mod goodbyes;
mod groups;
mod hand_overs;
mod holders;
mod holes;
mod hostile;
mod incident_properties;
mod incidents;
mod key_leases;
mod keyed_waits;
mod lanes;
mod last_words;
mod late_rounds;
mod listed_values;
mod lookups;
mod lost_memory;
mod lost_store;
mod lost_with_the_leader;
mod mass_changes;
mod message_sizes;
mod mirrors;
mod new_stores;
mod old_disks;
mod old_keys;
mod outages;
mod pages;
mod records;
mod regions;
mod restarts;
mod restores;
mod returns;
mod room;
mod rows;
mod scopes;
mod shadow;
mod shorter_beat;
mod slices;
mod sources;
mod stage;
mod starvation;
mod storm_labels;
mod storms;
mod switches;
mod takeovers;
mod tap;
mod tell;
mod unconfirmed;
mod uncounted;
mod unknowns;
mod waits;
mod witnesses;
mod work;

use insta::assert_snapshot;
use safezone_protocol::store::{Fleet, Maintenance};
use safezone_protocol::{SiteId, Status};
use stage::Stage;

#[test]
fn a_new_leader_takes_a_cut_and_hands_out_a_reference() {
    assert_snapshot!(Stage::new(1).run(3_000));
}

#[test]
fn a_calm_fleet_sends_only_heartbeats() {
    assert_snapshot!(Stage::settled(1).run(20_000));
}

#[test]
fn a_broken_floor_costs_one_site_a_report() {
    let mut stage = Stage::settled(1);
    stage.run(1_500);
    stage.growth[0] = [220, -220];
    assert_snapshot!(stage.run(12_000));
}

#[test]
fn a_steady_crossing_is_forecast_and_cut_as_it_happens() {
    let mut stage = Stage::settled(1);
    stage.growth = [[200, -200]; 3];
    assert_snapshot!(stage.run(20_000));
}

#[test]
fn a_sudden_crossing_is_found_at_the_next_beat() {
    let mut stage = Stage::settled(1);
    stage.windows[1] = [900_000, 50_000];
    assert_snapshot!(stage.run(4_000));
}

#[test]
fn a_lost_site_is_left_out_and_rejoins_alone() {
    let mut stage = Stage::settled(1);
    stage.cut_off.insert((2, 0));
    let lost = stage.run(12_000);
    stage.cut_off.clear();
    assert_snapshot!(lost + "        site-2 can be reached again\n" + &stage.run(6_000));
}

#[test]
fn a_site_that_cannot_reach_the_leader_goes_through_a_standby() {
    let mut stage = Stage::settled(2);
    stage.cut_off.insert((1, 0));
    stage.windows[1] = [900_000, 50_000];
    assert_snapshot!(stage.run(3_000));
}

#[test]
fn a_report_between_heartbeats_is_repeated_to_a_standby() {
    let mut stage = Stage::settled(2);
    stage.run(1_500);
    stage.cut_off.insert((1, 0));
    stage.windows[1] = [900_000, 50_000];
    assert_snapshot!(stage.run(3_000));
}

#[test]
fn a_standby_takes_over_from_a_dead_leader() {
    let mut stage = Stage::settled(3);
    stage.dead = Some(0);
    stage.windows[1] = [900_000, 50_000];
    assert_snapshot!(stage.run(3_000));
}

#[test]
fn a_cut_that_was_taken_during_a_slow_claim_is_stored_as_soon_as_the_claim_is() {
    let mut stage = Stage::settled(3);
    stage.copy_store();
    (stage.dead, stage.claim_ms, stage.windows[1]) = (Some(0), 1_000, stage::SKEWED);
    assert!((0..300).any(|_| stage.run(10).contains("c1 leads")));
    let transcript = stage.run(1_020);
    assert!(transcript.contains("FIRING"), "{transcript}");
}

#[test]
fn a_leader_that_wakes_serves_nothing_until_it_has_cut_again() {
    let mut stage = Stage::settled(1);
    stage.dead = Some(0);
    stage.windows[1] = [900_000, 50_000];
    stage.run(3_500);
    stage.dead = None;
    let transcript: String = (0..100).map_while(|_| (!stage.is_serving()).then(|| stage.run(10))).collect();
    assert!(stage.is_serving() && transcript.contains("FIRING"), "{transcript}");
}

#[test]
fn a_window_that_fills_during_a_failover_is_not_blamed_on_missing_sites() {
    for filled_ms in (0..1_000).step_by(50) {
        let mut stage = Stage::settled(3);
        (stage.dead, stage.filling) = (Some(0), true);
        let filling = stage.run(filled_ms);
        stage.filling = false;
        let transcript = filling + &stage.run(3_000);
        assert!(transcript.contains("SAFE") && !transcript.contains("MissingSites"), "{transcript}");
    }
}

#[test]
fn movers_are_measured_from_before_a_change_of_the_fleet() {
    let edits: [fn(&mut Fleet); 2] = [
        |fleet| fleet.sites[2].retired = true,
        |fleet| {
            fleet.sites[2].maintenance = Some(Maintenance { until_unix_ms: u64::MAX, reason: String::new() })
        },
    ];
    for edit in edits {
        let mut stage = Stage::settled(1);
        let calm_tick = stage.last_change.as_ref().unwrap().status.decision().unwrap().cut.tick;
        stage.edit_fleet(edit);
        stage.run(3_000);
        stage.windows[1] = [900_000, 50_000];
        stage.run(3_000);
        let Status::Firing(decision) = stage.last_change.unwrap().status else { panic!("it does not fire") };
        assert_eq!(decision.moved_since, Some(calm_tick));
        assert_eq!(Vec::from_iter(decision.movers.iter().map(|mover| mover.site)), [SiteId(1)]);
    }
}

/// A new leader cuts whichever tick has just ended. That cut is complete only once it stops waiting for a silent site,
/// and by then two beats may have begun.
#[test]
fn a_cut_that_completes_over_a_beat_late_is_judged() {
    for tenths in 0..15 {
        let mut stage = Stage::settled(3);
        stage.run(100 * tenths);
        stage.dead = Some(0);
        stage.cut_off.extend([(2, 1), (2, 2)]);
        let transcript = stage.run(5_000);
        let asked = transcript.split_once("c1 → site-2  send sums at ").unwrap().1.split_whitespace().next();
        let first = transcript.lines().find(|line| line.contains("***")).unwrap();
        assert!(first.ends_with(&format!("over 2 sites at {}", asked.unwrap())), "{transcript}");
    }
}
