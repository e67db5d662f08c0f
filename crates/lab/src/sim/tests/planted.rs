//! Bugs planted in the product, each of which the simulator must provoke and the checker must catch.

use safezone_protocol::planted::{Bug, plant};

use super::*;
use crate::promises::Promise;

/// Whether the bug makes a plan break a promise. Without the bug it must break none.
fn breaks(bug: Bug, plan: &Plan, promise: Promise) -> bool {
    assert_eq!(run(plan).verdict.broken, []);
    plant(Some(bug));
    let broken = run(plan).verdict.broken;
    plant(None);
    broken.iter().any(|broken| broken.promise == promise)
}

/// Resets of their links make the sites miss each reference from the crossing on. So they keep one for the safe
/// side, under which a recovery only raises their margins.
fn missed_references() -> impl Iterator<Item = Plan> {
    (0..20).map(|nth| {
        let end = 0.4 + 0.02 * f64::from(nth);
        let story = format!(
            "push = [{{ kind = 'shift', curve = [[0.1, 0], [0.1, 0.3], [{end}, 0.3], [{end}, 0]] }}]"
        );
        let (mut plan, crossing_ms) = plan(1, 5, &story);
        let reset = |at_ms| Episode {
            cue: Some(Cue::References(5)),
            ..episode(at_ms, 1, Mishap::Reset(Target::Leader, (0..5).collect()))
        };
        plan.episodes = (0..6).map(|beat| reset(crossing_ms + 1500 * beat)).collect();
        plan
    })
}

#[test]
fn acknowledging_before_the_fsync_is_caught() {
    let (mut plan, crossing_ms) = plan(1, 5, FLOOD);
    let power_loss = Mishap::PowerLoss(Target::Site(0), Disk::Intact);
    plan.episodes = vec![
        episode(crossing_ms - 9000, 4000, Mishap::SlowDisk(0)),
        episode(crossing_ms - 6000, 1000, power_loss),
    ];
    assert_eq!(run(&plan).verdict.broken, []);
    let broken = run(&Plan { acks_before_fsync: true, ..plan }).verdict.broken;
    assert!(broken.iter().any(|broken| broken.promise == Promise::InputKept), "{broken:?}");
}

#[test]
fn trusting_a_report_that_names_an_old_reference_is_caught() {
    assert!(missed_references().any(|plan| breaks(Bug::OldReferenceTrusted, &plan, Promise::RecoveryInTime)));
}

#[test]
fn a_zone_update_lost_in_a_reconnect_is_caught() {
    assert!(missed_references().any(|plan| breaks(Bug::LostZoneUpdate, &plan, Promise::RecoveryInTime)));
}

#[test]
fn a_lost_floor_is_caught() {
    let (mut plan, crossing_ms) = plan(1, 5, FLOOD);
    let cut = Mishap::CutSites(Target::Leader, vec![draw::scout(&plan.traffic).1], Way::In);
    plan.episodes = vec![episode(crossing_ms - 1000, 6000, cut)];
    assert!(breaks(Bug::LostFloor, &plan, Promise::AlertInTime));
}

#[test]
fn reusing_an_epoch_after_a_failover_is_caught() {
    let (mut plan, crossing_ms) = plan(1, 5, FLOOD);
    plan.episodes = vec![episode(crossing_ms, 5000, Mishap::Kill(Target::Leader, Disk::Intact))];
    assert!(breaks(Bug::EpochReused, &plan, Promise::EpochsRise));
}

#[test]
fn safe_with_a_lease_expired_is_caught() {
    let (mut plan, crossing_ms) = plan(1, 5, FLOOD);
    plan.episodes = vec![episode(crossing_ms - 15_000, 12_000, Mishap::Pause(Target::Site(0)))];
    assert!(breaks(Bug::SafePastLease, &plan, Promise::UncertainPastLease));
}

#[test]
fn a_cut_that_mixes_ticks_is_caught() {
    assert!(breaks(Bug::MixedTicks, &plan(1, 5, FLOOD).0, Promise::ConsistentCut));
}
