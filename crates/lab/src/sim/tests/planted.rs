//! Runs that would expose a bug in the product, if it had one.
//!
//! Each passes as the product stands. `scripts/plant-bugs.py` puts one bug at a time into a copy of the source,
//! and checks that the matching test then fails, and names the promise that it should.

use super::*;
use crate::promises::Promise;

fn assert_keeps_the_promises(plan: &Plan) {
    assert_eq!(run(plan).verdict.broken, []);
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
            ..episode(at_ms, 1, Fault::Reset(Target::Leader, (0..5).collect()))
        };
        plan.episodes = (0..6).map(|beat| reset(crossing_ms + 1500 * beat)).collect();
        plan
    })
}

#[test]
fn acknowledging_before_the_fsync_is_caught() {
    let (mut plan, crossing_ms) = plan(1, 5, FLOOD);
    let power_loss = Fault::PowerLoss(Target::Site(0), Disk::Intact);
    plan.episodes = vec![
        episode(crossing_ms - 9000, 4000, Fault::SlowDisk(0)),
        episode(crossing_ms - 6000, 1000, power_loss),
    ];
    assert_eq!(run(&plan).verdict.broken, []);
    let broken = run(&Plan { acks_before_fsync: true, ..plan }).verdict.broken;
    assert!(broken.iter().any(|broken| broken.promise == Promise::InputKept), "{broken:?}");
}

#[test]
fn sites_that_miss_a_reference_do_not_delay_a_recovery() {
    missed_references().for_each(|plan| assert_keeps_the_promises(&plan));
}

#[test]
fn a_lost_floor_does_not_delay_an_alert() {
    let (mut plan, crossing_ms) = plan(1, 5, FLOOD);
    let cut = Fault::CutSites(Target::Leader, vec![draw::scout(&plan.traffic).1], Way::In);
    for (seed, lead_ms) in (1..=4).flat_map(|seed| [0, 300, 600, 1000].map(|lead_ms| (seed, lead_ms))) {
        (plan.seed, plan.episodes) = (seed, vec![episode(crossing_ms - lead_ms, 6000, cut.clone())]);
        assert_keeps_the_promises(&plan);
    }
}

#[test]
fn epochs_rise_through_a_failover() {
    let (mut plan, crossing_ms) = plan(1, 5, FLOOD);
    plan.episodes = vec![episode(crossing_ms, 5000, Fault::Kill(Target::Leader, Disk::Intact))];
    assert_keeps_the_promises(&plan);
}

#[test]
fn a_paused_site_ends_safe_within_its_lease() {
    let (mut plan, crossing_ms) = plan(1, 5, FLOOD);
    plan.episodes = vec![episode(crossing_ms - 15_000, 12_000, Fault::Pause(Target::Site(0)))];
    assert_keeps_the_promises(&plan);
}

#[test]
fn every_part_of_a_cut_is_of_one_tick() {
    assert_keeps_the_promises(&plan(1, 5, FLOOD).0);
}
